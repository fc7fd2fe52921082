#!/usr/bin/env python3
"""The experiment of journal/seals.md, "Two histories". It prints what it finds, and is no test. Usage: twins.py ACT | times | costs

A job that is alone makes one change, which then reaches the disk, as it may at any moment. If the journal on that disk is the same
before and after, then a script that had made this change would have left the same state. The page cache stands for what a lost
client or a power cut takes, and the disk's image for what is left.
"""

import atexit
import collections
import itertools
import os
import shutil
import subprocess
import time
import zlib
from pathlib import Path

from rig import fresh
from scene import Disk, Scene, file_server, form, shell

OPEN = 'fd = os.open("data", os.O_RDWR)'
BURST = "[os.pwrite(fd, b'b', n * 37 % 100 * 64) for n in range(100)]"
# What the model does before the snapshot, after it, and as the change.
ACTS = {
    "log": (
        'fd = os.open("data", os.O_WRONLY | os.O_APPEND)',
        "[os.write(fd, b'line') for n in range(100)]",
        "os.write(fd, b'X')",
    ),
    "burst": (OPEN, BURST, "os.pwrite(fd, b'X', 1)"),
    "store": (f"{OPEN}; view = mmap.mmap(fd, 0)", "view[0] = 1", "view[1] = 88; view.flush()"),
    "seldom": (OPEN, "os.pwrite(fd, b'b', 0)", "os.pwrite(fd, b'X', 1)"),
    "other-disk": (OPEN, "os.pwrite(fd, b'b', 0)", "os.pwrite(fd, b'X', 1)"),
}
FORM = form(*ACTS, "times", "costs")
FILL = "head -c 8192 /dev/zero | tr '\\0' a >data"


def durable(image):
    """Each link and file in a disk's image, with its checksum and attributes. The journal's further names of `data` are left out."""
    top = fresh()
    shell(f"mount {image} {top}")
    found = {}
    for path in top.rglob("*"):
        if path.is_symlink():
            found[path.relative_to(top)] = os.readlink(path)
        elif path.is_file() and path.lstat().st_nlink == 1 or path.name == "data":
            found[path.relative_to(top)] = zlib.crc32(path.read_bytes()), [os.getxattr(path, it) for it in os.listxattr(path)]
    shell(f"umount {top}; rm {image}")
    return found


def compare():
    disks = [Disk("48M")]
    if FORM == "other-disk":
        disks.append(Disk("48M"))
        (disks[0].run / "data").symlink_to(disks[1].run / "data")
        cwd, options = disks[0].run, ""
    else:
        cwd = fresh()
        shell(f"bindfs -o attr_timeout=0,entry_timeout=0 {disks[0].run} {cwd}")
        atexit.register(subprocess.call, ["umount", "-l", cwd])
        options = f"--shared {cwd}"
    for disk in disks:
        shell(f"mount -o remount,commit=600 {disk.top}")
    first, second, change = ACTS[FORM]
    scene = Scene(f'{first}\nat("saved")\n{second}\nat("before")\n{change}\nat("after")', FILL, options, cwd)
    scene.save()
    scene.step("saved", "before")
    # The images are only copied for now, since a burst ends when a second has passed.
    copies = []
    for is_first in (True, False):
        # ext4 writes its own journal now, and of the files' bytes only these.
        os.fsync(os.open(disks[-1].run / "data", os.O_RDONLY))
        copies.append([shutil.copyfile(disk.image, fresh() / "image") for disk in disks])
        is_first and scene.step("before", "after")
    states = [{(n, name): it for n, image in enumerate(images) for name, it in durable(image).items()} for images in copies]
    changed = sorted(str(it[1]) for it in {*states[0], *states[1]} if states[0].get(it) != states[1].get(it))
    print(f"{FORM}: of {len(states[1])} entries these differ: {changed}")


def times():
    """How often a job that is alone leaves a file as an edit with `touch -r` would: changed after its last write."""
    steps = [f"step{n}" for n in range(7)]
    model = f"""
    fd = os.open("open", os.O_RDWR)
    for step in {steps}: os.pwrite(fd, b"b", 0); write("closed", "b", "r+"); at(step)
    """
    scene = Scene(model, "echo a >open; echo a >closed")
    scene.reach(steps[0])
    counts = collections.Counter()
    for step, following in itertools.pairwise(steps):
        for moment in ("after the write", "after a commit"):
            for name in ("open", "closed"):
                now = (scene.cwd / name).stat()
                counts[f"{name}, {moment}"] += now.st_ctime_ns != now.st_mtime_ns
            scene.snapshot()
        scene.step(step, following)
    print(f"times, of {len(steps) - 1}:", dict(counts))


def ways_to_write(data, log):
    def write(n):
        os.pwrite(data, b"x" * 64, n * 64)

    def receipt(n):
        os.pwrite(log, b"r" * 75, n * 75)

    def stamp(n):
        os.fstat(data), write(n), os.fdatasync(data), os.fstat(data), receipt(n), os.fdatasync(log)

    return {
        "receipt": lambda n: (receipt(n), write(n)),
        "synced receipt": lambda n: (receipt(n), os.fdatasync(log), write(n)),
        "flush and stamp": stamp,
    }


def costs():
    """The median time of a small write, alone and with each kind of further evidence."""
    for name, place in (("local", fresh()), ("bindfs", file_server())):
        ways = ways_to_write(*(os.open(place / it, os.O_CREAT | os.O_RDWR) for it in ("data", "log")))
        samples = {way: [] for way in ways}
        for n in range(51):
            for way, act in ways.items():
                began = time.perf_counter()
                act(n)
                samples[way].append(time.perf_counter() - began)
        print(f"costs, {name}:", ", ".join(f"{way} {sorted(it)[25] * 1e6:.0f} µs" for way, it in samples.items()))
        Path(place / "large").write_bytes(b"x" * (64 << 20))
        large = os.open(place / "large", os.O_RDONLY)
        os.fsync(large), os.posix_fadvise(large, 0, 0, os.POSIX_FADV_DONTNEED)
        began = time.perf_counter()
        while os.read(large, 1 << 20):
            pass
        print(f"costs, {name}: reading 64 MiB {time.perf_counter() - began:.2f} s")


{"times": times, "costs": costs}.get(FORM, compare)()
