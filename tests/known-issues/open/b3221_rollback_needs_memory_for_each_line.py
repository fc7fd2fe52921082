#!/usr/bin/env python3
"""B3221; P4, P14: a restore needs no memory that the running job did not hold.

Two ranks append 8 bytes to one log by turns, many times, and one of them is then killed. The verdict goes by the memory of the agents
that the kernel cannot write out, which is looked at throughout the restore.

`control`: the same bytes are written in calls of 8,000.
"""
import os
import signal
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from sizes import CONTROL, CUES, Job, broken, build, cue, held, void

LINES, GROWTH_MB_MAX = 300000, 32
MODEL = build(r"""
int main(int c, char **v) {
    long count = atol(v[1]) / 2, each = atol(v[2]), words[1000];
    begin();
    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    say("ready"), await_cue("go");
    for (long i = 0; i < count; i += each) {
        for (long k = 0; k < each; k++) words[k] = i + k + 1;
        MUST(write(log, words, 8 * each) == 8 * each);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    say("written"), await_cue("end"), MPI_Finalize();
}""")
job = Job("--interval off --local-nodes 2 --spares 1", f"-n 2 {MODEL} {LINES} {1000 if CONTROL else 1}")
job.need("ready")
job.ask("snapshot") == 0 or void(f"no commit: {job.last_words()}")
cue("go"), job.need("written", 120)
sizes = {it["pid"]: [] for it in job.events("node_up")}


def is_restored():
    for pid, seen in sizes.items():
        with suppress(OSError, IndexError):
            seen.append(int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10)
    return job.events("restore_finished")


is_restored(), (CUES / "go").unlink()
os.kill(job.rank(1)["pid"], signal.SIGKILL)
job.until(is_restored, 100) or void(f"no restore: {job.last_words()}")
growth, left = max(max(it) - it[0] for it in sizes.values()), (job.cwd / "log").stat().st_size
(held if growth <= GROWTH_MB_MAX and left == 0 else broken)(f"an agent grew by {growth} MB to undo {LINES} lines, and {left} bytes are left")
