#!/usr/bin/env python3
"""B793; P1, P14, Q8: a power cut during a snapshot leaves a job that can be resumed.

After a commit the model makes a file, and overwrites it just after the next cut. The power is cut before that snapshot commits.
Every resume stops with 65, saying that the journal is damaged or forged, and offers only `--fresh`. Needs root, for a loop device.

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
command = model('''stage(1); int fd = open("records", O_RDWR | O_CREAT, 0644); pwrite(fd, "abcdef", 6, 0);
    stage(2); pwrite(fd, "xy", 2, 1); stage(3);''')
options = f"--interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command, cwd, env=os.environ | {"CUTLINE_TRAPS": str(traps)})
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
if not CONTROL:
    (traps / "counted").touch()
    atexit.register(subprocess.Popen([CUTLINE, "snapshot", "--dir", job.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)
    job.until(lambda: list(traps.glob("counted.*"))) or void("the snapshot was not cut")
    # The trap freezes the node's ranks too.
    rank = job.rank(0)["pid"]
    job.until(lambda: os.kill(rank, signal.SIGCONT) or go(2) or (CUES / "at3").exists())
go(2)
reach(job, 3) if CONTROL else None
succeeds(f"sync {cwd}/records {cwd}")
fcntl.ioctl(disk := os.open(cwd, os.O_RDONLY), SHUT_DOWN, WITHOUT_FLUSH)
os.close(disk)
job.stop()
succeeds(f"timeout 30 sh -c 'until umount {cwd}; do sleep 0.1; done' && mount -o loop {image} {cwd}") or void("the disk does not come back")
job.events("restore_started") + job.events("snapshot_committed")[1:] and void("the power cut came too late")
job = Job(options, command, cwd, job.home)
[code] = finish(job)

(broken if code else held)(f"exit {code}: {job.said().splitlines()[-1]}")
