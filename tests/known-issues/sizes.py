"""What the cases about large sizes share. They drive the installed command only. CUTLINE names it, and KEEP=1 keeps the scratch directory."""
import atexit
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

CONTROL = "control" in sys.argv[1:]
CUTLINE = os.environ.get("CUTLINE") or shutil.which("cutline")
MPIRUN = ["mpirun.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
SCRATCH = Path(tempfile.mkdtemp(prefix="limits"))
if not os.environ.get("KEEP"):
    atexit.register(shutil.rmtree, SCRATCH, ignore_errors=True)


def end(word, code, why):
    print(f"{word}: {' '.join(why.split())}", flush=True)
    sys.exit(code)


def held(why):
    end("HELD", 0, why)


def broken(why):
    end("BROKEN", 1, why)


def void(why):
    end("VOID", 2, why)


def crashed(*error):
    traceback.print_exception(*error)
    atexit._run_exitfuncs()
    print("VOID: the script failed", flush=True)
    os._exit(2)


sys.excepthook = crashed
signal.signal(signal.SIGTERM, lambda *_: void("terminated"))
if not CUTLINE:
    void("set CUTLINE")


def fresh():
    return Path(tempfile.mkdtemp(dir=SCRATCH))


os.environ["HOME"], os.environ["TMPDIR"] = str(fresh()), str(fresh())
CUES = fresh()
os.environ["CUES"] = str(CUES)

# `await_cue(name)` keeps all ranks exchanging messages until that file exists in $CUES, which is excluded.
PRELUDE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
static int rank, size;
static void begin(void) { MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size); }
static void say(const char *word) { MPI_Barrier(MPI_COMM_WORLD); if (!rank) puts(word), fflush(stdout); }
static void await_cue(const char *name) {
    char path[4200];
    sprintf(path, "%s/%s", getenv("CUES"), name);
    for (int is_there = 0; !is_there; usleep(10000)) is_there = !rank && !access(path, F_OK), MPI_Bcast(&is_there, 1, MPI_INT, 0, MPI_COMM_WORLD);
}
#define MUST(x) do { if (!(x)) fprintf(stderr, "model: `%s` failed: %s\n", #x, strerror(errno)), exit(42); } while (0)
"""


def cue(*names):
    for name in names:
        (CUES / name).touch()


def uncue():
    for path in CUES.iterdir():
        path.unlink()


def build(source, compiler="mpicc.openmpi"):
    program = fresh() / "model"
    program.with_suffix(".c").write_text(PRELUDE + source)
    if subprocess.call([compiler, "-O1", "-w", "-o", program, program.with_suffix(".c")]):
        void("the program does not compile")
    return program


class MemoryLimit:
    """A control group below this process's own, as a batch system makes for a job. `enter` is for `preexec_fn`."""

    def __init__(self, mb):
        rows = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
        old = [path for _, names, path in rows if "memory" in names.split(",")]
        parent = Path("/sys/fs/cgroup/memory" + old[0]) if old else Path("/sys/fs/cgroup" + rows[-1][2]).parent
        try:
            self.folder = Path(tempfile.mkdtemp(prefix="limit", dir=parent))
            atexit.register(self.remove)
            (self.folder / ("memory.limit_in_bytes" if old else "memory.max")).write_text(str(mb << 20))
        except OSError as error:
            void(f"no memory limit can be set: {error}")
        with suppress(OSError):
            (self.folder / ("memory.swappiness" if old else "memory.swap.max")).write_text("0")
        self.events = self.folder / ("memory.oom_control" if old else "memory.events")

    def enter(self):
        (self.folder / "cgroup.procs").write_text(str(os.getpid()))

    def kills(self):
        words = self.events.read_text().split()
        return int(words[words.index("oom_kill") + 1])

    def remove(self):
        for _ in range(100):
            for pid in (self.folder / "cgroup.procs").read_text().split():
                with suppress(OSError):
                    os.kill(int(pid), signal.SIGKILL)
            with suppress(OSError):
                return self.folder.rmdir()
            time.sleep(0.1)


def plain(command, cwd=None, launcher=MPIRUN, **popen):
    """The standard output of the same job under `mpirun`. The script is void if that fails."""
    line = launcher + shlex.split(command)
    done = subprocess.run(line, cwd=cwd or fresh(), capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=150, check=False, **popen)
    return done.stdout if done.returncode == 0 else void(f"the plain run failed: {done.stderr[-300:]}")


class Job:
    """`cutline run OPTIONS COMMAND`, in the background. Pass an earlier job as `again` to run its command again."""

    def __init__(self, options, command, cwd=None, again=None, home=None, **popen):
        self.home, self.cwd = (again.home, again.cwd) if again else (home or fresh(), cwd or fresh())
        self.dir, self.log = self.home / "job", again.log if again else fresh() / "events"
        self.out, self.err = self.log.with_name("stdout"), self.log.with_name("stderr")
        line = [CUTLINE, "run", "--dir", self.dir, "--events", self.log, "--exclude", CUES, "--allow-memory-store"]
        streams = {"stdin": subprocess.DEVNULL, "stdout": self.out.open("ab"), "stderr": self.err.open("ab")}
        self.process = subprocess.Popen(line + shlex.split(f"{options} {command}"), cwd=self.cwd, **{**streams, **popen})
        atexit.register(self.stop)

    def stop(self):
        self.process.kill()
        self.process.wait()
        for node in {e["node"] for e in self.events("node_up")}:
            self.kill(node)

    def ask(self, *words, timeout=100):
        """The exit code, or None if the time runs out."""
        with suppress(subprocess.TimeoutExpired):
            return subprocess.run([CUTLINE, *words, "--dir", self.dir], capture_output=True, timeout=timeout, check=False).returncode

    def events(self, *kinds):
        lines = self.log.read_text().split("\n")[:-1] if self.log.exists() else []
        return [e for e in map(json.loads, lines) if e["event"] in kinds]

    def until(self, found, seconds=60):
        """What `found()` returns once it is true, or when the job ends or the time runs out."""
        deadline = time.time() + seconds
        while not found() and self.process.poll() is None and time.time() < deadline:
            time.sleep(0.05)
        return found()

    def printed(self):
        return self.out.read_text(errors="replace")

    def need(self, word, seconds=60):
        self.until(lambda: word in self.printed(), seconds) or void(f"the model never said `{word}`: {self.last_words()}")

    def said(self):
        return self.err.read_text(errors="replace")

    def last_words(self):
        return ([line for line in self.said().splitlines() if "so far" not in line] or [""])[-1][:300]

    def rank(self, number):
        return [e for e in self.events("rank_started") if e["rank"] == number][-1]

    def kill(self, node):
        """Kills the node's process group, unless its pid has become somebody else's."""
        up = [e for e in self.events("node_up") if e["node"] == node][-1]
        with suppress(OSError):
            if bytes(self.home) in Path(f"/proc/{up['pid']}/cmdline").read_bytes():
                os.killpg(up["pid"], signal.SIGKILL)

    def wait(self, seconds=60):
        with suppress(subprocess.TimeoutExpired):
            return self.process.wait(seconds)
