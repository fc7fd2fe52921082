"""Looks at its own family in /proc, in every way that lists children, until the test ends it."""

import os
import subprocess
import sys

field = bytearray(b"x") * (50 << 20)


def stat(pid):
    with open(f"/proc/{pid}/stat") as file:
        return [None] * 3 + file.read().rsplit(") ", 1)[1].split()


def by_parent(pids):
    for pid in pids:
        try:
            if int(stat(pid)[4]) == os.getpid():
                yield int(pid)
        except OSError:
            pass


def by_threads(piece_bytes):
    for thread in os.listdir("/proc/self/task"):
        try:
            with open(f"/proc/self/task/{thread}/children", "rb", buffering=0) as file:
                yield from map(int, b"".join(iter(lambda: file.read(piece_bytes), b"")).split())
        except OSError:
            pass


child = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
family = [os.getppid(), os.getpid(), child.pid]
starts = [stat(pid)[22] for pid in family]
print("looking", flush=True)
cues = os.environ.get("TEST_CUES")
while cues and not os.path.exists(f"{cues}/hurry"):
    # A restore in the middle of a listing may spoil that one listing.
    life = os.readlink("/proc/self")
    listed = [name for name in os.listdir("/proc") if name.isdigit()]
    found = [list(by_parent(listed)), list(by_threads(4096)), list(by_threads(1))]
    times = [stat(pid)[22] for pid in family]
    if life == os.readlink("/proc/self") and (found != [[child.pid]] * 3 or times != starts):
        sys.exit(f"found {found} and {times}, and not {child.pid} and {starts}")
script = f"cut -d' ' -f22 /proc/{os.getpid()}/stat /proc/self/stat; cat /proc/{os.getpid()}/task/{os.getpid()}/children"
own, new, *children = subprocess.check_output(script, shell=True, text=True).split()
print(own == starts[1], int(new) >= int(own), str(child.pid) in children)
child.communicate()
