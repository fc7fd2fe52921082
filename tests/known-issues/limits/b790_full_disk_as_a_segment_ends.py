#!/usr/bin/env python3
"""B790; P13, P14, Q17: a segment goes on from the last one's restart file, though the disk was full as that one ended.

Two machines have their own disks. That of rank 0 fills after the model's last write, and has room again before the next segment, which
waits for the very machine that it has. Needs root, for loop devices.

`all`: both disks fill, and the next segment has new `--dir`s and other names for the machines. It starts from the initial state, and ends with 0.
`control`: no disk fills.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

ALL = "all" in sys.argv[1:]


def own_disk():
    image, top = fresh() / "image", fresh()
    made = subprocess.run(f"mkfs.ext4 -q -m0 -b 4096 -I 256 {image} 32M && mount -o loop {image} {top}", shell=True, capture_output=True)
    made.returncode and void("no loop device can be mounted")
    atexit.register(subprocess.call, ["umount", "-l", top])
    (top / "run").mkdir()
    # The note of the run now has no room in the inode, as when there are more blocks.
    os.setxattr(top / "run", "user.padding", bytes(20))
    return top / "run"


def fill(path):
    with open(path, "wb") as file:
        for size in 1 << 20, 4096, 4096:
            with suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
            subprocess.run(["sync", "-f", path])


def segment():
    return [machine(n, "--nodes 2 --wait 5s", command, cwd, home) for n, (cwd, home) in enumerate(zip(disks, homes), 1)]


command, disks, homes = model('append("restart", 1); stage(1);'), [own_disk(), own_disk()], [fresh(), fresh()]
jobs = segment()
reach(jobs[0], 1)
fillers = [cwd.parent / "filler" for cwd in disks if not CONTROL and (ALL or (cwd / "restart").exists())]
for it in fillers:
    fill(it)
finish(*jobs) == [0, 0] or void(f"the first segment has failed: {jobs[0].said()[-300:]}")
for it in fillers:
    it.unlink()
if ALL:
    disks, homes = disks[::-1], [fresh(), fresh()]
jobs = segment()
codes = finish(*jobs)

years = max(len(it.read_text().split()) for cwd in disks for it in cwd.glob("restart"))
if codes != [0, 0]:
    broken(f"exit {codes}: {jobs[0].said().splitlines()[-1]}")
held("the chain went on") if years == 2 else broken("exit 0; the second segment has started from the initial state")
