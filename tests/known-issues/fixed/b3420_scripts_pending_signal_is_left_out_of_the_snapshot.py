#!/usr/bin/env python3
"""B3420; Q113, Q40, P19: what a script of --beside has done before a snapshot takes effect once.

The model blocks SIGUSR1, and looks for it between steps: "write a restart file". A script of --beside asks for one with `pkill -USR1`.
A snapshot commits while the model is still in its step, and then a node is lost. The restart file must be written.

`control`: the same with SIGUSR2. `noloss`: SIGUSR1 and the snapshot, but no loss.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from rig import Job, broken, build, fresh, held, void

os.environ["HOME"], cues = str(fresh()), fresh()
name = "USR2" if "control" in sys.argv else "USR1"
program = build(r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGNAL), sigprocmask(SIG_BLOCK, &set, 0);
    MPI_Init(&argc, &argv);
    fclose(fopen("started", "w"));
    while (access(argv[1], F_OK)) usleep(20000); /* A long step. */
    if (sigtimedwait(&set, 0, &(struct timespec){0}) == SIGNAL) fclose(fopen("restart", "w"));
    return MPI_Finalize();
}""", flags=f"-DSIGNAL=SIG{name}")
program = program.rename(program.with_name(f"m{os.getpid()}"))
script = f"until [ -e started ]; do sleep .1; done; pkill -{name} -x {program.name} && touch asked"
job = Job(f"--local-nodes 2 --spares 1 --interval off --exclude {cues} --beside '{script}'", f"-n 1 {program} {cues}/go")
job.until((job.cwd / "asked").exists) or void(f"the script has not asked: {job.said()}")
time.sleep(2)
job.ask("snapshot").returncode == 0 or void("no commit")
if "noloss" not in sys.argv:
    job.destroy(job.rank(0)["node"]), job.nth("restore_finished")
(cues / "go").touch()
code, files = job.wait(60), sorted(it.name for it in job.cwd.iterdir())
code in (2, 65) and held(f"a loud stop: {job.said()[-200:]}")
(held if code == 0 and "restart" in files else broken)(f"exit {code} with the files {files}; mpirun gives asked, restart and started")
