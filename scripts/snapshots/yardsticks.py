"""What the machine can do with nothing in the way, counted as `cutline bench` counts it."""

import ctypes
import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

COPY_BYTES_MAX = 512 << 20
BLOCK_BYTES = 4 << 20
DISK_STREAMS = 8


def memcpy_s(state_bytes: int, cores: list[int]) -> float:
    """All ranks copy their state at once, into memory that is already there. The best of three rounds."""
    size = min(state_bytes, COPY_BYTES_MAX)
    pairs = [(core, ctypes.create_string_buffer(size), b"1" * size) for core in cores]

    def copy(pair: tuple[int, ctypes.Array[ctypes.c_char], bytes]) -> float:
        os.sched_setaffinity(0, [pair[0]])
        start = time.monotonic()
        ctypes.memmove(pair[1], pair[2], size)
        return time.monotonic() - start

    with ThreadPoolExecutor(len(cores)) as pool:
        _, *rounds = (max(pool.map(copy, pairs)) for _ in range(4))
    return min(rounds) * state_bytes / size


def disk_s(folder: Path, size: int) -> float:
    """Writes and syncs all of the bytes, since many disks take their first gigabytes several times as fast as the rest."""
    block, share = mmap.mmap(-1, BLOCK_BYTES), size // DISK_STREAMS
    block.write(os.urandom(BLOCK_BYTES))

    def write(path: str) -> None:
        file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        os.posix_fallocate(file, 0, share)
        for offset in range(0, share, BLOCK_BYTES):
            os.pwrite(file, block, offset)
        os.fsync(file)
        os.close(file)

    with tempfile.TemporaryDirectory(dir=folder) as place, ThreadPoolExecutor(DISK_STREAMS) as pool:
        start = time.monotonic()
        list(pool.map(write, (f"{place}/{stream}" for stream in range(DISK_STREAMS))))
        return time.monotonic() - start
