#!/usr/bin/env python3
"""B13; P12, P16: a rank that is frozen between the check of its lease and its call does not make that call when it thaws.

The rank has used up `ulimit -i`, so it gets no timer for the end of its lease. Its node is frozen when it stands on the very
instruction that appends a line. (ptrace only brings it there.) The node is given up, the restored job appends the line, and the old
rank thaws and appends it again. The job ends with 0.

`control`: the limit is left alone.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *
import ctypes, resource

command = model(r"""
    stage(1);
    int log = open("model.log", O_CREAT | O_WRONLY | O_APPEND, 0644);
    write(log, "the 2nd step\n", 13);
    stage(2);
""")
SEIZE, INTERRUPT, SYSCALL, GETREGS, SETREGS, DETACH, ALL = 0x4206, 0x4207, 24, 12, 13, 17, 0x40000000
RAX, RDX, CALL, RIP = 10, 12, 15, 16
libc, registers = ctypes.CDLL(None), (ctypes.c_long * 27)()
libc.ptrace.argtypes = [ctypes.c_long] * 4


def next_stop(pid):
    """Lets the thread run to the next entry to a call, or exit from one."""
    number = 0
    while True:
        libc.ptrace(SYSCALL, pid, 0, number)
        status = os.waitpid(pid, ALL)[1]
        os.WIFSTOPPED(status) or void("the rank has ended")
        if os.WSTOPSIG(status) == 0x85:
            return libc.ptrace(GETREGS, pid, 0, ctypes.addressof(registers))
        number = 0 if status >> 16 else os.WSTOPSIG(status)


def sleeps(pid):
    """How often it has gone to sleep, or infinity once it has gone."""
    with suppress(OSError):
        status = Path(f"/proc/{pid}/status").read_text()
        if "\nState:\tZ" not in status:
            return int(status.partition("\nvoluntary_ctxt_switches:")[2].split()[0])
    return float("inf")


cwd = fresh()
log = cwd / "model.log"
log.write_text("step 1\n")
job = Job(f"--local-nodes 2 --spares 2 --interval off --exclude {CUES}", command, cwd)
reach(job, 1)
snapshot(job)
old = job.rank(0)
pid = old["pid"]
if not CONTROL:
    resource.prlimit(pid, resource.RLIMIT_SIGPENDING, (0, 0))
libc.ptrace(SEIZE, pid, 0, 1) == 0 or void("ptrace is not allowed")
libc.ptrace(INTERRUPT, pid, 0, 0)
os.waitpid(pid, ALL)
go(1)
while next_stop(pid) or (registers[CALL], registers[RDX]) != (1, 13):
    pass
# Skip the call, and put the thread back on the instruction that makes it.
call, registers[CALL] = registers[CALL], -1
libc.ptrace(SETREGS, pid, 0, ctypes.addressof(registers))
next_stop(pid)
registers[RAX], registers[RIP] = call, registers[RIP] - 2
libc.ptrace(SETREGS, pid, 0, ctypes.addressof(registers))
job.signal(old["node"], signal.SIGSTOP)
os.kill(pid, signal.SIGSTOP)
libc.ptrace(DETACH, pid, 0, 0)
job.nth("restore_finished")
reach(job, 2)
# It wakes before its agent can kill it. Once it has slept a few times, it has made its call or is held back.
before = sleeps(pid)
with suppress(ProcessLookupError):
    os.kill(pid, signal.SIGCONT)
job.until(lambda: sleeps(pid) >= before + 5, 10)
job.signal(old["node"], signal.SIGCONT)
finish(job) == [0] or void(job.said()[-300:])

found = log.read_text()
held("the log is that of a plain run") if found == "step 1\nthe 2nd step\n" else broken(f"exit 0, and the log is {found!r}")
