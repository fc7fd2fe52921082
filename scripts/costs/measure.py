#!/usr/bin/python3
"""Measures what file calls, commands and restores cost under a build. Usage: measure.py CUTLINE [PART]...

It works in $TMPDIR, and needs 6 GB there, mpicc and numpy. Plain mpirun's figure follows in brackets.
A part that gets a wrong answer or fails says so, and the exit code is then 1. See docs/reference/files.md.
"""

import filecmp
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

Word = str | Path

CUTLINE = Path(sys.argv[1]).resolve() if sys.argv[1:] else sys.exit(__doc__)
SCRATCH = Path(tempfile.mkdtemp(prefix="costs-"))
WORK = SCRATCH / "work"
MPIRUN = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
PATIENCE_SECONDS = 180


def check(is_right: object, complaint: str) -> None:
    if not is_right:
        raise RuntimeError(complaint)


def show(label: str, figure: float, plain: float | None = None) -> None:
    print(f"{label} {figure:.4g}" + ("" if plain is None else f" [{plain:.3g}]"), flush=True)


def new_directory() -> Path:
    return Path(tempfile.mkdtemp(dir=WORK))


def output_of(*command: Word, cwd: Path = SCRATCH) -> str:
    done = subprocess.run(
        command, cwd=cwd, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=PATIENCE_SECONDS, check=False
    )
    check(done.returncode == 0, f"exit code {done.returncode}: {done.stderr[-300:]}")
    return done.stdout


def ms_of(action: Callable[[], object], repeats: int = 1) -> float:
    samples = []
    for _ in range(repeats):
        start = time.monotonic()
        action()
        samples.append((time.monotonic() - start) * 1e3)
    return statistics.median(samples)


def protection(state: Path | None = None) -> list[Word]:
    return ["run", "--interval", "off", "--dir", state or new_directory()]


def check_same_files(ours: Path, plain: Path) -> None:
    names = {name for place in (ours, plain) for name in os.listdir(place) if not name.startswith(".cutline")}
    _, different, missing = filecmp.cmpfiles(ours, plain, names, shallow=False)
    check(names and not different + missing, f"files differ from mpirun's: {(different + missing)[:3]}")


def beside_mpirun(unit: str, *program: Word) -> None:
    """Runs one rank of a program that prints LABEL=FIGURE lines, and leaves its answer in files."""
    ours, plain = new_directory(), new_directory()
    plain_lines = output_of(*MPIRUN, "-n", "1", *program, cwd=plain).splitlines()
    our_lines = output_of(CUTLINE, *protection(), "-n", "1", *program, cwd=ours).splitlines()
    check_same_files(ours, plain)
    for our_line, plain_line in zip(our_lines, plain_lines, strict=True):
        label, figure = our_line.split("=")
        show(f"{label}, {unit}", float(figure), float(plain_line.split("=")[1]))


