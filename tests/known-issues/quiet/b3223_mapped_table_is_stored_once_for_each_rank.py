#!/usr/bin/env python3
"""Sixteen ranks on two nodes map one input of 200 MB with PROT_READ and MAP_PRIVATE. They write to some 5 MB each.

Every image holds the whole table, and no two share a chunk, so each store needs 3.5 GB where the sizing guide says 8 S, some 320 MB.
The stores here have 2 GB, and no snapshot ever commits (Q103, P8). The control maps the same file with MAP_SHARED.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import ctypes

from sizes import *

MODEL = build(r"""
int main(int c, char **v) {
    begin();
    int file = open("table", O_RDONLY);
    char *table = mmap(0, 200 << 20, PROT_READ, atoi(v[1]) ? MAP_PRIVATE : MAP_SHARED, file, 0), first = table[rank];
    close(file), say("ready"), await_cue("end");
    MUST(table[rank] == first);
    say("right"), MPI_Finalize();
}""")
home, cwd = fresh(), fresh()
if ctypes.CDLL(None).unshare(0x20000) or subprocess.call(f"mount --make-rprivate / && mount -t tmpfs -o size=2G,mode=700 none {home}", shell=True):
    void("this needs root, for a small file system")
atexit.register(subprocess.call, ["umount", "-l", home])
(cwd / "table").write_bytes(os.urandom(200 << 20))

job = Job("--interval 2s --local-nodes 2 --spares 1", f"-n 16 {MODEL} {int(not CONTROL)}", cwd, home=home)
job.need("ready")
began = time.time()
after = lambda kind: [e for e in job.events(kind) if e["snapshot"] in [s["snapshot"] for s in job.events("snapshot_started") if s["time"] > began]]
job.until(lambda: after("snapshot_committed") or after("snapshot_aborted")[2:], 120)
written_mb = sum(int(line.split()[1]) for r in range(16) for line in Path(f"/proc/{job.rank(r)['pid']}/status").read_text().splitlines() if line.startswith("RssAnon")) >> 10
commits, aborts = after("snapshot_committed"), after("snapshot_aborted")
if commits:
    held(f"a snapshot of {commits[0]['state_bytes'] >> 20} MB committed; the ranks have written to {written_mb} MB")
aborts or void(f"no snapshot ended: {job.last_words()}")
broken(f"the ranks have written to {written_mb} MB in all, and no snapshot fits into 2,048 MB: {aborts[-1]['reason']}")
