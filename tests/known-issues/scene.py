"""For the cases with a script: a small MPI model in Python, a script beside it, a loss, and the verdicts.

The model's text runs on rank 0. `say(x)` appends to the file `result`, and `at("name")` stands for a long computation: it lasts until the
reproducer lets it go on. So a script that acts at such a point has seen all that the model has written before it.
"""

import atexit
import ctypes
import json
import os
import subprocess
import sys
import textwrap
from contextlib import suppress

from rig import SCRATCH, Job, broken, fresh, held, void

sys.dont_write_bytecode = True

CONTROL = "control" in sys.argv[1:]
os.environ["HOME"] = str(fresh())
FRAME = """
import glob, mmap, os, signal, subprocess, sys, time
from os.path import exists
from mpi4py import MPI
CUES, world = {cues!r}, MPI.COMM_WORLD
def at(name):
    while not (exists(f"{{CUES}}/go.{{name}}") or exists(f"{{CUES}}/go")):
        open(f"{{CUES}}/at.{{name}}", "w").close(), time.sleep(0.02)
def write(name, text, mode="w"):
    with open(name, mode) as file: file.write(text)
def read(name):
    with open(name) as file: return ",".join(file.read().split())
def say(value): write("result", f"{{value}}\\n", "a")
if world.rank == 0 or {on_all}:
{body}
at("end")
"""


def form(*names):
    """The one of these that the arguments name, or else the first."""
    words = [word for word in sys.argv[1:] if word != "control"] or names
    return words[0] if words[0] in names else void(f"the forms are {', '.join(names)}")


def shell(script, cwd=None):
    subprocess.call(["bash", "-ec", script], cwd=cwd) == 0 or void(f"this has failed: {script}")


def own_mounts():
    ctypes.CDLL(None).unshare(0x20000) == 0 or void("this needs root, for a mount namespace")
    shell("mount --make-rprivate /")


def file_server():
    """A directory on FUSE, which cutline treats as a file server when it is given to `--shared`."""
    own_mounts()
    place = fresh()
    shell(f"bindfs -o attr_timeout=0,entry_timeout=0 {fresh()} {place}")
    atexit.register(subprocess.call, ["umount", "-l", place])
    return place


class Disk:
    """A small ext4 with the directory `run` on it. `cut_power()` drops what has not been synced."""

    def __init__(self, size="96M"):
        own_mounts()
        self.image, self.top = fresh() / "image", fresh()
        self.run = self.top / "run"
        shell(
            f"truncate -s {size} {self.image}; mkfs.ext4 -q -b 4096 -m 0 {self.image}; mount {self.image} {self.top}; mkdir {self.run}"
        )
        atexit.register(subprocess.call, ["umount", "-l", self.top])

    def cut_power(self):
        copy = fresh() / "image"
        shell(f"cp {self.image} {copy}; umount -l {self.top}; rm {self.image}; mount {copy} {self.top}")
        self.image = copy


class Scene:
    lost_nodes = ()

    def __init__(
        self,
        model,
        inputs="true",
        options="",
        cwd=None,
        ranks=2,
        on_all=False,
        interval="off",
        nodes="--local-nodes 2 --spares 1",
        **popen,
    ):
        self.cues, self.cwd, self.popen, source = fresh(), cwd or fresh(), popen, fresh() / "model.py"
        body = textwrap.indent(textwrap.dedent(model), "    ")
        source.write_text(FRAME.format(cues=str(self.cues), body=body, on_all=on_all))
        self.options = f"{nodes} --interval {interval} --exclude {self.cues} {options}"
        self.command = f"-n {ranks} /usr/bin/python3 -B {source}"
        self.script(inputs)
        self.job = Job(self.options, self.command, self.cwd, **popen)

    def script(self, text):
        shell(text, self.cwd)

    def again(self, options=""):
        """Gives the same command once more."""
        self.job = Job(f"{self.options} {options}", self.command, self.cwd, self.job.home, **self.popen)

    def go(self, *names):
        for name in names:
            (self.cues / f"go.{name}").touch()

    def hold_all(self):
        for cue in self.cues.glob("go*"):
            cue.unlink()

    def comes_to(self, name, seconds=40):
        (self.cues / f"at.{name}").unlink(missing_ok=True)
        return self.job.until((self.cues / f"at.{name}").exists, seconds)

    def reach(self, name):
        self.comes_to(name) or void(f"the model has not come to {name!r}: {self.last_words()}")

    def step(self, start, end):
        self.go(start), self.reach(end)

    def redo(self, start, end):
        """Like `step`, but the job may stop instead. Returns whether it has got there."""
        self.go(start)
        return self.comes_to(end)

    def snapshot(self):
        answer = self.job.ask("snapshot", "--json", timeout=60)
        return (
            json.loads(answer.stdout)["snapshot"] if answer.returncode == 0 else void(f"no snapshot: {answer.stderr}")
        )

    def try_snapshot(self, seconds=20):
        with suppress(subprocess.TimeoutExpired):
            return self.job.ask("snapshot", timeout=seconds).returncode == 0

    def save(self, name="saved"):
        self.reach(name)
        return self.snapshot()

    def lose(self, seconds=60):
        """Destroys the node of rank 0. Returns whether the job has been restored, and then waits where it was saved."""
        before = len(self.job.events("restore_finished"))
        self.hold_all()
        self.lost_nodes += (self.job.rank(0)["node"],)
        self.job.destroy(self.lost_nodes[-1])
        is_restored = self.job.until(lambda: self.job.events("restore_finished")[before:], seconds)
        return (
            bool(is_restored)
            if is_restored or self.job.process.poll() is not None
            else void(f"no restore: {self.last_words()}")
        )

    def last_words(self):
        return (
            (self.job.said().strip().splitlines() or [""])[-1]
            .replace(str(self.cwd), ".")
            .replace(str(SCRATCH), "")[:260]
        )

    def result(self):
        return " ".join((self.cwd / "result").read_text().split()) if (self.cwd / "result").exists() else ""

    def finish(self, seconds=60):
        (self.cues / "go").touch()
        code = self.job.wait(seconds)
        return broken(f"the job hangs: {self.last_words()}") if code is None else code

    def is_restorable(self):
        """A stop may come before the copies of a destroyed node have been made again."""
        answer = self.job.ask("verify", "--json")
        if answer.returncode != 1:
            return answer.returncode == 0
        damaged = [it for piece in json.loads(answer.stdout)["pieces"] for it in piece["damaged"]]
        return bool(damaged) and all(it["node"] in self.lost_nodes and it["reason"] == "the copy is missing" for it in damaged)

    def right_or_stopped(self, *right, found=None):
        """The verdict on a wrong result. A loud stop that leaves the commit intact holds too."""
        code = self.finish()
        if code in (2, 65) and not CONTROL and self.is_restorable():
            held(f"a stop with {code}, and the commit is intact: {self.last_words()}")
        self.judge(code, right, found)

    def goes_on(self, *right, found=None):
        """The verdict on a lost run. The job has to end by itself."""
        code = self.finish()
        if code != 0:
            why = self.last_words()
            self.again()
            broken(f"exit {code}, and {self.job.wait(40)} from the same command again: {why}")
        self.judge(code, right, found)

    def judge(self, code, right, found=None):
        code == 0 or broken(f"exit {code}: {self.last_words()}")
        value = (found or self.result)()
        held(f"exit 0 with {value!r}") if value in right else broken(
            f"exit 0 with {value!r}, where mpirun gives {right[0]!r}"
        )
