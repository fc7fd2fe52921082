#!/usr/bin/env python3
"""B722; P17: a job that fits into its memory is not killed for a snapshot's sake.

Rank 0 has 130 MB, under a limit of 1000. A child of rank 1 holds the cut back, so rank 0's reserve stands ready. Then it maps 800 MB with
`MAP_POPULATE`, which fits, but not beside the reserve. Only the keeper thread can give that up. It is held here with `ptrace`, for its
wait on the lock that such a call holds.

`control`: no snapshot is being prepared.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

import ctypes
PTRACE_SEIZE, PTRACE_INTERRUPT, WALL = 0x4206, 0x4207, 0x40000000
memberships = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
if "memory" in memberships:
    parent, limit, counts = Path(f"/sys/fs/cgroup/memory{memberships['memory']}"), "memory.limit_in_bytes", "memory.oom_control"
else:
    parent, limit, counts = Path(f"/sys/fs/cgroup{memberships['']}").parent, "memory.max", "memory.events"
group = parent / f"cutline-b722-{os.getpid()}"


def remove_group():
    for _ in range(200):
        with suppress(OSError):
            return group.rmdir()
        time.sleep(0.05)


group.mkdir()
atexit.register(remove_group)
(group / limit).write_text(str(1000 << 20))
with suppress(OSError):
    (group / ("memory.swappiness" if "memory" in memberships else "memory.swap.max")).write_text("0")
program = build(FRAME.replace("else stage(9);", f'else system("touch {CUES}/child; until [ -e {CUES}/go9 ]; do sleep 0.1; done");') + r"""
#include <sys/mman.h>
static void grow(long mb) { mmap(0, mb << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0); }
static void model(void) { stage(1); grow(130); stage(2); grow(800); stage(3); }
""", flags="-w")
job = Job(f"--local-nodes 2 --interval off --exclude {CUES}", f"-n 2 {program}")
reach(job, 1)
job.until((CUES / "child").exists) or void("rank 1 has no child")
rank = Path(f"/proc/{job.rank(0)['pid']}")
resident_mb = lambda: int((rank / "status").read_text().partition("RssAnon:")[2].split()[0]) >> 10
kills = lambda: int((group / counts).read_text().partition("oom_kill ")[2].split()[0])
(group / "cgroup.procs").write_text(rank.name)
go(1)
reach(job, 2)
if not CONTROL:
    asking = subprocess.Popen([CUTLINE, "snapshot", "--dir", job.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(asking.kill)
    job.until(lambda: resident_mb() > 250, 25) or void("the machine has no huge pages for a reserve")
[keeper] = [int(it.name) for it in (rank / "task").iterdir() if "keeper" in (it / "comm").read_text()]
for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
    ctypes.CDLL(None).ptrace(request, keeper, None, None) == 0 or void("the keeper cannot be held")
os.waitpid(keeper, WALL)
go(2)
job.until(lambda: kills() or (CUES / "at3").exists()) or void(f"the rank has not grown: {job.said()[-300:]}")
verdict = kills()
# A thread that is traced does not go until its tracer has seen it die.
with suppress(ProcessLookupError):
    os.kill(int(rank.name), signal.SIGKILL)
os.waitpid(keeper, WALL)
broken("the kernel has killed a rank of 930 MB under a limit of 1000") if verdict else held("the rank has grown")
