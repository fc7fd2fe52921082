#!/usr/bin/env python3
"""B835; P14, Q8: redone work gets the old version of a small input that it had closed, also after a power cut.

The model reads its forcing after a snapshot, and closes it. The power is cut at once. A script copies the next month's over it, as `cp` does. The redone work
is stopped with 65, saying that the file was edited while the job had it open. Needs root, for a loop device.

`control`: the job is killed, and the power stays on.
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
cwd, image = fresh(), fresh() / "disk"
succeeds(f"mkfs.ext4 -q {image} 64M && mount -o loop {image} {cwd}") or void("no loop device can be mounted")
atexit.register(succeeds, f"umount -l {cwd}")
succeeds(f"echo 1 > {cwd}/forcing && sync -f {cwd}")
command = model('int n; FILE *file; stage(1); fscanf(file = fopen("forcing", "r"), "%d", &n); fclose(file); stage(2); append("result", n);')
options = f"--interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command, cwd)
reach(job, 1)
snapshot(job)
go(1)
reach(job, 2)
if not CONTROL:
    fcntl.ioctl(disk := os.open(cwd, os.O_RDONLY), SHUT_DOWN, WITHOUT_FLUSH)
    os.close(disk)
job.stop()
CONTROL or succeeds(f"timeout 30 sh -c 'until umount {cwd}; do sleep 0.1; done' && mount -o loop {image} {cwd}") or void("the disk does not come back")
(cwd / "forcing").write_text("2\n")
job = Job(f"{options} --resume", command, cwd, job.home)
[code] = finish(job)

code == 0 or broken(f"exit {code}: {job.said().splitlines()[-1][:200]}")
held("the old version is read") if (cwd / "result").read_text() == "1\n" else broken("exit 0; the new version is read")
