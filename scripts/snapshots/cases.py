"""The cases that the benchmark knows: a network, a load and a size."""

from dataclasses import dataclass, replace

from network import NARROW, ONE_GIGABIT, TEN_GIGABITS, UNLIMITED, Network


@dataclass(frozen=True)
class Load:
    """Options of examples/traffic. Half of a rank's messages go next door, a quarter two doors away, and so on."""

    messages: int
    work: int
    sizes: str = "17"


# Ranks wait for each other about every millisecond, as in `cutline bench`, or about every eleven.
CLOSE = Load(messages=30_000, work=4_000)
LOOSE = Load(messages=3_000, work=80_000)
UNEVEN = replace(CLOSE, sizes="17-4K")


@dataclass(frozen=True)
class Case:
    """With no network, the nodes are cutline's own local ones, and share one core for each rank."""

    network: Network | None
    load: Load
    nodes: int
    ranks_per_node: int
    state_mib: int
    is_on_disk: bool = False

    @property
    def ranks(self) -> int:
        return self.nodes * self.ranks_per_node

    @property
    def settling_s(self) -> float:
        """How long after a commit the work still counts as its own. The snapshot before is deleted then."""
        return 0.7 + self.state_mib * self.ranks / 8000

    @property
    def rest_s(self) -> float:
        """How long the undisturbed pace is measured after that."""
        return 1.5 + self.state_mib * self.ranks / 8000


CASES = {
    "1G-close": Case(ONE_GIGABIT, CLOSE, nodes=4, ranks_per_node=7, state_mib=32),
    "1G-loose": Case(ONE_GIGABIT, LOOSE, nodes=4, ranks_per_node=7, state_mib=32),
    "narrow-close": Case(NARROW, CLOSE, nodes=4, ranks_per_node=7, state_mib=32),
    "narrow-loose": Case(NARROW, LOOSE, nodes=4, ranks_per_node=7, state_mib=32),
    "10G-close": Case(TEN_GIGABITS, CLOSE, nodes=2, ranks_per_node=8, state_mib=1024),
    "10G-loose": Case(TEN_GIGABITS, LOOSE, nodes=2, ranks_per_node=8, state_mib=1024),
    "10G-uneven": Case(TEN_GIGABITS, UNEVEN, nodes=4, ranks_per_node=7, state_mib=300),
    "unlimited": Case(UNLIMITED, CLOSE, nodes=2, ranks_per_node=8, state_mib=1024),
    "local": Case(None, CLOSE, nodes=4, ranks_per_node=2, state_mib=2048),
    "local-disk": Case(None, CLOSE, nodes=4, ranks_per_node=2, state_mib=2048, is_on_disk=True),
}
