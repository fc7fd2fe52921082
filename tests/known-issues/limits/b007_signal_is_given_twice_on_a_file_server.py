#!/usr/bin/env python3
"""B7: a rank sees a signal in a file's bytes once.

Rank 1 sets a flag in a file, and is held up before its call returns. Rank 0 sees the flag and clears it, and a snapshot is cut. After a restore
rank 1 makes its write again, and the flag is set at the end. bindfs stands in for the file server.

`control`: the file is on a local disk.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

PWRITE = 18
program = build(FRAME.replace("if (rank == 0) model(); else stage(9);", "rank < 2 ? model() : stage(9);") + r"""
static void model(void) {
    int rank, flags = open("flags", O_RDWR);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) { stage(1); pwrite(flags, "SET", 3, 0); stage(9); return; }
    stage(2);
    pwrite(flags, "off", 3, 0);
    stage(3);
    while (access("%s/go9", F_OK)) append("log", 1), usleep(20000);
}""" % CUES, flags="-w")
cwd = fresh()
if not CONTROL:
    shutil.which("bindfs") and subprocess.call(["bindfs", fresh(), cwd]) == 0 or void("this needs bindfs")
    atexit.register(subprocess.call, ["umount", "-l", cwd])
(cwd / "flags").write_text("off")
job = Job(f"--local-nodes 3 --interval off --exclude {CUES} --archive {fresh()} --shared {cwd}", f"-n 3 {program}", cwd)
reach(job, 1), reach(job, 2), reach(job, 9)
# A third rank keeps the cut back until rank 1, which has prepared for it by then, is in its call.
os.kill(job.rank(2)["pid"], signal.SIGSTOP)
atexit.register(subprocess.Popen([CUTLINE, "snapshot", "--dir", job.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
job.nth("snapshot_started")
time.sleep(1)
release = hold_in_call(job.rank(1)["pid"], 1, PWRITE, b"SET", is_done=True)
go(2)
reach(job, 3)
os.kill(job.rank(2)["pid"], signal.SIGCONT)
go(3)
job.until(lambda: any(it.stat().st_size for it in cwd.glob(".cutline-*/marker.1.*")), 10) or void("rank 0 has not cut")
release()
job.nth("snapshot_committed", seconds=20)
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished")
finish(job) == [0] or void(job.said()[-300:])

held("the flag stays clear") if (cwd / "flags").read_text() == "off" else broken("exit 0; the flag has been set a second time")
