#!/usr/bin/env python3
"""One machine's part in a run on separate machines. docs/reference/scaling.md has the steps.

Each machine's FOLDER becomes a folder of the record that cutline-checker and machines.py read. Nothing here starts a
command on another machine, or causes a fault.
"""

import argparse
import json
import os
import shutil
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
GAUGE_EVERY_S = 5
COPY_PATIENCE_S = 120


def build(arguments: argparse.Namespace) -> int:
    """Compile the witness with its ballast."""
    sources = [HERE.parents[1] / "tests/programs/chaos/witness.c", HERE / "ballast.c"]
    return subprocess.call(["mpicc", "-O2", "-o", arguments.witness, *sources])


def plain(arguments: argparse.Namespace) -> int:
    """Make the plain run to compare with, on this machine and without ballast. Words after -- go to mpirun."""
    (arguments.folder / "work").mkdir(parents=True)
    command = ["mpirun", *arguments.words, arguments.witness, "-", str(arguments.steps), "0", os.devnull]
    with open(arguments.folder / "stdout", "w") as stdout:
        return subprocess.call(command, cwd=arguments.folder / "work", stdout=stdout)


def usage(pid: int | str) -> str:
    """Clock ticks and resident pages."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
    return f"{int(fields[11]) + int(fields[12])} {fields[21]}"


def gauge(agent: int) -> str:
    children = (pid for it in Path(f"/proc/{agent}/task").glob("*/children") for pid in it.read_text().split())
    etcd = [usage(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text() == "etcd\n"]
    return f"{time.time()} {agent} {usage(agent)} {etcd[0] if etcd else '0 0'}"


def append(path: Path, line: str) -> None:
    with open(path, "a") as file:
        print(line, file=file)


def node(arguments: argparse.Namespace) -> int:
    """Run this machine's node, or run it again. Words after -- go to `cutline run`, the program included."""
    folder: Path = arguments.folder
    (folder / "cues").mkdir(parents=True, exist_ok=True)
    arguments.work.mkdir(parents=True, exist_ok=True)
    (folder / "exit").unlink(missing_ok=True)
    command = [arguments.cutline, "run", "--dir", arguments.state, "--events", folder / "events", "--exclude", folder]
    environment = {**os.environ, "TEST_CUES": str(folder / "cues"), "BALLAST_MB": str(arguments.ballast_mb)}
    append(folder / "began", str(time.time()))
    with open(folder / "stdout", "a") as out, open(folder / "stderr", "a") as err:
        agent = subprocess.Popen(
            command + arguments.words, cwd=arguments.work, env=environment, stdin=subprocess.DEVNULL, stdout=out, stderr=err
        )
    (folder / "pid").write_text(f"{agent.pid}\n")
    while agent.returncode is None:
        # A process may end while it is being looked at.
        with suppress(FileNotFoundError, ProcessLookupError):
            append(folder / "gauge", gauge(agent.pid))
        with suppress(subprocess.TimeoutExpired):
            agent.wait(GAUGE_EVERY_S)
    if agent.returncode < 0:
        return 128 - agent.returncode
    for source, name in (arguments.work, "work"), (arguments.state / "logs", "logs"):
        shutil.rmtree(folder / name, ignore_errors=True)
        if source.exists():
            shutil.copytree(source, folder / name, symlinks=True)
    (folder / "exit").write_text(f"{agent.returncode}\n")
    return agent.returncode


def end(arguments: argparse.Namespace) -> int:
    """Make the witness stop at a step that still lies ahead. Do so on every machine, since rank 0 may move."""
    draft = arguments.folder / "cues/draft"
    draft.write_text(f"{arguments.step}\n")
    draft.rename(draft.with_name("last-step"))
    return 0


def fault(arguments: argparse.Namespace) -> int:
    """Note in the record that a node was dead, frozen or wholly cut off between two Unix times."""
    outage = {"node": arguments.node, "from": arguments.since, "until": arguments.until, "lost_disk": arguments.lost_disk}
    append(arguments.record / "faults", json.dumps(outage))
    return 0


def copy(arguments: argparse.Namespace) -> int:
    """Time a plain copy of one piece to this machine's disk and to a peer's. Each machine must be one other's peer."""
    piece = os.urandom(arguments.mb << 20)

    def store(name: str, data: bytes) -> None:
        with open(arguments.disk / name, "wb", buffering=0) as file:
            os.unlink(file.name)
            file.write(data)
            os.fsync(file)

    def receive(listener: socket.socket) -> None:
        with listener.accept()[0] as caller:
            store("plain-copy", caller.makefile("rb").read(len(piece)))
            caller.sendall(b".")

    socket.setdefaulttimeout(COPY_PATIENCE_S)
    with socket.create_server((arguments.address, arguments.port)) as listener, ThreadPoolExecutor() as threads:
        time.sleep(max(0, arguments.at - time.time()))
        began = time.time()
        receiving, storing = threads.submit(receive, listener), threads.submit(store, "plain-piece", piece)
        with socket.create_connection((arguments.peer, arguments.port)) as peer:
            peer.sendall(piece)
            if not peer.recv(1):
                sys.exit(f"{arguments.peer} has not stored the copy")
        storing.result()
        append(arguments.folder / "raw", f"{arguments.at} {time.time() - began}")
        receiving.result()
    return 0


def absolute(text: str) -> Path:
    return Path(text).absolute()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    for action, paths, texts, counts, times in [
        (build, "witness", "", "", ""),
        (plain, "folder witness", "", "steps", ""),
        (node, "folder cutline state work", "", "ballast_mb", ""),
        (end, "folder", "", "step", ""),
        (fault, "record", "node", "", "since until"),
        (copy, "folder disk", "address peer", "port mb", "at"),
    ]:
        command = commands.add_parser(action.__name__, help=action.__doc__, description=action.__doc__)
        command.set_defaults(action=action)
        for names, kind in (paths, absolute), (texts, str), (counts, int), (times, float):
            for name in names.split():
                command.add_argument(name, type=kind)
        if action is fault:
            command.add_argument("--lost-disk", action="store_true")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:split], argparse.Namespace(words=sys.argv[split + 1 :]))
    return int(arguments.action(arguments))


if __name__ == "__main__":
    sys.exit(main())
