#!/usr/bin/env python3
"""B3141; Q105, Q106, Q28: pipelines and socket pairs are saved, and "a lasting `tee` prevents no snapshot".

The pipes of ksh93 are socket pairs. For `./model | tee log & wait`, a subshell makes the pair, forks the model, and turns into `tee`.
Without ksh93 on the PATH, a few lines of C do the same. Nothing fails.

`control`: the process that has made the pair forks `tee` too, and stays.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from rig import Job, broken, build, held, shutil, void
from wrappers import MODEL, script

is_control = "control" in sys.argv
if shell := shutil.which("ksh93"):
    command = script("$MODEL 6000 | tee log; exit" if is_control else "$MODEL 6000 | tee log & wait", shell)
else:
    command = f"""{build(r'''
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int pair[2];
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair);
    if (!fork()) dup2(pair[1], 1), execv(argv[1], argv + 1);
    if (!STAYS || !fork()) dup2(pair[0], 0), execlp("tee", "tee", "log", NULL);
    close(pair[0]), close(pair[1]), wait(0), wait(0);
}''', flags=f"-w -DSTAYS={int(is_control)}")} {MODEL} 6000"""
job = Job("--interval 2s", f"-n 1 {command}")
job.until(lambda: "step 5" in job.out.read_text()) or void(f"the model did not start: {job.said()[-300:]}")
before = job.ask("snapshot", timeout=100) and len(job.events("snapshot_committed"))
if job.until(lambda: len(job.events("snapshot_committed")) > before, 60):
    held("snapshots commit while the pipeline runs")
broken(f"no commit, {len(job.events('snapshot_aborted'))} snapshots aborted, exit {job.process.poll()}: {job.said().splitlines()[-1]}")
