#!/usr/bin/env python3
"""P22, Q12, P14; protocol.md: "cuts in one or both directions ... resets and delays" are survived.

Every machine has a stateful firewall that forgets connections that have been idle for 15 s (clouds: four to six minutes), and drops their
packets. Each rank prints a line, works in silence for 30 s, prints its result and ends. The job must end, or say what it waits for.
With `abort`, one rank prints an error and calls MPI_Abort instead; its message must be printed.

With `control`, the firewall remembers for an hour.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, CUES, WORDS, Cluster, soon
from rig import broken, build, held, void

MODEL = build(
    r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int c, char **v) {
    int rank, who = -1;
    MPI_Init(&c, &v), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    printf("rank %d begins\n", rank), fflush(stdout);
    while (who < 0) {
        FILE *cue = rank ? 0 : fopen(v[1], "r");
        if (cue) fscanf(cue, "%d", &who), fclose(cue);
        MPI_Allreduce(MPI_IN_PLACE, &who, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD), usleep(50000);
    }
    if (rank == who && atoi(v[2])) fprintf(stderr, "result: the ocean has blown up\n"), MPI_Abort(MPI_COMM_WORLD, 3);
    if (rank == who) puts("result: 42");
    MPI_Finalize();
}""",
    flags="-w",
)


class Walled(Cluster):
    def wire(self, i):
        super().wire(i)
        self.drop(i, "ct state invalid")
        self.on(
            i,
            f"sysctl net.netfilter.nf_conntrack_tcp_loose=0 net.netfilter.nf_conntrack_tcp_timeout_established={3600 if CONTROL else 15}",
        )


ABORT, PATIENCE = "abort" in WORDS, int(os.environ.get("PATIENCE", "120"))
c = Walled(3, 1, "--interval 10s", command=f"-n 3 {MODEL} {CUES}/end {int(ABORT)}")
c.settle(), time.sleep(30)
c.events("restore_started") and void("there was a restore")
(CUES / "next").write_text(str(next(rank for rank in range(3) if c.host(rank) != c.coordinator())))
began = time.time()
(CUES / "next").rename(CUES / "end")
soon(lambda: not c.alive(), PATIENCE)
c.story(began)
c.alive() and print(c.machines[c.coordinator()].ask("status").stdout)
codes, took = [it.process.poll() for it in c.machines.values()], time.time() - began
is_printed = any("result:" in it.out.read_text() + it.said() for it in c.machines.values())
(held if is_printed and not c.alive() and took < 120 else broken)(
    f"{took:.0f} s after the program's end the codes are {codes}, and its last line was {'' if is_printed else 'not '}printed"
)
