"""For cases that are compared with a plain run: a small model, and a run that is compared with the same under mpirun."""
import os
import shlex
import subprocess
import sys

from rig import CUTLINE, MPIRUN, Job, broken, build, fresh, held, void  # noqa: F401

IS_CONTROL = "control" in sys.argv[1:]
os.environ["HOME"] = str(fresh())
os.environ["CUTLINE"] = CUTLINE
GATE = fresh() / "hurry"
STEPS = 600
# It makes 600 steps, slowly until the file GATE exists, so that a busy machine has time for the faults.
SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
int rank;
%(top)s
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    %(before)s;
    for (int step = 0, done; step < 600; step++) {
        MPI_Request request;
        MPI_Ibarrier(MPI_COMM_WORLD, &request);
        while (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done) usleep(2000);
        %(step)s;
        if (access("%(gate)s", F_OK)) usleep(250000);
    }
    %(after)s;
    return MPI_Finalize();
}"""


def model(top="", before="", step=r'printf("step %d\n", step), fflush(stdout)', after="", flags=""):
    return build(SOURCE % {"top": top, "before": before, "step": step, "after": after, "gate": GATE}, flags=f"-w {flags}")


def put(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    path.chmod(0o755)
    return path


def tree(top):
    """The user's files, without cutline's."""
    paths = (it for it in top.rglob("*") if not any(part.startswith(".cutline") for part in it.relative_to(top).parts))
    return {str(it.relative_to(top)): it.read_bytes() for it in paths if it.is_file()}


def differ(left, right):
    return sorted(name for name in {*left, *right} if left.get(name) != right.get(name))


def plain(directory, command, beside=None):
    """The files that mpirun leaves."""
    GATE.touch()
    environment = {**os.environ, "PWD": str(directory)}
    script = beside and subprocess.Popen(["sh", "-c", f"exec {beside}"], cwd=directory, env=environment)
    done = subprocess.run(MPIRUN + shlex.split(command), cwd=directory, env=environment, capture_output=True, stdin=subprocess.DEVNULL, timeout=120, check=False)
    if script:
        script.terminate(), script.wait(60)
    if done.returncode:
        void(f"the plain run failed with {done.returncode}: {done.stderr.decode(errors='replace')[-400:]}")
    GATE.unlink()
    return tree(directory)


def start(directory, command, options="", home=None):
    options = f"--local-nodes 2 --spares 1 --interval 2s --shared . --exclude {GATE.parent} {options}"
    return Job(options, command, cwd=directory, home=home, env={**os.environ, "PWD": str(directory)})


def commits(job, count=1, seconds=60):
    """Whether that many further snapshots commit."""
    wanted = len(job.events("snapshot_committed")) + count
    return job.until(lambda: len(job.events("snapshot_committed")) >= wanted, seconds)


def lose(job):
    """Destroys the node of rank 0. True once the restored job has committed."""
    restores = len(job.events("restore_finished"))
    job.destroy(job.rank(0)["node"])
    return job.until(lambda: len(job.events("restore_finished")) > restores, 60) and commits(job)


def suspend(job):
    job.ask("suspend")
    return job.wait(90) == 75


def last_words(job, count=2):
    return " | ".join(line[:260] for line in job.said().splitlines()[-count:])


def twins(prepare):
    """Two directories called `spinup`, for mpirun and for cutline."""
    both = fresh() / "spinup", fresh() / "spinup"
    for directory in both:
        directory.mkdir(), prepare(directory)
    return both


def suspended(directory, command, options="", **where):
    """A job that has made some steps, and has been suspended."""
    job = start(directory, command, options, **where)
    commits(job, 2) and suspend(job) or void(f"the job was not suspended: {last_words(job)}")
    return job


def movable(directory):
    """The place for a job's state, such that a copy of its directory takes it along."""
    (directory / ".cutline-state").mkdir(exist_ok=True)
    return directory / ".cutline-state"


def copy(directory, name="member1"):
    subprocess.check_call(["cp", "-a", directory, directory.with_name(name)])
    return directory.with_name(name)


def finish(job, seconds=60):
    GATE.touch()
    return job.wait(seconds)
