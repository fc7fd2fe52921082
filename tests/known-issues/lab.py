"""For the cases with power cuts: their own namespaces, disks that can lose power, and a job that waits at numbered gates.

It needs root. Importing it starts the script again in new namespaces, so that nothing outlives it.
"""

import os
import sys

if "LAB_INSIDE" not in os.environ:
    os.environ["LAB_INSIDE"] = "1"
    os.execvp(
        "unshare",
        [
            "unshare",
            "-mnpf",
            "--kill-child",
            "--mount-proc",
            "sh",
            "-c",
            'ip link set lo up; "$@"; exit $?',
            "sh",
            sys.executable,
            "-B",
            *sys.argv,
        ],
    )
import atexit
import fcntl
import shlex
import signal
import stat
import struct
import subprocess
import time
import zlib
from contextlib import suppress

sh = lambda *words: subprocess.run(list(map(str, words)), check=True, capture_output=True)
# Open MPI names its files there by process id. The scratch directory goes there too, and so ends with the namespace.
sh("mount", "-t", "tmpfs", "-o", "size=1500M", "none", "/dev/shm"), sh("mount", "--bind", "/dev/shm", "/mnt")
os.environ["TMPDIR"] = "/mnt"
# The disks that are made there are in memory, which the command would refuse.
os.environ["CUTLINE_ALLOW_MEMORY_STORE"] = "1"
import rig

IS_CONTROL = "control" in sys.argv[1:]
GATES = rig.fresh()
GATES.chmod(0o777)
PRELUDE = f"""import os, subprocess, time
def gate(n):
    while int(os.readlink("{GATES}/limit")) <= n:
        open(f"{GATES}/at.{{n}}", "w").close(), time.sleep(0.005)
def sh(line): subprocess.run(line, shell=True, check=True)
def put(name, text, mode="w"):
    with open(name, mode) as f: f.write(text)
def get(name):
    with open(name) as f: return f.read()
"""


def python(text):
    """The command line of a rank that runs `text`."""
    (path := rig.fresh() / "model.py").write_text(PRELUDE + text)
    return f"/usr/bin/python3 -B {path}"


def allow(gate):
    """The ranks run until they come to this gate."""
    (GATES / "new").symlink_to(str(gate)), (GATES / "new").rename(GATES / "limit")


def everybody(number):
    """Signals the job's processes, which are all the others in this namespace."""
    pids = [int(it) for it in os.listdir("/proc") if it.isdigit() and int(it) not in (1, os.getpid())]
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)
    return pids


