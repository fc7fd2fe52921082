#!/usr/bin/env python3
"""B1743; P8: a healthy job commits.

The model holds files and directories on a server, open, mapped and as its working directory. Another machine replaces or removes them, so
the server says ESTALE, as NFS does. The job must commit, and after each of two losses see what it saw before. The server is a few lines of FUSE.

`outage`: nothing is removed, but for a while the server says ESTALE of everything. No snapshot may make that last.
`writing`: the file that is still served is open for writing. No copy can stand for it, so the snapshot must be given up.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import ctypes
import errno
import struct
import threading

from stages import *

LOOKUP, FORGET, GETATTR, OPEN, READ, STATFS, RELEASE, INIT, OPENDIR, RELEASEDIR, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 17, 18, 26, 27, 29, 36, 42
KEEP_CACHE, CLONE_NEWNS, MNT_DETACH = 2, 0x20000, 2
libc, share, is_outage, is_writing = ctypes.CDLL(None), fresh(), "outage" in sys.argv[1:], "writing" in sys.argv[1:]
# Like an NFS 4 server, this one goes on serving the reads of `kept`.
names, stale, KEPT = {b"restart\0": 2, b"table\0": 3, b"kept\0": 4, b"scratch\0": 5}, set(), 4


def attributes(node):
    mode, size = (0o40755, 0) if node in (1, 5) else (0o100644, 8192)
    return struct.pack("6Q10I", node, size, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)


def answer(operation, node, body):
    if operation == INIT:
        return struct.pack("4I2H2I36x", 7, 31, 0, 0, 16, 12, 1 << 17, 1)
    if node in stale and operation in (LOOKUP, GETATTR, OPEN, READ, STATFS, OPENDIR):
        has_handle = operation == READ or operation == GETATTR and body[0] & 1
        if is_outage or node != KEPT or not has_handle:
            return errno.ESTALE
    if operation == LOOKUP:
        return struct.pack("4Q2I", names[body], 0, 0, 0, 0, 0) + attributes(names[body]) if body in names else errno.ENOENT
    if operation == READ:
        _, offset, size = struct.unpack_from("2QI", body)
        return bytes((node + it) % 251 for it in range(8192))[offset:offset + size]
    opened = struct.pack("Q2I", 0, KEEP_CACHE, 0)
    known = {GETATTR: bytes(16) + attributes(node), OPEN: opened, OPENDIR: opened, STATFS: bytes(80), RELEASE: b"", RELEASEDIR: b""}
    return known.get(operation, errno.ENOSYS)


def serve():
    with suppress(OSError):
        while request := os.read(device, 1 << 20):
            _, operation, number, node = struct.unpack_from("2I2Q", request)
            if operation not in (FORGET, BATCH_FORGET, INTERRUPT):
                reply = answer(operation, node, request[40:])
                error, reply = (reply, b"") if isinstance(reply, int) else (0, reply)
                with suppress(FileNotFoundError):
                    os.write(device, struct.pack("IiQ", 16 + len(reply), -error, number) + reply)


libc.unshare(CLONE_NEWNS) == 0 and subprocess.call(["mount", "--make-rprivate", "/"]) == 0 or void("this needs root, for a mount namespace")
device = os.open("/dev/fuse", os.O_RDWR)
libc.mount(b"server", bytes(share), b"fuse", 0, f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()) and void("cannot mount FUSE")
atexit.register(libc.umount2, bytes(share), MNT_DETACH)
threading.Thread(target=serve, daemon=True).start()

program = build(FRAME + r"""
#include <errno.h>
#include <sys/mman.h>
#include <sys/stat.h>
#define CHECK(claim) if (!(claim)) printf("not so: %s (%m)\n", #claim)
#define IS_STALE(call) (call < 0 && errno == ESTALE)
static void model(void) {
    int restart = open(SHARE "/restart", O_RDONLY), twin = dup(restart), kept = open(SHARE "/kept", ACCESS);
    int table = open(SHARE "/table", O_RDONLY), scratch = open(SHARE "/scratch", O_RDONLY);
    volatile char *shared = mmap(0, 8192, PROT_READ, MAP_SHARED, table, 0), *own = mmap(0, 8192, PROT_READ, MAP_PRIVATE, table, 0);
    char byte;
    struct stat status;
    close(table), lseek(restart, 7, SEEK_SET), lseek(kept, 9, SEEK_SET);
    CHECK(shared[1] == 4 && own[2] == 5 && !chdir(SHARE "/scratch"));
    stage(1);
    CHECK(shared[1] == 4 && own[2] == 5);
    CHECK(read(kept, &byte, 1) == 1 && byte == 13);
    CHECK(lseek(twin, 1, SEEK_CUR) == 8 && lseek(restart, 0, SEEK_CUR) == 8);
    if (IS_OUTAGE) {
        CHECK(read(restart, &byte, 1) == 1 && byte == 10 && !fstat(scratch, &status));
    } else {
        CHECK(IS_STALE(read(restart, &byte, 1)) && IS_STALE(fstat(twin, &status)) && IS_STALE(lseek(restart, 0, SEEK_END)));
        CHECK(IS_STALE(openat(scratch, "file", O_RDONLY)) && creat("file", 0644) < 0);
    }
    CHECK(!close(restart) && !close(twin) && !close(kept) && !close(scratch) && !chdir("/"));
    puts("done");
}""", flags=f"""-w '-DSHARE="{share}"' -DIS_OUTAGE={int(is_outage)} -DACCESS={"O_RDWR" if is_writing else "O_RDONLY"}""")
job = Job(f"--interval off --exclude {CUES}", f"-n 1 {program}")
reach(job, 1)


def try_snapshot():
    ended = lambda: job.events("snapshot_committed", "snapshot_aborted")
    count = len(ended())
    asking = subprocess.Popen([CUTLINE, "snapshot", "--dir", job.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    atexit.register(asking.kill)
    return (job.until(lambda: ended()[count:]) or broken(f"no snapshot has ended: {job.said()[-300:]}"))[0]


def lose_rank():
    count = len(job.events("restore_finished"))
    os.kill(job.rank(0)["pid"], signal.SIGKILL)
    job.until(lambda: job.events("restore_finished")[count:]) or broken(f"no restore: {job.said()[-300:]}")
    reach(job, 1)


if is_writing:
    names, stale = {}, {2, 3, 4, 5}
    reason = try_snapshot().get("reason", "it has committed")
    (held if "/kept open or mapped for writing" in reason else broken)(reason)
elif is_outage:
    snapshot(job)
    stale = {1, 2, 3, 4, 5}
    try_snapshot()
    stale = set()
    lose_rank()
else:
    names, stale = {b"restart\0": 6}, {2, 3, 4, 5}
    for _ in range(2):
        "reason" in (outcome := try_snapshot()) and broken(f"the snapshot was given up: {outcome['reason']}")
        lose_rank()
codes, output = finish(job), job.out.read_text()
(held if (codes, output) == ([0], "done\n") else broken)(f"exit {codes} with {output!r}")
