#!/usr/bin/env python3
"""B792; P12, P13: redone work finds no file that the lost work had yet to make.

The model sees that there is no `b/f`, and makes `a/f`. The first snapshot is cut, and does not commit. The model reads and overwrites the file, has `a` and `b`
change places, and reads it as `b/f`. The power is cut. The redone work finds `b/f` at its first look, and ends with 0. Needs root, for a loop device.

`control`: no snapshot is cut between.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *
import ctypes, fcntl, struct

NEW_MOUNTS, SHUT_DOWN, WITHOUT_FLUSH = 0x20000, 0x8004587D, struct.pack("I", 2)


def succeeds(line):
    return subprocess.run(line, shell=True, capture_output=True).returncode == 0


# Or a namespace that somebody else makes meanwhile would keep the dead file system mounted.
ctypes.CDLL(None).unshare(NEW_MOUNTS) == 0 and succeeds("mount --make-rprivate /") or void("no mount namespace can be made")
cwd, image, traps = fresh(), fresh() / "disk", fresh()
succeeds(f"mkfs.ext4 -q {image} 64M && mount -o loop {image} {cwd}") or void("no loop device can be mounted")
atexit.register(succeeds, f"umount -l {cwd}")
command = model('''char bytes[200]; int fd;
    stage(1); mkdir("a", 0755); mkdir("b", 0755);
    int found = !stat("b/f", (void *)bytes);
    pwrite(fd = open("a/f", O_RDWR | O_CREAT, 0644), "x", 1, 9); close(fd);
    stage(2);
    read(fd = open("a/f", O_RDONLY), bytes, 99); close(fd);
    pwrite(fd = open("a/f", O_RDWR | O_CREAT, 0644), "y", 1, 9); close(fd);
    rename("a", "t"); rename("b", "a"); rename("t", "b");
    stat("b/f", (void *)bytes); read(fd = open("b/f", O_RDONLY), bytes, 99); close(fd);
    stage(3); append("result", found);''')
options = f"--interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command, cwd, env=os.environ | {"CUTLINE_TRAPS": str(traps)})
reach(job, 1)
go(1)
reach(job, 2)
if not CONTROL:
    (traps / "before_commit").touch()
    atexit.register(subprocess.Popen([CUTLINE, "snapshot", "--dir", job.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
    job.until(lambda: list(traps.glob("before_commit.*"))) or void("the snapshot was not cut")
    # The trap freezes the coordinator's ranks too.
    rank = job.rank(0)["pid"]
    job.until(lambda: os.kill(rank, signal.SIGCONT) or go(2) or (CUES / "at3").exists())
go(2)
reach(job, 3) if CONTROL else None
succeeds(f"sync {cwd}/.cutline-*/epoch.*/reads.0 {cwd}") or void("there is no log of the reads")
fcntl.ioctl(disk := os.open(cwd, os.O_RDONLY), SHUT_DOWN, WITHOUT_FLUSH)
os.close(disk)
job.stop()
succeeds(f"timeout 30 sh -c 'until umount {cwd}; do sleep 0.1; done' && mount -o loop {image} {cwd}") or void("the disk does not come back")
job.events("snapshot_committed", "restore_started") and void("the power cut came too late")
job = Job(options, command, cwd, job.home)
[code] = finish(job)

code == 0 or broken(f"exit {code}: {job.said().splitlines()[-1]}")
held("the redone look finds nothing") if (cwd / "result").read_text() == "0\n" else broken("exit 0; the redone look has found a file of the lost work's")
