"""Samples the processor time of every thread in this PID namespace. It misses the last tenth of a second of those that end."""

import os
import re
import threading
import time
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from meter import Span

PERIOD_S = 0.1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def readings(process: Path, ranks: set[int]) -> Iterator[tuple[str, str, float]]:
    """A thread, what it spends time on, and its seconds so far."""
    program, is_rank = (process / "exe").readlink().name, int(process.name) in ranks
    for thread in (process / "task").iterdir():
        with suppress(OSError):
            ran_ns, waited_ns, _ = map(int, (thread / "schedstat").read_text().split())
            name, fields = (thread / "stat").read_text().partition("(")[2].rsplit(") ", 1)
            if is_rank and thread.name == process.name:
                yield thread.name, "rank off its core", waited_ns / 1e9
                yield thread.name, "rank in the kernel", int(fields.split()[12]) / TICKS_PER_S
            else:
                kinds = {"cutline": re.sub(r"[- ]?\d+", "", name), "traffic": "rank's helpers" if is_rank else "clone"}
                yield thread.name, kinds.get(program, program), ran_ns / 1e9


class Threads:
    def __init__(self, ranks: set[int]) -> None:
        self.ranks, self.stopped = ranks, threading.Event()
        self.samples: list[tuple[float, dict[str, float]]] = []
        threading.Thread(target=self.sample, daemon=True).start()

    def sample(self) -> None:
        last: dict[tuple[str, bool], float] = {}
        sums: dict[str, float] = defaultdict(float)
        while not self.stopped.wait(PERIOD_S):
            for process in Path("/proc").glob("[0-9]*"):
                with suppress(OSError):
                    for thread, kind, seconds in readings(process, self.ranks) if int(process.name) != os.getpid() else ():
                        # A thread may be renamed, so its name is no part of the key.
                        key = thread, kind == "rank in the kernel"
                        sums[kind] += seconds - last.get(key, 0)
                        last[key] = seconds
            self.samples.append((time.time(), dict(sums)))

    def used(self, span: Span) -> dict[str, float]:
        indices = (bisect(self.samples, moment, key=lambda sample: sample[0]) for moment in span)
        before, after = (self.samples[min(index, len(self.samples) - 1)][1] for index in indices)
        return {kind: seconds - before.get(kind, 0) for kind, seconds in after.items()}

    def extra_per_rank(self, span: Span, rests: list[Span]) -> dict[str, float]:
        """The seconds that each kind took in the span, beyond what it takes at rest."""
        scale = (span[1] - span[0]) / sum(end - start for start, end in rests)
        at_rest = [self.used(rest) for rest in rests]
        return {
            kind: (seconds - scale * sum(used.get(kind, 0) for used in at_rest)) / len(self.ranks)
            for kind, seconds in self.used(span).items()
        }
