#!/usr/bin/env python3
"""B123: a job resumes after a power cut, also if a script has taken its output.

The model closes a file that it had open at the snapshot, and the power is cut before the journal's copy has been synced. A script removes the
file, and the resume stops with 65. Needs root, for a loop device.

`stops`: without `--if-taken redo` the resume must stop, and that option must then be a cure.
`control`: the file stays.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

import fcntl, struct

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
STOPS = "stops" in sys.argv[1:]
image = fresh() / "disk"
subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, capture_output=True)
cwd = mount(f"-o loop {image}")
command = model('int file = creat("history", 0644); write(file, "1\\n", 2); stage(1); write(file, "2\\n", 2); close(file); stage(2);')
options = f"{'' if STOPS else '--if-taken redo'} --interval off --exclude {CUES} --archive {fresh()}"
job = Job(options, command, cwd)
reach(job, 1)
snapshot(job)
# The agent would sync the copy, and is held up so that the power cut comes first.
[os.kill(up["pid"], signal.SIGSTOP) for up in job.events("node_up")]
go(1)
reach(job, 2)
# This commits the file system's own journal, with the removal of the pin, and leaves the copy's bytes in memory.
os.fsync(disk := os.open(cwd, os.O_RDONLY))
fcntl.ioctl(disk, SHUT_DOWN, WITHOUT_FLUSH)
os.close(disk)
job.stop()
subprocess.run(f"timeout 30 sh -c 'until umount {cwd}; do sleep 0.1; done' && mount -o loop {image} {cwd}", shell=True, check=True)
CONTROL or (cwd / "history").unlink()
[code] = finish(job := Job(options, command, cwd, job.home))
if STOPS and not CONTROL:
    code == 65 and "--if-taken redo" in job.said() or broken(f"exit {code} without that cure: {job.said()[-300:]}")
    [code] = finish(job := Job(f"{options} --if-taken redo", command, cwd, job.home))

if code == 0 and (cwd / "history").read_text() == "1\n2\n":
    held("the run went on")
(broken if code == 0 or "history" in job.said() else void)(f"exit {code}: {job.said().strip().splitlines()[-1]}")
