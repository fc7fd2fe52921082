#!/usr/bin/env python3
"""B1324; P14: recovery needs nobody. Needs root.

A rank holds a lock, and its machine's processes freeze. Each machine has a time namespace of its own, so that none can end another's
processes, as among clients of a file server.

`control`: they are killed.
"""

import ctypes
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, CUES, Cluster, soon
from rig import broken, build, held, void

CLONE_NEWTIME = 0x80
program = build(
    r"""
#include <fcntl.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>
int main(void) {
    while (access(CUES "/go", F_OK)) usleep(20000);
    flock(open("lock", O_RDONLY), LOCK_EX);
    dprintf(open(CUES "/locked", O_WRONLY | O_APPEND), "x");
    pause();
}""".replace("CUES", f'"{CUES}"')
)


class Separate(Cluster):
    def start(self, number, more=""):
        number or (self.cwd / "lock").touch()
        ctypes.CDLL(None).unshare(CLONE_NEWTIME) and void("the kernel has no time namespaces")
        super().start(number, more)


(locked := CUES / "locked").touch()
cluster = Separate(1, 2, "--interval off", f"-n 1 {program}")
cluster.settle()
(CUES / "go").touch()
soon(locked.read_text, 30) or void("the lock is not held")
since = time.time()
cluster.machines[cluster.host(0)].tell_all(signal.SIGKILL if CONTROL else signal.SIGSTOP)
cluster.need("restore_finished", since)
soon(lambda: locked.read_text() == "xx", 15) and held("the restored rank has the lock")
broken("the restored rank waits for the lock")
