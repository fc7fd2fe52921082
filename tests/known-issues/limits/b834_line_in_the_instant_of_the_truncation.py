#!/usr/bin/env python3
"""B834; P20: a colleague's line that comes during a rollback stays in the log, or in a copy.

The job has appended to a log, and is killed and resumed. The rollback looks whether the log has grown, and then cuts it back. A line that comes
between those two calls is lost. A library in the node stands for the colleague, and appends as the second call begins.

`control`: it appends as that call ends.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

cwd = fresh()
library = build(r"""
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void append(int fd) {
    struct stat cut, log;
    if (fstat(fd, &cut) || stat(LOG, &log) || cut.st_dev != log.st_dev || cut.st_ino != log.st_ino || mkdir(DONE, 0700)) return;
    write(fd = open(LOG, O_WRONLY | O_APPEND), "colleague\n", 10);
    close(fd);
}
int ftruncate64(int fd, off_t size) {
    if (!CONTROL) append(fd);
    int result = syscall(SYS_ftruncate, fd, size);
    append(fd);
    return result;
}
""".replace("LOG", f'"{cwd}/log"').replace("DONE", f'"{CUES}/appended"'), flags=f"-w -shared -fPIC -DCONTROL={int(CONTROL)}")
command, options = model('for (int n = 1; n <= 2; n++) append("log", n), stage(n);'), f"--interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command, cwd)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
job.stop()
job = Job(f"{options} --resume", command, cwd, job.home, env=dict(os.environ, LD_PRELOAD=str(library)))
[code] = finish(job)

code == 0 or void(f"exit {code}: {job.said()[-300:]}")
(CUES / "appended").exists() or void("the log was not cut back")
is_kept = any(b"colleague" in path.read_bytes() for top in (cwd, job.dir) for path in top.rglob("log*") if path.is_file())
held("the line is there") if is_kept else broken("exit 0; the line is neither in the log nor in a copy")
