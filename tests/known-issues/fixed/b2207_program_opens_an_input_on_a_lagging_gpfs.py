#!/usr/bin/env python3
"""B2207: a job is refused when it first reads an input on a GPFS whose times lag, although its command does not name that place.

A mount of memory stands in for it. cutline is shown another table of mounts, and a script has the place of `mmlsfs`.

`control`: its times are prompt, and the job goes on.
"""

import atexit
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, build, fresh, held
from scene import CONTROL, Scene, own_mounts, shell

SHIM = r"""
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    return syscall(SYS_open, strcmp(path, "/proc/self/mounts") ? path : TABLE, flags, mode);
}
"""
own_mounts()
data, table, programs = fresh(), fresh() / "mounts", fresh()
shell(f"mount -t tmpfs none {data}; echo 1 >{data}/mesh; mkdir -p {programs}/lpp/mmfs/bin")
atexit.register(subprocess.call, ["umount", "-l", data])
mmlsfs = programs / "lpp/mmfs/bin/mmlsfs"
mmlsfs.write_text(f"#!/bin/sh\necho ' -E {'Yes' if CONTROL else 'No'} Exact mtime'\n"), mmlsfs.chmod(0o755)
shell(f"mount -t overlay -o lowerdir={programs}:/usr none /usr")
table.write_text(Path("/proc/self/mounts").read_text() + f"fs1 {data} gpfs rw 0 0\n")
shim = build(f'#define TABLE "{table}"\n{SHIM}', flags="-w -shared -fPIC")
scene = Scene(f'say(read("{data}/mesh"))', env=dict(os.environ, LD_PRELOAD=str(shim)))
code = scene.finish()
if CONTROL:
    scene.judge(code, ["1"], None)
is_refused = code == 2 and "mmchfs fs1 -E yes" in scene.job.said() and not scene.result()
held(f"a refusal: {scene.last_words()}") if is_refused else broken(f"exit {code} with {scene.result()!r}")
