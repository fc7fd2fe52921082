#!/usr/bin/env python3
"""B21; P13: redone work finds what the lost work found.

The model looks for a flag more often than it can afford to wait for a sync, finds none, and says so. The power is cut before the node has synced
the note of the last looks. A script then raises the flag, as it does once the model is past them. The resumed model finds it, which no plain run does, and ends with 0.
The node is held still for that moment, so that its 50 ms cannot pass. Needs root, for a loop device.

`control`: the note has reached the disk.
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
command = model('stage(1); int found = 0; for (int n = 0; n < 5000; n++) found |= !access("flag", F_OK); stage(2); append("result", found);')
options = f"--interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command, cwd)
reach(job, 1)
snapshot(job)
node = [it for it in job.events("node_up") if it["node"] == job.rank(0)["node"]][-1]
os.kill(node["pid"], signal.SIGSTOP)
go(1)
reach(job, 2)
if CONTROL:
    succeeds(f"sync -f {cwd}")
fcntl.ioctl(disk := os.open(cwd, os.O_RDONLY), SHUT_DOWN, WITHOUT_FLUSH)
os.close(disk)
job.stop()
succeeds(f"timeout 30 sh -c 'until umount {cwd}; do sleep 0.1; done' && mount -o loop {image} {cwd}") or void("the disk does not come back")
(cwd / "flag").touch()
job = Job(options, command, cwd, job.home)
finish(job) == [0] or void(job.said()[-300:])

held("the flag is not seen") if (cwd / "result").read_text() == "0\n" else broken("exit 0; the redone look has found the flag")
