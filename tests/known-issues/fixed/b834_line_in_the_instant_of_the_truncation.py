#!/usr/bin/env python3
"""B834; P20: a colleague's line that comes during a rollback stays in the log or in a copy, or the run stops.

The job has appended to a log, and is killed and resumed. The rollback looks whether the log has grown, and then cuts it back. A thread in the node
stands for the colleague. It appends as the second call begins, which goes ahead when that thread has finished or is being kept waiting.

`held`: the colleague has had the log open all along.
`opens`: they open it for that line.
`shared`: so they do, and have added another line before the rollback.
`control`: they append as that call ends.
"""

import atexit
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, build, fresh, held, void
from scene import form
from stages import CONTROL, CUES, finish, go, model, reach, snapshot

COLLEAGUE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void *add_line(void *unused) {
    int fd = open(HELD ? PIPE : LOG, O_WRONLY | O_APPEND);
    write(fd, "colleague\n", 10), close(fd);
}
static void append(int fd) {
    struct stat cut, log;
    pthread_t colleague;
    if (fstat(fd, &cut) || stat(LOG, &log) || cut.st_dev != log.st_dev || cut.st_ino != log.st_ino || mkdir(DONE, 0700)) return;
    int lease = fcntl(fd, F_GETLEASE);
    pthread_create(&colleague, 0, add_line, 0);
    while (!fstat(fd, &log) && log.st_size == cut.st_size && fcntl(fd, F_GETLEASE) == lease) usleep(1000);
}
int ftruncate64(int fd, off_t size) {
    if (!CONTROL) append(fd);
    int result = syscall(SYS_ftruncate, fd, size);
    append(fd);
    return result;
}
"""
FORM, cwd = form("held", "opens", "shared"), fresh()
names = {"LOG": cwd / "log", "PIPE": CUES / "pipe", "DONE": CUES / "appended"}
source = "".join(f'#define {name} "{path}"\n' for name, path in names.items()) + COLLEAGUE
library = build(source, flags=f"-w -shared -fPIC -DCONTROL={int(CONTROL)} -DHELD={int(FORM == 'held')}")
command = model('for (int n = 1; n <= 2; n++) append("log", n), stage(n);')
options = f"--interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command, cwd)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
job.stop()
with (cwd / "log").open("a") as log:
    if FORM == "shared":
        log.write("earlier\n")
    if FORM == "held":
        os.mkfifo(names["PIPE"])
        atexit.register(subprocess.Popen(["cat", names["PIPE"]], stdout=log).kill)
job = Job(f"{options} --resume", command, cwd, job.home, env=dict(os.environ, LD_PRELOAD=str(library)))
[code] = finish(job)

if code == 65 and FORM == "held" and not CONTROL and (CUES / "appended").exists() and f"{cwd}/log may have lost a line" in job.said():
    [code] = finish(Job(f"{options} --resume", command, cwd, job.home))
    held("a stop that names the log, and then exit 0") if code == 0 else broken(f"a stop, and then exit {code}")
code == 0 or void(f"exit {code}: {job.said()[-300:]}")
(CUES / "appended").exists() or void("the log was not cut back")
paths = [path for top in (cwd, job.dir) for path in top.rglob("log*") if path.is_file()]
is_kept = any(b"colleague" in path.read_bytes() for path in paths)
held("the line is there") if is_kept else broken("exit 0; the line is neither in the log nor in a copy")
