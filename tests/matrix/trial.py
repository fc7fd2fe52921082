"""One row of the matrix: four ranks run plainly, and then under cutline, where rank 0's node is destroyed after a commit.

The lines that begin with "step" and the files named out.* must be the same.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

STEPS = 28
# A slow disk may commit nothing before the program has ended. Only then is the run made again, with the next of these.
PAUSES_MS = (250, 1000, 4000)
PATIENCE_S = 120


class Run:
    def __init__(self, folder, words, environment):
        self.folder = folder
        shutil.rmtree(folder, ignore_errors=True)
        (folder / "work").mkdir(parents=True)
        with open(folder / "out", "w") as out, open(folder / "err", "w") as err:
            self.process = subprocess.Popen(
                [*map(str, words), str(STEPS)],
                cwd=folder / "work",
                env=os.environ | {name: str(value) for name, value in environment.items()},
                start_new_session=True,
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
            )

    def read(self, name):
        path = self.folder / name
        return path.read_text(errors="replace") if path.exists() else ""

    def steps(self):
        return [line for line in self.read("out").splitlines() if line.startswith("step")]

    def results(self):
        return self.steps(), {path.name: path.read_bytes() for path in (self.folder / "work").glob("out.*")}

    def events(self, kind):
        events = map(json.loads, self.read("events").split("\n")[:-1])
        return [event for event in events if event["event"] == kind]

    def complaint(self):
        lines = [line.strip() for line in self.read("err").splitlines() if any(map(str.isalpha, line))]
        return " ".join([line for line in lines if "warning" not in line and "swapped for the" not in line][:2])[:400]

    def destroy_a_node(self, deadline):
        """After a commit of a snapshot that began once the program had printed."""
        begun = None
        while self.process.poll() is None and time.time() < deadline:
            if begun is None and self.steps():
                begun = len(self.events("snapshot_started"))
            if begun is not None and len(self.events("snapshot_committed")) > begun:
                victim = next(rank["node"] for rank in self.events("rank_started") if rank["rank"] == 0)
                node = next(node for node in self.events("node_up") if node["node"] == victim)
                kill(node["pid"])
                shutil.rmtree(node["store"], ignore_errors=True)
                return
            time.sleep(0.1)

    def finish(self, deadline):
        try:
            return self.process.wait(max(0, deadline - time.time()))
        except subprocess.TimeoutExpired:
            for group in [self.process.pid] + [node["pid"] for node in self.events("node_up")]:
                kill(group)
            self.process.wait()
            return "hang"
        finally:
            shutil.rmtree(self.folder / "state", ignore_errors=True)


def kill(group):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group, signal.SIGKILL)


def attempt(folder, job, cutline):
    """Returns "works", or what went wrong."""
    plain = Run(folder / "plain", [*job.launcher, "-n", 4, *job.command], job.settings)
    code = plain.finish(time.time() + PATIENCE_S)
    if code != 0 or not plain.steps():
        return f"PLAIN RUN FAILS ({code}) {plain.complaint()}"
    options = ["--local-nodes", 2, "--spares", 1, "--interval", "2s", "--allow-memory-store"]
    options += ["--dir", folder / "cut/state", "--events", folder / "cut/events"]
    for pause_ms in PAUSES_MS:
        words = [*job.around_cutline, cutline, "run", *options, "-n", 4, *job.command]
        run = Run(folder / "cut", words, job.settings | job.protected_settings | {"RING_PAUSE_MS": pause_ms})
        deadline = time.time() + PATIENCE_S + 2 * STEPS * pause_ms / 1000
        run.destroy_a_node(deadline)
        code = run.finish(deadline)
        if job.refusal:
            return (
                "works" if code == 2 and job.refusal in run.read("err") else f"NOT REFUSED ({code}) {run.complaint()}"
            )
        if code != 0:
            return f"FAILS ({code}) {run.complaint()}"
        if plain.results() != run.results():
            return "WRONG"
        if ("swapped for the bundled" in run.read("err")) != job.is_swapped:
            return "SWAPPED WITHOUT NEED, OR SILENTLY"
        if run.events("restore_finished"):
            return "works"
    return "VOID: it ended before a restore"
