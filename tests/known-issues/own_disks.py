"""What the scripts here share: a job on one machine, on machines with their own disks, or on MooseFS with a client for each.

It needs root. Importing it starts the script again in namespaces of its own, so that no process or mount outlives it.
The job's ranks are a small MPI program that runs a shell script once for each step, and waits at a gate before each.
"""

import os
import shutil
import subprocess
import sys
import tempfile

if "GROUND" not in os.environ:
    top = tempfile.mkdtemp(prefix="ground")
    os.chmod(top, 0o755)
    inner = ["sh", "-c", 'ip link set lo up; "$@"; exit $?', "sh", sys.executable, "-B", *sys.argv]
    try:
        code = subprocess.call(["unshare", "-mnpf", "--kill-child", "--mount-proc", *inner], env=dict(os.environ, GROUND=top))
    finally:
        for name in os.listdir("/tmp"):
            if name.startswith("cutline-") and os.path.islink(f"/tmp/{name}") and os.readlink(f"/tmp/{name}").startswith(top):
                os.unlink(f"/tmp/{name}")
        os.rmdir(top)
    sys.exit(code)

import ctypes
import fcntl
import json
import shlex
import signal
import stat
import struct
import time
import traceback
import zlib
from contextlib import suppress
from pathlib import Path

CUTLINE = os.environ.get("CUTLINE") or shutil.which("cutline")
CONTROL = "control" in sys.argv[1:]
TOP = Path(os.environ["GROUND"])
WORK, GATES, SERVER = TOP / "site/work", TOP / "gates", "10.0.0.2"
MPIRUN = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]


def end(word, code, why):
    print(f"{word}: {str(why).replace(str(TOP), '')}", flush=True)
    os._exit(code)


def held(why):
    end("HELD", 0, why)


def broken(why):
    end("BROKEN", 1, why)


def void(why):
    end("VOID", 2, why)


sys.excepthook = lambda *error: (traceback.print_exception(*error), void("the script itself failed"))
CUTLINE or void("set CUTLINE")


def sh(line, cwd=None):
    return subprocess.run(line, shell=True, check=True, capture_output=True, text=True, cwd=cwd).stdout


sh(f"mount -t tmpfs none /dev/shm; mkfs.ext4 -q -m0 -E lazy_journal_init /dev/shm/top 3G; mount -o loop,discard,noinit_itable /dev/shm/top {TOP}")
sh(f"mkdir -p {WORK} {GATES} {TOP}/home {TOP}/tmp; mount -t tmpfs none {GATES}")
os.environ.update(HOME=f"{TOP}/home", TMPDIR=f"{TOP}/tmp", LC_ALL="C", CUTLINE=CUTLINE, CUTLINE_ALLOW_MEMORY_STORE="1", GATES=str(GATES))


def soon(found, seconds=60):
    deadline = time.time() + seconds
    while not (value := found()) and time.time() < deadline:
        time.sleep(0.02)
    return value


def build(source, flags="", compiler="mpicc.openmpi", suffix=".c"):
    program = Path(tempfile.mkdtemp(dir=TOP)) / "model"
    program.parent.chmod(0o755), program.with_suffix(suffix).write_text(source)
    done = subprocess.run(f"{compiler} -w -O1 -o {program} {program}{suffix} {flags}", shell=True, cwd=program.parent, check=False)
    return void("the program does not compile") if done.returncode else program


GATE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static void meet(void) {
    MPI_Request request; int done;
    MPI_Ibarrier(MPI_COMM_WORLD, &request);
    while (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done) usleep(1000);
}
static void gate(int step) {
    char at[300], limit[20];
    meet();
    sprintf(at, GATES "/at.%d", step);
    while (limit[readlink(GATES "/limit", limit, 19)] = 0, atoi(limit) <= step) close(creat(at, 0666)), usleep(10000);
}
""".replace("GATES", f'"{GATES}"')


def script(text):
    path = Path(tempfile.mkdtemp(dir=TOP)) / "script"
    path.parent.chmod(0o755), path.write_text("#!/bin/bash\n" + text), path.chmod(0o755)
    return path


def stepping(text, steps, ranks=2):
    """The command of a job whose ranks run this bash text once for each step, with $step and $rank set."""
    program = build(GATE + r"""
int main(int count, char **words) {
    int rank; char line[999];
    MPI_Init(&count, &words), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; gate(step), step < atoi(words[2]); step++)
        sprintf(line, "step=%d rank=%d exec %s", step, rank, words[1]), system(line);
    MPI_Finalize();
}""")
    return f"-n {ranks} {program} {script(text)} {steps}"


def in_c(body, steps):
    """The command of a job whose two ranks run this C text once for each step, with `step`, `rank`, `held` and `append`."""
    return "-n 2 " + str(build(GATE + r"""
