#!/usr/bin/env python3
"""Runs the tests that are expected to fail: one for each open bug in `cases.txt`. Usage: run.py [--strict] [B13...]

Each drives the command that CUTLINE names, and ends with BROKEN (the bug is there), HELD (it did not show) or VOID (the
scenario did not come about). HELD fails the run for a case that is marked `!`, since that depends on no race. Otherwise
HELD and VOID fail it only with --strict. It always fails if a case is missing, or its bug is neither a known issue nor a limit.
A case that is marked `=` is the regression test of a bug that is fixed, and fails the run unless it holds.
Those in `quiet/` judge by the clock or need much memory, and are run by hand on a machine that does nothing else.
"""
import os, re, subprocess, sys, tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_S = 240
ALONE = "security/"  # These share two user ids, and so take turns.
MEANINGS = {"BROKEN": "fails as expected", "HELD": "DID NOT FAIL", "VOID": "NOT SHOWN"}
MEANINGS_IF_FIXED = {"BROKEN": "IS BACK", "HELD": "stays fixed", "VOID": "NOT SHOWN"}
SAID = {}


def run(meanings, bug, script, *arguments):
    line = ["timeout", "--kill-after=30", str(LIMIT_S), "/usr/bin/python3", "-B", HERE / script, *arguments]
    # Neither a process that a case leaves behind with its output open, nor one that cannot be killed, is waited for.
    with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as errors:
        case = subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=output, stderr=errors)
        with suppress(subprocess.TimeoutExpired):
            case.wait(LIMIT_S + 40)
        output.seek(0), errors.seek(0)
        said = output.read().decode(errors="replace")
        SAID[(bug, script, *arguments)] = errors.read().decode(errors="replace") + said
    verdicts = re.findall(r"^(HELD|BROKEN|VOID): (.*)", said, re.M) or [("VOID", f"exit code {case.returncode}")]
    verdict, why = verdicts[-1]
    print(f"{bug:6}{meanings[verdict]:18}{' '.join([script, *arguments])}: {why[:120]}", flush=True)
    return verdict


def main():
    lines = [line for line in (HERE / "cases.txt").read_text().splitlines() if line.startswith("B")]
    cases = [line.rstrip("!=").split() for line in lines]
    sure = [case for case, line in zip(cases, lines) if line.endswith("!")]
    fixed = [case for case, line in zip(cases, lines) if line.endswith("=")]
    known_issues = (HERE / "../../README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    known_issues += "".join((HERE / "../../docs" / page).read_text() for page in ("known-issues.md", "limits.md"))
    for bug, script, *_ in (case for case in cases if case not in fixed):
        if not (HERE / script).is_file() or not re.search(rf"\b{bug}\b", known_issues):
            sys.exit(f"{bug} needs both {script} and an entry in the known issues or docs/limits.md")
    wanted = set(sys.argv[1:]) - {"--strict"}
    cases = [case for case in cases if not wanted or case[0] in wanted]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 3)) as together, ThreadPoolExecutor(1) as in_turn:
        runs = [(in_turn if case[1].startswith(ALONE) else together).submit(run, MEANINGS_IF_FIXED if case in fixed else MEANINGS, *case)
                for case in cases]
    verdicts = [(case, ran.result()) for case, ran in zip(cases, runs)]
    shown = [verdict == "BROKEN" for case, verdict in verdicts if case not in fixed]
    print(f"{sum(shown)} of {len(shown)} cases failed as expected")
    if back := [case for case, verdict in verdicts if case in fixed and verdict != "HELD"]:
        # CI may keep only the end of its log, so the reasons come last.
        reasons = [f"{' '.join(case)}:\n{SAID[tuple(case)][-1000:]}" for case in back]
        sys.exit("these cases of fixed bugs did not hold:\n" + "\n".join(reasons))
    if gone := [" ".join(case) for case, verdict in verdicts if case in sure and verdict == "HELD"]:
        sys.exit(f"make a regression test of each case that no longer shows its bug: {', '.join(gone)}")
    # --strict also fails for a case that did not show its bug; there is no gain to measure. Off because
    # several depend on a race. Give it to find cases that have gone stale. No journal entry.
    sys.exit("--strict" in sys.argv and not all(shown))


main()
