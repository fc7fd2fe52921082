#!/usr/bin/env python3
"""Three ranks each send rank 0 200,000 messages of 2,000 bytes, and it takes them after a barrier. `mpirun` needs a few seconds.

Under cutline all ranks sleep nearly all the time, for minutes, with no word: the wait for more credit grows with the square of
what is held (P22, P11, Q42). The control sends a twentieth.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from sizes import *

MODEL = build(r"""
int main(int c, char **v) {
    long count = atol(v[1]), words[250] = {0};
    begin();
    for (long i = 0; rank && i < count; i++) words[0] = i, MPI_Send(words, 250, MPI_LONG, 0, 0, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int from = 1; !rank && from < size; from++) for (long i = 0; i < count; i++) {
        MPI_Recv(words, 250, MPI_LONG, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MUST(words[0] == i);
    }
    say("right"), MPI_Finalize();
}""")
COMMAND = f"-n 4 {MODEL} {10000 if CONTROL else 200000}"
began = time.time()
plain(COMMAND)
plain_s, began = time.time() - began, time.time()
job = Job("--local-nodes 2 --spares 1", COMMAND)
job.until(lambda: len(job.events("rank_started")) == 4)


def processor_s():
    rows = [Path(f"/proc/{job.rank(r)['pid']}/stat").read_text().rpartition(") ")[2].split() for r in range(4)]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


code = job.wait(max(50, 5 * plain_s))
if code == 0 and "right" in job.printed():
    held(f"it took {time.time() - began:.0f} s, and {plain_s:.0f} s under mpirun")
code is None or void(f"exit code {code}: {job.last_words()}")
before = processor_s()
time.sleep(5)
busy = (processor_s() - before) / 5 / 4 if job.process.poll() is None else 1
code = job.wait(300)
broken(f"it took {time.time() - began:.0f} s (exit code {code}), and {plain_s:.0f} s under mpirun; the ranks were busy {busy:.0%} of the time; cutline said: {job.last_words() or 'nothing'}")
