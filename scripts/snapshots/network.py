"""A network with real queues between namespaces of one machine. It has no delay of its own.

A packet passes two queues: its sender's, as on a network card, and that of the switch's port, which drops what does not fit.
The switch and the receiver each work on their own cores.
"""

import re
import subprocess
from dataclasses import dataclass


@dataclass(frozen=True)
class Queue:
    gigabits: int
    burst: str
    discipline: str


@dataclass(frozen=True)
class Network:
    card: Queue | None
    port: Queue | None

    @property
    def bytes_per_s(self) -> float | None:
        return min((queue.gigabits * 1e9 / 8 for queue in (self.card, self.port) if queue), default=None)


# A burst under 64 KB makes tbf cut large packets up, so that the port drops single frames. 350 of them are 512 KB, or 4 ms.
ONE_GIGABIT = Network(Queue(1, "72k", "pfifo_fast"), Queue(1, "16k", "pfifo limit 350"))
TEN_GIGABITS = Network(Queue(10, "256k", "pfifo_fast"), Queue(10, "256k", "bfifo limit 2m"))
# The slowest part lies beyond the sender, as with a shared uplink or a tunnel.
NARROW = Network(TEN_GIGABITS.card, ONE_GIGABIT.port)
UNLIMITED = Network(None, None)


def shell(lines: str) -> str:
    return subprocess.run(["sh", "-ec", lines], stdout=subprocess.PIPE, text=True, check=True).stdout


def address(node: int) -> str:
    return f"10.0.0.{10 + node}"


def entering(node: int) -> list[str]:
    """The words that make a command run on the node."""
    name = f"m{node}"
    return ["nsenter", f"--net=/run/netns/{name}", "unshare", "--uts", "sh", "-ec", 'hostname "$0"; exec "$@"', name]


def set_up(namespace: str, device: str, queue: Queue | None, cores: list[int]) -> None:
    mask = sum(1 << core for core in cores).to_bytes(max(cores) // 8 + 1).hex(",", 4)
    shell(f"ip netns exec {namespace} sh -c 'echo {mask} >/sys/class/net/{device}/queues/rx-0/rps_cpus'")
    if queue:
        add = f"tc -n {namespace} qdisc add dev {device}"
        shell(f"""{add} root handle 1: tbf rate {queue.gigabits}gbit burst {queue.burst} limit 1m
                  {add} parent 1:1 {queue.discipline}""")


def wire(network: Network, nodes_cores: list[list[int]], switch_cores: list[int]) -> None:
    """Call it in a mount namespace of its own, with which the network then ends."""
    shell("mount -t tmpfs none /run; ip netns add switch; ip -n switch link add name br0 up type bridge")
    for node, cores in enumerate(nodes_cores):
        shell(f"""ip netns add m{node}
                  ip -n switch link add name v{node} up master br0 type veth peer name eth0 netns m{node}
                  ip -n m{node} address add {address(node)}/24 dev eth0
                  ip -n m{node} link set eth0 up
                  ip -n m{node} link set lo up""")
        set_up(f"m{node}", "eth0", network.card, cores)
        set_up("switch", f"v{node}", network.port, [switch_cores[node % len(switch_cores)]])


@dataclass(frozen=True)
class Counts:
    """Of all ports together."""

    sent_bytes: int = 0
    dropped_packets: int = 0

    def __sub__(self, earlier: "Counts") -> "Counts":
        return Counts(self.sent_bytes - earlier.sent_bytes, self.dropped_packets - earlier.dropped_packets)


def counts() -> Counts:
    ports = re.findall(r"qdisc tbf.*\n Sent (\d+) .*dropped (\d+)", shell("tc -n switch -s qdisc"))
    return Counts(sum(int(sent) for sent, _ in ports), sum(int(dropped) for _, dropped in ports))
