#!/usr/bin/env python3
"""predict.py WORK C L R DEATH...: the goodput of a job under `--interval auto`, with a death at each of those times.

All are seconds, and WORK is what the job takes unprotected. The closed formula assumes a settled interval, which a
short job does not have: it expects a failure every six hours until it has seen two. So this plays the rule through.
"""

import math
import sys

TICK_S = 0.01
# As in crates/core/protocol/src/coordinator/interval.rs.
PRIOR_BETWEEN_FAILURES_S, COST_S_MIN, SHORTEST_S, LONGEST_S = 6 * 3600, 0.1, 5, 540


def interval(cost: float, running: float, restores: int) -> float:
    between = (running + PRIOR_BETWEEN_FAILURES_S) / (restores + 1) if restores < 2 else running / restores
    return min(max(math.sqrt(2 * max(cost, COST_S_MIN) * between), SHORTEST_S), LONGEST_S)


def wall_time(work: float, cost: float, latency: float, recovery: float, deaths: list[float]) -> float:
    now = done = saved = opened = known_cost = 0.0
    saving: float | None = None
    restores = 0
    while done < work:
        now, done = now + TICK_S, done + TICK_S
        if restores < len(deaths) and now >= deaths[restores]:
            now = opened = now + recovery
            done, saving, restores = saved, None, restores + 1
        elif saving is not None:
            if now - opened >= latency:
                saved, saving, known_cost = saving, None, cost
        elif now - opened >= interval(known_cost, now, restores):
            saving, opened, done = done, now, done - cost
    return now


if __name__ == "__main__":
    work, cost, latency, recovery, *deaths = map(float, sys.argv[1:])
    seconds = wall_time(work, cost, latency, recovery, sorted(deaths))
    print(f"{seconds:.1f} s, a goodput of {work / seconds:.1%}")
