#!/usr/bin/env python3
"""B601; P17: a rank's memory does not grow.

Rank 1 sends a burst of small messages before rank 0 asks for any, so the library holds them all at once. Rank 0 receives all but the last,
and two snapshots commit. It has not given the memory back.

`control`: rank 0 receives each message before the next is sent.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

BURST_KIB = 16 << 10
program = build(FRAME.replace("else stage(9);", """else {
    stage(1);
    for (int n = 0; n < COUNT; n++) (CONTROL ? MPI_Ssend : MPI_Send)(message, sizeof message, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    MPI_Send(message, sizeof message, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    stage(9);
}""").replace("static void model(void);", "static void model(void); static char message[2048];") + r"""
static void receive(int tag) { MPI_Recv(message, sizeof message, MPI_BYTE, 1, tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }
static void model(void) {
    stage(2);
    if (!CONTROL) MPI_Barrier(MPI_COMM_WORLD);
    for (int n = 0; n < COUNT; n++) receive(0);
    if (CONTROL) MPI_Barrier(MPI_COMM_WORLD);
    stage(3);
    receive(1);
}""", flags=f"-w -DCONTROL={int(CONTROL)} -DCOUNT={BURST_KIB // 2}")
job = Job(f"--local-nodes 2 --interval off --exclude {CUES}", f"-n 2 {program}")


def resident_kib(stage):
    reach(job, stage)
    snapshot(job)
    snapshot(job)
    return int(Path(f"/proc/{job.rank(0)['pid']}/status").read_text().partition("RssAnon:")[2].split()[0])


before = resident_kib(2)
go(1, 2)
after = resident_kib(3)
(broken if after - before > BURST_KIB // 2 else held)(f"rank 0 had {before} KiB before the burst, and has {after} after it")
