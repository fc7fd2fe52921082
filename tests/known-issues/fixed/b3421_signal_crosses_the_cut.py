#!/usr/bin/env python3
"""B3421; Q113, P2, P3, P19: a signal between a script of --beside and a rank is delivered exactly once.

The script sends real-time signals, which the kernel queues, and counts the calls of `kill` that succeed. The model counts its handler's
runs. The script is stopped by a cue before the loss, and stays so, so it never uses a process id after the restore.
The model keeps writing a field of 64 MB, so its cut often comes some milliseconds after the script's. The two counts must be equal.

`control`: the script is stopped before the snapshot, so no signal is sent during the cut.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from rig import Job, broken, build, fresh, held, void

os.environ["HOME"] = str(fresh())
program = build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static _Atomic long count;
static void handle(int number) { count++; }
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    signal(SIGRTMIN, handle);
    FILE *file = fopen("pid.new", "w");
    fprintf(file, "%d\n", getpid()), fclose(file), rename("pid.new", "pid");
    static char field[64 << 20];
    for (int out = open("field", O_WRONLY | O_CREAT, 0644); access("sent", F_OK);) pwrite(out, field, sizeof field, 0);
    for (int i = 0; i < 20; i++) usleep(20000);
    file = fopen("received", "w"), fprintf(file, "%ld\n", count), fclose(file);
    return MPI_Finalize();
}""")
script = fresh() / "steer.sh"
script.write_text("""
until [ -e pid ]; do sleep .1; done; read pid < pid; n=0
until [ -e $1/stop ]; do kill -RTMIN $pid && n=$((n + 1)); for ((i = 0; i < 100; i++)); do :; done; done
until [ -e $1/end ]; do sleep .1; done; echo $n > sent
""")
for attempt in range(5):
    cues = fresh()
    job = Job(f"--local-nodes 2 --spares 1 --interval off --exclude {cues} --beside 'bash {script} {cues}'", f"-n 1 {program}")
    job.until((job.cwd / "pid").exists) or void(job.said())
    time.sleep(1)
    if "control" in sys.argv:
        (cues / "stop").touch(), time.sleep(0.5)
    job.ask("snapshot").returncode == 0 or void("no commit")
    (cues / "stop").touch()
    job.destroy(job.rank(0)["node"]), job.nth("restore_finished")
    (cues / "end").touch()
    code = job.wait(60)
    code in (2, 65) and held(f"a loud stop: {job.said()[-200:]}")
    code == 0 or void(f"exit {code}: {job.said()[-200:]}")
    sent, received = (int((job.cwd / it).read_text()) for it in ("sent", "received"))
    print(f"sent {sent}, received {received}", flush=True)
    # One call may have been cut between the look at the cue and `kill`. That one fails, and is not counted.
    if sent != received:
        broken(f"exit 0, with {sent} signals sent and {received} received")
held("the counts were equal five times")