class Lab:
    """Runs `command` under mpirun in `want`, and starts it under cutline in `work`. `prepare(near, far)` fills each, and its twin on a second disk."""

    def __init__(self, command, prepare, options="--interval off", own=False, uid=0, env=None):
        if env is None:
            env = {}
        self.disks = [rig.SCRATCH / name for name in ("near", "far", "state")]
        for disk in self.disks:
            (
                disk.mkdir(),
                sh("mkfs.ext4", "-q", "-m0", "-E", "lazy_journal_init", f"{disk}.img", "900M"),
                self.mount(disk),
            )
            atexit.register(subprocess.call, ["umount", "-l", disk])
        near, far, state = self.disks
        self.want, self.work, self.home, temporary = near / "want", near / "work", state / "home", state / "tmp"
        for name in ("want", "work"):
            (near / name).mkdir(), (far / name).mkdir(), prepare(near / name, far / name)
        self.home.mkdir(), temporary.mkdir(), [(self.home / it).touch() for it in ("stdout", "stderr")]
        sh("chown", "-hR", f"{uid}:{uid}", *self.disks)
        self.popen = {
            "env": dict(os.environ, TMPDIR=str(temporary), HOME=str(temporary), LC_ALL="C"),
            "user": uid,
            "group": uid,
            "extra_groups": [],
        }
        allow(10**9)
        plain = subprocess.run(
            rig.MPIRUN + shlex.split(command),
            check=False,
            cwd=self.want,
            capture_output=True,
            stdin=subprocess.DEVNULL,
            timeout=60,
            **self.popen,
        )
        plain.returncode and rig.void(f"the plain run failed: {plain.stderr[:900]}")
        [sh("sync", "-f", disk) for disk in self.disks], allow(0), self.popen["env"].update(env)
        self.command, self.options = (
            command,
            f"--local-nodes 2 --spares 2 --ports 26000-26999 --exclude {GATES} {options}"
            + f" --local {self.work} --local {far}/work" * own,
        )
        self.start()

    def mount(self, disk):
        sh("mount", "-o", "loop,discard,noinit_itable", f"{disk}.img", disk)

    def start(self):
        self.job = rig.Job(self.options, self.command, self.work, self.home, **self.popen)

    def reach(self, gate):
        """False if the job ends first."""
        (GATES / f"at.{gate}").unlink(missing_ok=True), allow(gate)
        return bool(self.job.until((GATES / f"at.{gate}").exists))

    def commit(self, seconds=25):
        with suppress(subprocess.TimeoutExpired):
            return (
                subprocess.run(
                    [rig.CUTLINE, "snapshot", "--dir", self.job.dir],
                    check=False,
                    capture_output=True,
                    timeout=seconds,
                    cwd="/",
                    **self.popen,
                ).returncode
                == 0
            )

    def strike(self, fault, rank=0):
        """`rank`, `node`, `suspend`, `kill` (of everything), `power`, or `aged` (a power cut after ext4 has written its own journal, as it does every 5 s)."""
        job = self.job
        if fault == "rank":
            with suppress(ProcessLookupError):
                os.kill(job.rank(rank)["pid"], signal.SIGKILL)
        elif fault == "node":
            job.destroy(job.rank(rank)["node"])
        elif fault == "suspend":
            job.process.send_signal(signal.SIGUSR1)
            job.wait() == 75 and self.start()
        else:
            everybody(signal.SIGSTOP), everybody(signal.SIGSTOP)
            logs, disks = {it: it.read_bytes() for it in (job.log, job.err)}, self.disks * (fault != "kill")
            for disk in disks:
                folder = os.open(disk, os.O_RDONLY)
                (
                    fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 1 if fault == "aged" else 2)),
                    os.close(folder),
                )  # EXT4_IOC_SHUTDOWN
            while everybody(signal.SIGKILL):
                job.process.poll(), time.sleep(0.02)
            for disk in disks:
                sh("umount", disk)
                while sh("losetup", "-j", f"{disk}.img").stdout:
                    time.sleep(0.02)
                self.mount(disk)
            for path, text in logs.items():
                path.write_bytes(text[: text.rfind(b"\n") + 1]), os.chown(path, self.popen["user"], -1)
            self.start()

    def lose(self, fault, rank=0):
        """Also waits for the restore. False if the job ends first."""
        restores = len(self.job.events("restore_finished"))
        self.strike(fault, rank)
        return bool(self.job.until(lambda: len(self.job.events("restore_finished")) > restores))

    def fill(self):
        """Fills the disk of the working directory, and returns the file that does so."""
        with open(self.disks[0] / "filler", "wb") as filler:
            for piece in (1 << 26, 1 << 20, 4096):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, piece)
        return self.disks[0] / "filler"

    def tree(self, name, has_times):
        found, first = {}, {}
        for disk in self.disks[:2]:
            for path in sorted((disk / name).rglob("*")):
                s, key = path.lstat(), f"{disk.name}/{path.relative_to(disk / name)}"
                if stat.S_ISREG(s.st_mode):
                    attributes = sorted((it, os.getxattr(path, it)) for it in os.listxattr(path))
                    found[key] = (
                        oct(s.st_mode),
                        s.st_size,
                        s.st_size < 1e9 and zlib.crc32(path.read_bytes()),
                        s.st_nlink,
                        first.setdefault((s.st_dev, s.st_ino), key),
                        has_times and s.st_mtime < 1.1e9 and s.st_mtime,
                        attributes,
                    )
                elif path.name != "far":
                    found[key] = oct(s.st_mode), path.is_symlink() and os.readlink(path)
        return found

    def judge(self, has_times=True, seconds=60):
        """Lets the job end, and holds its files against the plain run's. Files named trace* are compared line by line."""
        allow(10**9)
        code = self.job.wait(seconds)
        said = [
            it.replace(str(rig.SCRATCH), "")[:600]
            for it in self.job.said().splitlines()
            if "will be made again after this failure" not in it and "has copies of" not in it
        ]
        [print("  ", it) for it in list(dict.fromkeys(it for it in said if "warning" in it and "/work" in it))[:5]]
        if code != 0:
            rig.broken(f"exit code {code}: " + "\n   ".join(said[-2:]))
        for path in self.want.glob("trace*"):
            pairs = zip(*((it / path.name).read_text().splitlines() for it in (self.want, self.work)))
            [
                print(f"   mpirun:  {want[:300]}\n   cutline: {got[:300]}")
                for want, got in [it for it in pairs if it[0] != it[1]][:2]
            ]
        want, got = self.tree("want", has_times), self.tree("work", has_times)
        wrong = [
            f"{name!a}: {want.get(name)} became {got.get(name)}"
            for name in sorted({*want, *got})
            if want.get(name) != got.get(name)
        ]
        rig.broken("exit code 0, but " + "\n   ".join(wrong[:4])) if wrong else rig.held(
            "the files are those of the plain run"
        )
