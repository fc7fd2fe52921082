#!/usr/bin/env python3
"""The experiment of B834's page: two ways to take lines out of a log that a busy colleague holds open. Usage: shorten.py DIRECTORY"""

import ctypes
import os
import sys
import time

BLOCK, ROUNDS, PATH = 4096, 100, f"{sys.argv[1]}/log"
libc = ctypes.CDLL(None, use_errno=True)


def truncate(log, kept):
    """As the rollback does without a lease. Returns the bytes that it has copied out."""
    copy = os.pread(log, 1 << 24, kept)
    os.ftruncate(log, kept)
    return copy


def collapse(log, kept):
    """Pads the log to whole blocks, moves its last kept block there, and has the kernel remove what lies between."""
    start, size = max(kept - 1, 0) // BLOCK * BLOCK, kept + 1
    with open(PATH, "ab", buffering=0) as end:
        # A line may come between the look and the padding.
        while (size - kept) % BLOCK:
            end.write(b"#" * (-(os.fstat(log).st_size - kept) % BLOCK or BLOCK))
            size = end.tell()
    removed, copy = size - kept, os.pread(log, size - kept, kept)
    os.pwrite(log, os.pread(log, kept - start, start), start + removed)
    if libc.fallocate(log, 8, ctypes.c_long(start), ctypes.c_long(removed)):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return copy


def trial(way, kept, is_busy):
    """Whether a line was lost, and whether a reader that follows the log has met bytes that nobody had logged."""
    log = os.open(PATH, os.O_CREAT | os.O_TRUNC | os.O_RDWR)
    os.write(log, b"k" * kept + b"job\n" * 10)
    (answer, tell), (stop, stopping) = os.pipe(), os.pipe()
    if (child := os.fork()) == 0:
        own, lines, has_met = os.open(PATH, os.O_RDWR | os.O_APPEND), 0, False
        os.set_blocking(stop, False), os.close(stopping), os.write(tell, b".")
        while True:
            lines += is_busy and os.write(own, b"C\n") // 2
            has_met |= b"#" in os.pread(own, 1 << 16, kept)
            try:
                os.read(stop, 1), os.write(tell, f"{lines} {has_met:d}".encode()), os._exit(0)
            except BlockingIOError:
                time.sleep(0.0001)
    os.read(answer, 1), time.sleep(0.001)
    try:
        copy = way(log, kept)
    finally:
        os.close(stopping)
        lines, has_met = map(int, os.read(answer, 99).split())
        os.waitpid(child, 0)
    is_lost = (copy + os.pread(log, 1 << 24, 0)).count(b"C") < lines
    [os.close(it) for it in (log, answer, tell, stop)]
    return is_lost, has_met


for way, kept, is_busy in ((truncate, 100, True), (collapse, 100, True), (collapse, 0, False)):
    try:
        lost, met = map(sum, zip(*(trial(way, kept, is_busy) for _ in range(ROUNDS))))
        print(f"{way.__name__} to {kept}: of {ROUNDS} rounds {lost} lost a line, and in {met} a reader met padding")
    except OSError as error:
        print(f"{way.__name__} to {kept}: {error}")
os.unlink(PATH)