static void append(const char *name, int n) { FILE *file = fopen(name, "a"); fprintf(file, "%d\n", n), fclose(file); }
int main(int count, char **words) {
    int rank, held;
    MPI_Init(&count, &words), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; gate(step), step < STEPS; step++) { BODY }
    MPI_Finalize();
}""".replace("STEPS", str(steps)).replace("BODY", body)))


def allow(step):
    """The ranks run until they come to the gate before this step."""
    (GATES / "new").symlink_to(str(step)), (GATES / "new").rename(GATES / "limit")


def tree(top):
    found, first = {}, {}
    for folder, folders, files in os.walk(top):
        folders.sort()
        for path in (Path(folder, it) for it in sorted(folders + files)):
            s, name = path.lstat(), str(path.relative_to(top))
            if stat.S_ISREG(s.st_mode):
                found[name] = oct(s.st_mode), s.st_size, zlib.crc32(path.read_bytes()), first.setdefault(s.st_ino, name)
            else:
                found[name] = oct(s.st_mode), path.is_symlink() and os.readlink(path)
    return found


def differences(want, got):
    def word(it):
        return "is missing" if it not in got else "is left over" if it not in want else f"is {got[it]} and not {want[it]}"

    return [f"{it!a} {word(it)}" for it in sorted({*want, *got}) if want.get(it) != got.get(it)]


def processes():
    return [int(it) for it in os.listdir("/proc") if it.isdigit() and int(it) not in (1, os.getpid())]


def daemon(line):
    return subprocess.Popen(line.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def plain(command, prepare="", beside=(), output="/dev/null"):
    """Runs the job under mpirun, at the same path, and returns the folder with its files."""
    want = Path(tempfile.mkdtemp(dir=TOP))
    (want / "work").mkdir(), allow(10**9), sh(f"mount --bind {want} {WORK.parent}"), sh(prepare, WORK)
    streams = {"stdin": subprocess.DEVNULL, "stdout": (WORK / output).open("w"), "stderr": subprocess.PIPE}
    scripts = [subprocess.Popen(f"exec {it}", shell=True, cwd=WORK) for it in beside]
    done = subprocess.run(MPIRUN + shlex.split(command), cwd=WORK, text=True, check=False, **streams)
    [(it.terminate(), it.wait()) for it in scripts], sh(f"umount -l {WORK.parent}")
    return void(f"the plain run failed: {done.stderr[-600:]}") if done.returncode else want


class Machine:
    """A mount namespace with a `cutline run` in it. `disk` is a folder, or with `has_power` an ext4 of its own."""

    def __init__(self, job, number):
        self.job, self.number, self.name = job, number, f"127.0.1.{number + 1}:22000"
        self.disk, self.image, self.client = TOP / f"m{number}", f"/dev/shm/disk{number}", None
        self.disk.mkdir()
        if job.has_power:
            sh(f"mkfs.ext4 -q -m0 -E lazy_journal_init {self.image} {job.has_power}"), self.mount()
        self.site, self.dir, self.log, self.err = self.disk / "site", self.disk / "job", TOP / f"events{number}", TOP / f"said{number}"
        (self.site / "work").mkdir(parents=True), (self.disk / "tmp").mkdir()
        if job.layout != "moose":
            sh(f"mount --bind {self.site} {WORK.parent}"), sh(job.prepare, WORK), sh(f"sync -f {WORK}; umount {WORK.parent}")
        if job.user:
            sh(f"touch {self.log}; chown -hR {job.user}:{job.user} {self.disk} {self.log} {TOP}/home")

    def mount(self):
        sh(f"mount -o loop,discard,noinit_itable {self.image} {self.disk}")

    def start(self, more=""):
        job = self.job
        if job.layout == "moose" and not self.client:
            self.client = job.mount_client(self.site)

        def enter():
            ctypes.CDLL(None).unshare(0x20000 | 0x04000000)
            os.system(f"mount --bind {self.site} {WORK.parent}; hostname m{self.number}"), os.chdir(WORK)
            for other in {*job.machines, *job.gone} - {self}:
                [ctypes.CDLL(None).umount2(bytes(it), 2) for it in (other.site, other.disk)]
            if job.user:
                os.setgroups([]), os.setgid(job.user), os.setuid(job.user)

        where = {"local": f"--local-nodes {job.nodes} --spares {job.spares} --ports 26000-26999"}.get(job.layout) or (
            f"--nodes {job.nodes} --spares {job.spares} --join 127.0.1.1:22000,127.0.1.2:22000,127.0.1.3:22000 --listen {self.name} "
            f"--key {TOP}/key --etcd http://127.0.0.1:2379" + f" --shared {WORK.parent}" * (job.layout == "moose" and job.is_declared)
        )
        line = f"{CUTLINE} run --dir {self.dir} --events {self.log} --exclude {GATES} {where} {job.options} {more} {job.command}"
        self.process = subprocess.Popen(
            shlex.split(line), stdin=subprocess.DEVNULL, stdout=(self.site / "work" / job.output).open("ab"), stderr=self.err.open("ab"),
            preexec_fn=enter, start_new_session=True, env=dict(os.environ, TMPDIR=f"{self.disk}/tmp", PWD=str(WORK)),  # noqa: PLW1509
        )
        self.space = os.readlink(f"/proc/{self.process.pid}/ns/mnt")

    def tell(self, number):
        """Signals the machine's processes, and returns how many there were."""
        count = 0
        for pid in processes():
            with suppress(OSError):
                if os.readlink(f"/proc/{pid}/ns/mnt") == self.space:
                    os.kill(pid, number)
                    count += 1
        self.client and self.client.send_signal(number)
        return count

    def freeze(self):
        self.tell(signal.SIGSTOP), self.tell(signal.SIGSTOP)

    def stop(self, power=None):
        """`power` is 2 to lose all that the disk has not been sent, and 1 to let ext4 write its own journal first."""
        self.freeze()
        if power and self.job.has_power:
            folder = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(folder, 0x8004587D, struct.pack("I", power)), os.close(folder)
        while self.tell(signal.SIGKILL):
            self.process.poll(), time.sleep(0.02)
        self.process.wait(), setattr(self, "space", None)
        if self.client:
            self.client.wait(), sh(f"umount -l {self.site}"), setattr(self, "client", None)
        if power and self.job.has_power:
            sh(f"umount {self.disk}")
            soon(lambda: not sh(f"losetup -j {self.image}"), 20) or void("a disk stays in use")
            self.mount()


