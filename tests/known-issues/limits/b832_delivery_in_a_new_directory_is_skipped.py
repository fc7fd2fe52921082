#!/usr/bin/env python3
"""B832; P13, P19, P20: a delivery that was waiting at a power cut reaches the model, or the run stops.

The model makes a directory, and a script puts the next item under one name there whenever the model has read and removed the last. The model consumes item 1, item 2 is delivered, and a snapshot commits.
The model consumes item 2, item 3 is delivered, and the power is cut. The rollback puts item 2 back, and sets item 3 aside. The model reads 1, 2 and 4, and ends with 0.
Needs root, for a loop device.

`control`: item 2 is delivered just after the snapshot. `kill`: the job is killed, and the power stays on.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *
import ctypes, fcntl, struct

NEW_MOUNTS, SHUT_DOWN, WITHOUT_FLUSH = 0x20000, 0x8004587D, struct.pack("I", 2)


def succeeds(line):
    return subprocess.run(line, shell=True, capture_output=True).returncode == 0


def deliver():
    if not (cwd / "inbox/item").exists():
        delivered.append(len(delivered) + 1)
        (cwd / "draft").write_text(f"{delivered[-1]}\n")
        (cwd / "draft").rename(cwd / "inbox/item")
        succeeds(f"sync -f {cwd}")


# Or a namespace that somebody else makes meanwhile would keep the dead file system mounted.
ctypes.CDLL(None).unshare(NEW_MOUNTS) == 0 and succeeds("mount --make-rprivate /") or void("no mount namespace can be made")
cwd, image, delivered = fresh(), fresh() / "disk", []
succeeds(f"mkfs.ext4 -q {image} 64M && mount -o loop {image} {cwd}") or void("no loop device can be mounted")
atexit.register(succeeds, f"umount -l {cwd}")
command = model('''mkdir("inbox", 0777);
    for (int i = 1; i <= 3; i++) {
        int n; FILE *file;
        stage(i);
        while (!(file = fopen("inbox/item", "r"))) usleep(10000);
        fscanf(file, "%d", &n); fclose(file); unlink("inbox/item");
        append("result", n);
    }''')
options = f"--interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command, cwd)
reach(job, 1)
deliver()
go(1)
reach(job, 2)
CONTROL or deliver()
snapshot(job)
deliver()
go(2)
reach(job, 3)
deliver()
if "kill" not in sys.argv:
    fcntl.ioctl(disk := os.open(cwd, os.O_RDONLY), SHUT_DOWN, WITHOUT_FLUSH)
    os.close(disk)
job.stop()
"kill" in sys.argv or succeeds(f"timeout 30 sh -c 'until umount {cwd}; do sleep 0.1; done' && mount -o loop {image} {cwd}") or void("the disk does not come back")
job = Job(options, command, cwd, job.home)
job.until(lambda: job.events("restore_finished"))
go(*range(10))
job.until(deliver, 30)
[code] = finish(job)

code == 65 and "item" in job.said().splitlines()[-1] and held("the run stops, and names the file")
code == 0 or void(f"exit {code}: {job.said()[-300:]}")
result = (cwd / "result").read_text().split()
held("each item is read once") if result == ["1", "2", "3"] else broken(f"exit 0; the model has read the items {' '.join(result)}")
