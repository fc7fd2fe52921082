#!/usr/bin/env python3
"""B87: a shortage of threads does not abort a node.

The node's first, second or a later thread is refused, as under `ulimit -u`. A library that is loaded ahead of the C library does the refusing.

`control`: none is refused.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

library = build(r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
int pthread_create(void *thread, void *attributes, void *work, void *argument) {
    static _Atomic int count;
    if (!strcmp(program_invocation_short_name, "cutline") && ++count == atoi(getenv("REFUSED"))) return EAGAIN;
    return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, work, argument);
}""", flags="-w -shared -fPIC")
for number in [0] if CONTROL else range(1, 9):
    job = Job("--interval off", "-n 1 true", env=dict(os.environ, LD_PRELOAD=str(library), REFUSED=str(number)))
    code = job.wait(30)
    if "panicked" in job.said() or code == -signal.SIGABRT:
        broken(f"exit {code}; the node has aborted for lack of thread number {number}")
held("no node has aborted")