class Job:
    """`layout` is local, own or moose. `prepare` is a shell line that makes the inputs."""

    output, is_declared = TOP / "output", True

    def __init__(self, layout, command, options="--interval off", prepare="", nodes=2, spares=None, has_power=None, user=0):
        self.layout, self.command, self.options, self.prepare, self.nodes, self.user = layout, command, options, prepare, nodes, user
        self.spares, self.has_power = spares or (8 if layout == "local" else 1), has_power
        if layout != "local":
            sh(f"{CUTLINE} key {TOP}/key; chown {user} {TOP}/key"), daemon("etcd --data-dir /dev/shm/etcd")
        if layout == "moose":
            self.start_server(), sh(f"mount --bind {self.view} {WORK.parent}; mkdir {WORK}"), sh(prepare, WORK)
            sh(f"chown -hR {user}:{user} {WORK.parent}; umount {WORK.parent}")
        self.machines = [Machine(self, it) for it in range(1 if layout == "local" else nodes + self.spares)]
        self.gone = []

    def start_server(self):
        served, self.view = TOP / "served", TOP / "view"
        served.mkdir(), self.view.mkdir(), sh(f"mount -t tmpfs -o size=3G none {served}; ip address add {SERVER}/24 dev lo")
        (served / "settings").write_text(
            f"WORKING_USER=root\nWORKING_GROUP=root\nMASTER_HOST={SERVER}\nDATA_PATH={served}\nNICE_LEVEL=0\n"
            f"EXPORTS_FILENAME={served}/exports\nHDD_CONF_FILENAME={served}/disks\n"
        )
        sh("printf 'MFSM NEW' >metadata.mfs; echo '* / rw,admin,maproot=0:0' >exports; mkdir c; echo $PWD/c >disks", served)
        daemon(f"mfsmaster -f -c {served}/settings")
        soon(lambda: ":9421 " in sh("ss -ltn")) or void("MooseFS does not start")
        daemon(f"mfschunkserver -f -c {served}/settings"), self.mount_client(self.view)
        sh(f"mfssettrashtime 0 {self.view}; echo 1 >{self.view}/ready; sync {self.view}/ready; rm {self.view}/ready")

    def mount_client(self, place):
        client = daemon(f"""mfsmount -f -H {SERVER} -o mfsnice=0,nonempty{os.environ.get("MFS_OPTIONS", "")} {place}""")
        return client if soon((place / ".masterinfo").exists, 20) else void("MooseFS cannot be mounted")

    def start(self, gate=0, more=""):
        gate is None or allow(gate)
        [it.start(more) for it in self.machines]
        return self

    def events(self, *kinds):
        lines = [line for it in self.machines + self.gone if it.log.exists() for line in it.log.read_text().split("\n")[:-1]]
        return sorted((it for it in map(json.loads, lines) if not kinds or it["event"] in kinds), key=lambda it: it["time"])

    def said(self):
        lines = [line for it in self.gone + self.machines for line in it.err.read_text(errors="replace").splitlines()]
        return [it.replace(str(TOP), "") for it in dict.fromkeys(lines)]

    def codes(self):
        return [it.process.poll() for it in self.machines]

    def until(self, found, seconds=60):
        """What `found` returns once it is true. None if the job ends, or the time runs out."""
        soon(lambda: found() or None not in self.codes(), seconds)
        return found() or None

    def reach(self, step, seconds=90):
        (GATES / f"at.{step}").unlink(missing_ok=True), allow(step)
        return self.until((GATES / f"at.{step}").exists, seconds)

    def ask(self, verb, seconds=60):
        machine = self.host(0)
        with suppress(subprocess.TimeoutExpired):
            line = [CUTLINE, *verb.split(), "--dir", machine.dir]
            return subprocess.run(line, capture_output=True, text=True, timeout=seconds, cwd="/", user=self.user, check=False)

    def commit(self, seconds=60):
        answer = self.ask("snapshot", seconds)
        return answer and answer.returncode == 0

    def rank(self, rank):
        return [it for it in self.events("rank_started") if it["rank"] == rank][-1]

    def host(self, rank):
        return next((it for it in self.machines if it.name == self.rank(rank)["node"]), self.machines[0])

    def strike(self, fault, rank=0):
        """rank, node (dies with its disk), reboot (of one machine), thaw, suspend, kill (of everything), power or aged."""
        host = self.host(rank)
        if fault == "rank":
            with suppress(ProcessLookupError):
                os.kill(self.rank(rank)["pid"], signal.SIGKILL)
        elif fault == "node" and self.layout == "local":
            up = [it for it in self.events("node_up") if it["node"] == self.rank(rank)["node"]][-1]
            with suppress(ProcessLookupError):
                os.killpg(up["pid"], signal.SIGKILL)
            shutil.rmtree(up["store"], ignore_errors=True)
        elif fault == "node":
            host.stop(), self.machines.remove(host), self.gone.append(host)
            self.machines.append(Machine(self, len(self.machines + self.gone))), self.machines[-1].start()
        elif fault in ("reboot", "thaw"):
            restores = len(self.events("restore_finished"))
            host.stop(2) if fault == "reboot" else host.freeze()
            self.until(lambda: len(self.events("restore_finished")) > restores, 20)
            host.start() if fault == "reboot" else (time.sleep(0.5), host.tell(signal.SIGCONT))
        elif fault == "suspend":
            self.ask("suspend")
            set(self.wait()) == {75} and self.start(None)
        else:
            [it.freeze() for it in self.machines]
            [it.stop({"power": 2, "aged": 1}.get(fault)) for it in self.machines]
            self.start(None)

    def lose(self, fault, rank=0, seconds=170):
        """Also waits for the restore."""
        restores = len(self.events("restore_finished"))
        self.strike(fault, rank)
        return self.until(lambda: len(self.events("restore_finished")) > restores, seconds)

    def wait(self, seconds=90):
        soon(lambda: None not in self.codes(), seconds)
        return self.codes()

    def finish(self, seconds=90):
        """Lets the job end, and returns its exit code, or None if it does not end."""
        allow(10**9), self.until(lambda: any(it is not None for it in self.codes()), seconds), self.wait(10)
        return max((it for it in self.codes() if it is not None), default=None, key=lambda it: (it != 69, it))

    def judge(self, want):
        """Lets the job end, and holds rank 0's files against those of the plain run."""
        code = self.finish()
        code is None and void(f"the job does not end: {self.said()[-1:]}")
        code == 0 or broken(f"exit code {code}: {max(self.said(), key=lambda it: ('--' in it and 'warning' not in it, len(it)))[:420]}")
        wrong = [it for it in differences(tree(want), tree(self.site())) if "left-behind" not in it]
        broken("exit code 0, but " + "; ".join(wrong[:3])) if wrong else held("the files are those of the plain run")

    def site(self, rank=0):
        """The folder above the working directory, as that rank has it."""
        return self.view if self.layout == "moose" else self.host(rank).site
