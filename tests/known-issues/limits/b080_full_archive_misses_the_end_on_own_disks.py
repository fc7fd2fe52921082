#!/usr/bin/env python3
"""B80; P18, P19: the archive knows that a job has ended with 0.

Two machines have their own disks, and the job leaves a file on one. The archive is full at the end, and holds no piece that could
make room. Then there is room again, and a new allocation gives the same command with `--once`, in the same directories. The archive
has no commit, so the job runs again from the beginning, appends its result a second time, and ends with 0. Needs root, for a tmpfs.

`control`: the archive has room throughout.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model('append("result", 1); stage(1);')
disk, cwds = fresh(), [fresh(), fresh()]
subprocess.call(["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "none", disk]) and void("no disk can be mounted")
atexit.register(subprocess.call, ["umount", "-l", disk])


def allocation(*numbers):
    options, key = f"--nodes 2 --once --archive {disk}/archive --from archive", new_key()
    return [machine(number, options, command, cwd, seeds=numbers, key=key) for number, cwd in zip(numbers, cwds)]


first = allocation(1, 2)
reach(first[0], 1)
with suppress(OSError), open(disk / "other data", "wb", buffering=0) as other:
    while not CONTROL:
        other.write(bytes(4096))
finish(*first) == [0, 0] or void(f"the first allocation has failed: {first[0].said()[-300:]}")
(disk / "other data").unlink()
noted = subprocess.run([CUTLINE, "status", "--dir", disk / "archive", "--exit-code"], capture_output=True).returncode
second = allocation(3, 4)
codes = finish(*second)

if codes == [0, 0] and not events(second, "rank_started"):
    held("the next allocation knows that the job has ended")
results = [line for cwd in cwds for it in cwd.glob("result") for line in it.read_text().split()]
found = f"the job returned 0, but the archive says {noted}; the next allocation returns {codes}, and the results are {results}"
broken(found) if noted != 0 else void(found)
