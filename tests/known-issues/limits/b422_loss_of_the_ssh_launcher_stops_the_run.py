#!/usr/bin/env python3
"""B422; P14: a run goes on by itself after the loss of any one machine.

The command has started its nodes by ssh, and is killed. The program is then free to end, and never does. `ssh` is a stand-in that
runs its command here.
"""
import random, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

program = build(r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    while (access(argv[1], F_OK)) usleep(20000);
    fclose(fopen("result", "w"));
    return MPI_Finalize();
}
""")
cues, ssh = fresh(), fresh() / "ssh"
ssh.write_text('#!/bin/sh\nfor last; do :; done\nexec setsid sh -c "$last"\n')
ssh.chmod(0o755)
network = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
os.environ["HOME"] = str(fresh())
job = Job(f"--ssh {ssh} -H {network}.1,{network}.2,{network}.3 --spares 1 --interval 1s --exclude {cues}", f"-n 2 {program} {cues}/end")
job.nth("snapshot_committed")
nodes = [Path(f"/proc/{up['pid']}/cmdline") for up in job.events("node_up")]
job.process.kill()
job.wait()


def is_alive(node):
    with suppress(OSError):
        return node.read_bytes()


deadline = time.time() + 20
while any(map(is_alive, nodes)) and time.time() < deadline:
    time.sleep(0.1)
if not any(map(is_alive, nodes)):
    broken("every node has stopped with the command")
(cues / "end").touch()
held("the nodes run on")