class HistoryJob:
    """Eight ranks of history.c, on two nodes with a spare."""

    def __init__(self, size: int) -> None:
        self.size = size
        self.files, self.state, self.cues, self.logs = (new_directory() for _ in range(4))

    def program(self) -> list[Word]:
        return ["-n", "8", SCRATCH / "history", self.cues, str(self.size)]

    @contextmanager
    def running(self, cutline: Path = CUTLINE, exit_code: int = 0) -> Iterator[None]:
        nodes = ["--local-nodes", "2", "--spares", "1"]
        options = [*protection(self.state), *nodes, f"--exclude={self.cues}", f"--events={self.logs}/events"]
        with open(self.logs / "errors", "w") as errors:
            self.process = subprocess.Popen(
                [cutline, *options, *self.program()], cwd=self.files, stdin=subprocess.DEVNULL, stderr=errors
            )
        try:
            yield
            check(self.process.wait(PATIENCE_SECONDS) == exit_code, self.last_words())
        finally:
            self.process.send_signal(signal.SIGINT)
            self.process.wait()

    def last_words(self) -> str:
        return f"exit code {self.process.poll()}: {(self.logs / 'errors').read_text()[-300:]}"

    def ask(self, command: str, *words: Word) -> str:
        return output_of(CUTLINE, command, "--dir", self.state, *words, cwd=self.files)

    def events(self, kind: str) -> list[dict[str, Any]]:
        lines = (self.logs / "events").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def wait_until(self, holds: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not holds():
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(self.last_words())
            time.sleep(0.002)

    def check_answer(self) -> None:
        plain = new_directory()
        output_of(*MPIRUN, *self.program(), cwd=plain)
        check_same_files(self.files, plain)


def bench(*arguments: str) -> None:
    report = json.loads(output_of(CUTLINE, "bench", *arguments, "--repeats", "1", "--json", "--dir", WORK))
    for name, row in report["results"].items():
        if "stock" not in name:
            show(name, row["median"])


def import_numpy() -> None:
    program = f"""
import time
start = time.monotonic()
import numpy
print("import numpy=", (time.monotonic() - start) * 1e3)
assert numpy.__file__.startswith("{SCRATCH}")
with open("sum", "w") as file:
    print(numpy.arange(1000).sum(), file=file)
"""
    beside_mpirun("ms", sys.executable, "-c", program)


def resume_ms(job: HistoryJob, cutline: Path) -> float:
    earlier, start = len(job.events("restore_finished")), time.time()
    with job.running(cutline, exit_code=75):
        job.wait_until(lambda: job.events("restore_finished")[earlier:])
        check(cutline == CUTLINE or Path(f"/proc/{job.process.pid}/exe").resolve() != cutline, "no handover")
        job.ask("suspend")
    return float(job.events("restore_finished")[earlier]["time"] - start) * 1e3


def other_build(commit: str) -> Path:
    """A copy of the build that names another commit, and so must hand its jobs over."""
    place = new_directory()
    for name in ("libcutline.so", "cutline-restorer"):
        shutil.copy(CUTLINE.with_name(name), place)
    command = place / "cutline"
    command.write_bytes(CUTLINE.read_bytes().replace(f"({commit})".encode(), f"({'0' * len(commit)})".encode()))
    command.chmod(0o755)
    return command


def commands() -> None:
    show("run true, ms", ms_of(lambda: output_of(CUTLINE, *protection(), "-n", "1", "true", cwd=new_directory()), 3),
         ms_of(lambda: output_of(*MPIRUN, "-n", "1", "true"), 3))
    # The release 4b149fb3 names no commit, and has neither `confirm` nor the handover.
    commit = re.search(r"\((.*)\)", output_of(CUTLINE, "--version"))
    job = HistoryJob(4_000_000)
    with job.running(exit_code=75):
        job.wait_until((job.cues / "first").exists)
        job.ask("snapshot")
        show("status, ms", ms_of(lambda: check(job.ask("status"), "no status"), 9))
        show("snapshot, ms", ms_of(lambda: job.ask("snapshot"), 3))
        if commit:
            words = ["--now", "--", "ls", "first.0.0"]
            show("confirm, ms", ms_of(lambda: check(job.ask("confirm", *words) == "first.0.0\n", "wrong answer"), 3))
        job.ask("suspend")
    show("resume, ms", resume_ms(job, CUTLINE))
    if commit:
        show("resume by handover, ms", resume_ms(job, other_build(commit[1])))
    with job.running():
        (job.cues / "go").touch()
        (job.cues / "end").touch()
    job.check_answer()


def lose_history(label: str, size: int) -> None:
    """Snapshots follow one another during the first series. The second is lost with a node, and written again."""
    job = HistoryJob(size)
    first, second = job.cues / "first", job.cues / "second"
    with job.running():
        job.wait_until((job.files / "first.0.0").exists)
        while not first.exists():
            job.ask("snapshot")
        job.ask("snapshot")
        (job.cues / "go").touch()
        show(f"{label} write, ms", ms_of(lambda: job.wait_until(second.exists)))
        second.unlink()
        node = next(event["node"] for event in job.events("rank_started") if event["rank"] == 7)
        os.killpg(next(event["pid"] for event in job.events("node_up") if event["node"] == node), signal.SIGKILL)
        job.wait_until(lambda: job.events("restore_finished"))
        seconds = job.events("restore_finished")[0]["time"] - job.events("restore_started")[0]["time"]
        show(f"{label} restore, ms", seconds * 1e3)
        show(f"{label} redo, ms", ms_of(lambda: job.wait_until(second.exists)))
        show(f"{label} next commit, ms", ms_of(lambda: job.ask("snapshot")))
        (job.cues / "end").touch()
        show(f"{label} end, ms", ms_of(lambda: job.process.wait(PATIENCE_SECONDS)))
    show(f"{label} pause, ms", max(event["pause_ms_max"] for event in job.events("snapshot_committed")))
    job.check_answer()


PARTS: dict[str, Callable[[], None]] = {
    "messages": lambda: bench("messages"),
    "files": lambda: bench("files", "--state", "64M"),
    "calls": lambda: beside_mpirun("us", SCRATCH / "calls", SCRATCH / "inputs"),
    "numpy": import_numpy,
    "commands": commands,
    "small": lambda: lose_history("4 MB", 4_000_000),
    "large": lambda: lose_history("1 GB", 1_000_000_000),
}


def prepare() -> None:
    for name in ("calls", "history"):
        output_of("mpicc", "-O2", "-Wall", "-o", name, Path(__file__).resolve().with_name(f"{name}.c"))
    (SCRATCH / "inputs").mkdir()
    for number in range(2000):
        (SCRATCH / "inputs" / str(number)).write_bytes(bytes([number % 256]) * 4096)
    numpy = output_of(sys.executable, "-c", "import numpy; print(numpy.__path__[0])").strip()
    shutil.copytree(numpy, SCRATCH / "modules/numpy")
    os.environ.update(PYTHONPATH=str(SCRATCH / "modules"), OPENBLAS_NUM_THREADS="1")
    output_of(sys.executable, "-c", "import numpy")
    # A handover leaves its copy of the runtime there.
    os.environ["TMPDIR"] = tempfile.mkdtemp(dir=SCRATCH)


def main() -> int:
    parts = sys.argv[2:] or list(PARTS)
    if not set(parts) <= set(PARTS):
        sys.exit(f"the parts are: {' '.join(PARTS)}")
    prepare()
    exit_code = 0
    for part in parts:
        WORK.mkdir()
        try:
            PARTS[part]()
        except (RuntimeError, OSError, subprocess.TimeoutExpired) as error:
            print(f"{part} FAILED: {error}", flush=True)
            exit_code = 1
        shutil.rmtree(WORK)
    return exit_code


try:
    sys.exit(main())
finally:
    shutil.rmtree(SCRATCH)
