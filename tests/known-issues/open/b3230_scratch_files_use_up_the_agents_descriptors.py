#!/usr/bin/env python3
"""Each of 32 ranks on two nodes holds 150 deleted files open, as Fortran's STATUS='SCRATCH' does, under `ulimit -n 2048`.

No rank has over 200 descriptors, and cutline accepts the limit. But an agent opens those of all its ranks at once,
so no snapshot ever commits, and the job runs on unsaved (P8, Q153). In the control the files keep their names.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import resource

from sizes import *

MODEL = build(r"""
int main(int c, char **v) {
    int files[150], word; char name[99];
    begin();
    for (int i = 0; i < 150; i++) {
        sprintf(name, "scratch.%d.%d", rank, i);
        MUST(write(files[i] = open(name, O_RDWR | O_CREAT, 0600), &i, 4) == 4);
        if (atoi(v[1])) unlink(name);
    }
    say("ready"), await_cue("end");
    for (int i = 0; i < 150; i++) MUST(pread(files[i], &word, 4, 0) == 4 && word == i);
    say("right"), MPI_Finalize();
}""")
job = Job("--interval 9m --local-nodes 2 --spares 1", f"-n 32 {MODEL} {int(not CONTROL)}", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (2048, 2048)))
job.need("ready", 90)
asker = subprocess.Popen([CUTLINE, "snapshot", "--dir", job.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(asker.kill)
job.until(lambda: job.events("snapshot_committed") or job.events("snapshot_aborted")[4:], 80)
commits, aborts = job.events("snapshot_committed"), job.events("snapshot_aborted")
if not commits:
    broken(f"{len(aborts)} snapshots in a row aborted: {aborts[-1]['reason']}") if aborts[2:] else void(f"no snapshot ended: {job.last_words()}")
cue("end")
held("a snapshot committed, and the result is right") if job.wait(60) == 0 and "right" in job.printed() else void(job.last_words())
