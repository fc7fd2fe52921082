#!/usr/bin/env python3
"""B1341: an archive that answers, but never finishes a sync, does not keep the job from ending.

Redone work makes an output again, of which a copy is kept in the archive. A preloaded library holds up every `fsync` among the kept files.

`control`: it is not preloaded.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, fresh, held
from scene import CONTROL, Scene, shell

top = fresh()
(top / "hang.c").write_text(r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) while (strstr(path, "/archive/kept-files/")) sleep(1);
    return syscall(SYS_fsync, fd);
}""")
shell("cc -shared -fPIC -o hang.so hang.c", top)
scene = Scene(
    """
    at("saved"); write("history", "1", "a"); at("lost")
    """,
    options=f"--archive {top}/archive --kept-files {top}/archive/kept-files",
    env=dict(os.environ, LD_PRELOAD="" if CONTROL else f"{top}/hang.so"),
)
job = scene.job
scene.save()
job.nth("snapshot_archived")
scene.step("saved", "lost")
restores = len(job.events("restore_finished"))
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished", restores + 1)
(scene.cues / "go").touch()
code = job.wait(120)
(held if code == 0 else broken)(f"exit {code}: {scene.last_words()}")
