#!/usr/bin/env python3
"""plain_copy.py NEXT_HOST PORT DIRECTORY MEGABYTES UNIX_TIME: the least that a snapshot and a restore can take here.

Run it on all machines of a ring. At that time each writes so many megabytes to its own disk, and sends them to the next
machine, which writes them too. Then each reads its own back. Nothing is hashed or encrypted. It prints the seconds as JSON.
"""

import json
import mmap
import os
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BLOCK = 4 << 20


def write(path: Path, blocks: int, fill: Callable[[memoryview], None]) -> None:
    buffer = mmap.mmap(-1, BLOCK)
    buffer.write(os.urandom(BLOCK))
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    for _ in range(blocks):
        fill(memoryview(buffer))
        os.write(descriptor, buffer)
    os.fsync(descriptor)
    os.close(descriptor)


def read(path: Path) -> None:
    buffer, descriptor = mmap.mmap(-1, BLOCK), os.open(path, os.O_RDONLY | os.O_DIRECT)
    while os.readv(descriptor, [buffer]):
        pass
    os.close(descriptor)


def receive(connection: socket.socket, room: memoryview) -> None:
    while room:
        count = connection.recv_into(room)
        if not count:
            raise EOFError("the machine before this one has stopped sending")
        room = room[count:]


def call(address: tuple[str, int], until: float) -> socket.socket:
    while True:
        try:
            return socket.create_connection(address, timeout=120)
        except OSError:
            if time.time() > until + 60:
                raise
            time.sleep(0.5)


def main() -> None:
    host, port, directory, megabytes, start = sys.argv[1:]
    blocks, own, copy = (int(megabytes) << 20) // BLOCK, Path(directory, "own"), Path(directory, "copy")
    listener = socket.create_server(("", int(port)))
    listener.settimeout(120)
    outgoing = call((host, int(port)), float(start))
    incoming, bytes_ = listener.accept()[0], os.urandom(BLOCK)
    time.sleep(max(0.0, float(start) - time.time()))
    began = time.time()

    def timed(work: Callable[[], object]) -> float:
        work()
        return round(time.time() - began, 3)

    def send() -> None:
        for _ in range(blocks):
            outgoing.sendall(bytes_)

    with ThreadPoolExecutor() as pool:
        stages = {
            "own": pool.submit(timed, lambda: write(own, blocks, lambda _: None)),
            "sent": pool.submit(timed, send),
            "copy": pool.submit(timed, lambda: write(copy, blocks, lambda room: receive(incoming, room))),
        }
    seconds = {name: it.result() for name, it in stages.items()}
    late, began = round(began - float(start), 3), time.time()
    print(json.dumps({**seconds, "read": timed(lambda: read(own)), "late": late}))
    own.unlink()
    copy.unlink()


if __name__ == "__main__":
    main()
