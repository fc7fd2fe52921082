#!/usr/bin/env python3
"""B831; P14: ranks that read a staged input in fixed turns survive a loss.

Rank 0 reads the first month's forcing, and rank 1 the second's, which a script stages under the same name. Before that they exchange their timers, as models do for
their logs. A rank is killed after the second has been staged. The redone work is shared out just as before, and is stopped with 65.

`control`: they exchange a constant.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

cwd = fresh()


def deliver(month):
    (cwd / "draft").write_text(f"{month}\n")
    (cwd / "draft").rename(cwd / "forcing")


program = build(FRAME.replace("if (rank == 0) model(); else stage(9);", "model();") + '''static void model(void) {
    double began = MPI_Wtime();
    for (int month = 1, rank, n; month <= 2; month++) {
        FILE *file;
        stage(month);
        double timer = %d ? 0 : MPI_Wtime() - began, longest;
        MPI_Allreduce(&timer, &longest, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        MPI_Comm_rank(MPI_COMM_WORLD, &rank);
        if (rank == month - 1) { fscanf(file = fopen("forcing", "r"), "%%d", &n); fclose(file); append("result", n); }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    stage(3);
}''' % CONTROL, flags="-w")
deliver(1)
job = Job(f"--interval off --exclude {CUES}", f"-n 2 {program}", cwd)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
deliver(2)
go(2)
reach(job, 3)
os.kill(job.rank(1)["pid"], signal.SIGKILL)
job.nth("restore_finished")
[code] = finish(job)

code == 0 or broken(f"exit {code}: {job.said().splitlines()[-1][:200]}")
result = (cwd / "result").read_text().split()
held("each month is read once") if result == ["1", "2"] else broken(f"exit 0; the model has read the months {' '.join(result)}")
