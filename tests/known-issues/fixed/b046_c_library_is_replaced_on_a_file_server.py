#!/usr/bin/env python3
"""B46; P1: a running job stays protected.

The model's C library lies on a file server, and is replaced from another machine. As on NFS, the pages that are in memory stay, and
the others give ESTALE. The model needs none of those, but no snapshot commits any more. The server is a few lines of FUSE.

`control`: nothing is replaced.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

import ctypes, errno, struct, threading
LOOKUP, FORGET, GETATTR, OPEN, READ, STATFS, RELEASE, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 17, 18, 26, 36, 42
KEEP_CACHE, CLONE_NEWNS, MNT_DETACH = 2, 0x20000, 2
libc, share, current = ctypes.CDLL(None), fresh(), 2
maps = [line.split() for line in open("/proc/self/maps") if line.endswith("/libc.so.6\n")]
contents = Path(maps[0][-1]).read_bytes()
# One page leaves the cache. The job never runs that code, so no rank dies for want of it.
symbols = subprocess.check_output(["nm", "-D", maps[0][-1]], text=True).splitlines()
unused = next(int(line.split()[0], 16) for line in symbols if " svcudp_create" in line) & ~4095


def attributes(node):
    mode, size = (0o40755, 0) if node == 1 else (0o100755, len(contents))
    return struct.pack("6Q10I", node, size, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)


def answer(operation, node, body):
    if operation == INIT:
        return struct.pack("4I2H2I36x", 7, 31, 0, 0, 16, 12, 1 << 17, 1)
    if operation == LOOKUP:
        return struct.pack("4Q2I", current, 0, 0, 0, 0, 0) + attributes(current) if body == b"libc.so.6\0" else errno.ENOENT
    if operation == READ:
        _, offset, size = struct.unpack_from("2QI", body)
        return errno.ESTALE if node != current and offset <= unused < offset + size else contents[offset:offset + size]
    known = {GETATTR: bytes(16) + attributes(node), OPEN: struct.pack("Q2I", 0, KEEP_CACHE, 0), STATFS: bytes(80), RELEASE: b""}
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
#include <dlfcn.h>
#include <sys/mman.h>
static void model(void) {
    Dl_info libc;
    dladdr(strtol, &libc), madvise(libc.dli_fbase + UNUSED, 4096, MADV_DONTNEED);
    stage(1);
}""", flags=f"-w -DUNUSED={unused} -Wl,--disable-new-dtags,-rpath,{share}")
job = Job(f"--interval off --exclude {CUES}", f"-n 1 {program}")
reach(job, 1)
str(share) in Path(f"/proc/{job.rank(0)['pid']}/maps").read_text() or void("the rank has another C library")
subprocess.run(["dd", f"if={share}/libc.so.6", "iflag=nocache", "count=0", "status=none"], check=True)
current += not CONTROL
# The next look at the name finds the new file.
subprocess.run(["test", "-e", share / "libc.so.6"], check=True)
asking = subprocess.Popen([CUTLINE, "snapshot", "--dir", job.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
atexit.register(asking.kill)
failures = lambda: [it for it in job.events("snapshot_aborted") if "cannot write the image" in it["reason"]]
job.until(lambda: job.events("snapshot_committed") or len(failures()) > 2) or void(f"no snapshot has ended: {job.said()[-300:]}")

held("a snapshot was committed") if job.events("snapshot_committed") else broken(f"three snapshots were given up: {failures()[-1]['reason']}")
