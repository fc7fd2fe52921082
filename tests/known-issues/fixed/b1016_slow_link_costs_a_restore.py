#!/usr/bin/env python3
"""B1016: a delay that is shorter than the failure timeout costs no restore. Needs root.

All that one machine sends takes 2 s. Meanwhile its rank has its first message for the other machine's.

`control`: it takes no time.
"""

import queue
import socket
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from cluster import CONTROL, CUES, Cluster, sh, soon
from rig import broken, build, held, void

SOL_PACKET, PACKET_VNET_HDR, ETH_P_ALL = 263, 15, 3
program = build(
    r"""
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>
int main(int c, char **v) {
    int one = 1;
    while (access(CUES "/go", F_OK)) usleep(20000);
    MPI_Init(&c, &v);
    MPI_Allreduce(MPI_IN_PLACE, &one, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (one == 2) creat(CUES "/met", 0644);
    pause();
}""".replace("CUES", f'"{CUES}"')
)


def delay_all_from(number, seconds):
    """Not every kernel has netem. The bridge drops the machine's frames, and they are handed to it later."""
    sh("ip link add name late up master br0 type veth peer name feed; ip link set feed up")
    sh("bridge link set dev late learning off flood off")
    tap, feed = (socket.socket(socket.AF_PACKET, socket.SOCK_RAW) for _ in range(2))
    for end, place in (tap, (f"v{number}", ETH_P_ALL)), (feed, ("feed", 0)):
        end.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
        end.bind(place)
    frames = queue.SimpleQueue()

    def take():
        while True:
            frame, about = tap.recvfrom(1 << 17)
            if about[2] != socket.PACKET_OUTGOING:
                frames.put((time.time() + seconds, frame))

    def give():
        for due, frame in iter(frames.get, None):
            time.sleep(max(0, due - time.time()))
            feed.send(frame)

    for work in take, give:
        threading.Thread(target=work, daemon=True).start()
    rule = f'type filter hook ingress device "v{number}" priority 0; policy drop;'
    sh(f"nft 'table netdev late {{ chain in {{ {rule} }}; }}'")


cluster = Cluster(2, 2, "--interval off --failure-timeout 20s", f"-n 2 {program}")
cluster.settle()
slow = max(set(cluster.hosts()) - {cluster.coordinator()})
delay_all_from(slow, 0 if CONTROL else 2)
since = time.time()
(CUES / "go").touch()
soon(lambda: (CUES / "met").exists() or cluster.events("restore_started", since=since), 60)
cluster.story(since)
cluster.events("node_lost", since=since) and void("a machine has been given up")
(CUES / "met").exists() and not cluster.events("restore_started") or broken(f"the ranks have not met: {cluster.last_words()}")
held(f"the ranks have met after {time.time() - since:.0f} s")
