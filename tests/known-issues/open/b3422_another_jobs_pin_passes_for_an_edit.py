#!/usr/bin/env python3
"""B3422; P14, Q156, Q8, Q139: a job whose files nobody touches is restored, whatever other cutline jobs read.

Two members of an ensemble, each in its own directory, map one read-only table. No program writes, touches or links it.
  loss     Member B runs, is saved once and ends. Then A loses a node.
  resume   No fault: A is suspended, B runs as before, and A is resumed.
  running  A loses a node, is restored and commits again. Only then does B run.

`control`: B runs under plain mpirun.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import os
import sys

from rig import Job, Plain, broken, build, fresh, held, void

os.environ["HOME"], table = str(fresh()), fresh() / "table"
table.write_bytes(b"\7" * (1 << 20)), table.chmod(0o444)
program = build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    char *table = mmap(0, 1 << 20, PROT_READ, MAP_SHARED, open(argv[1], O_RDONLY), 0);
    puts("mapped"), fflush(stdout);
    while (access(argv[2], F_OK)) usleep(20000);
    printf("result %d\n", table[5]);
    return MPI_Finalize();
}""")


def start():
    cues = fresh()
    line = f"--local-nodes 2 --spares 1 --interval off --exclude {cues}", f"-n 1 {program} {table} {cues}/go"
    job = Job(*line)
    job.until(lambda: "mapped" in job.out.read_text()) and job.ask("snapshot").returncode == 0 or void(job.said())
    return job, line, cues / "go"


def run_b():
    if "control" in sys.argv:
        return Plain(f"-n 1 {program} {table} {table}")
    b, _, go = start()
    go.touch()
    b.wait() == 0 or void(f"B has failed: {b.said()}")


def lose():
    a.destroy(a.rank(0)["node"]), a.until(lambda: a.events("restore_finished"))


a, line, go = start()
if "resume" in sys.argv:
    a.ask("suspend"), a.wait() == 75 or void("no suspension")
    run_b()
    a = Job(*line, a.cwd, a.home)
elif "running" in sys.argv:
    lose(), a.ask("snapshot").returncode == 0 or void("no second commit")
    run_b()
else:
    run_b(), lose()
go.touch()
code = a.wait(60)
code == 0 and "result 7" in a.out.read_text() and held("exit 0 with the right result")
again = Job(*line, a.cwd, a.home).wait(60)
broken(f"exit {code}, and {again} from the same command again: {next((it for it in a.said().splitlines() if str(table) in it), '').replace(str(table), 'TABLE')[:230]}")
