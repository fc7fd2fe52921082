#!/usr/bin/env python3
"""B2020 (Q65, P14): job.sbatch requeues until done, even if the first node dies.

Under a real Slurm, the first node is shut down in the middle of a step, as `reboot` does: slurmd is stopped, then all the node's
processes get SIGTERM, and after 10 s SIGKILL. It comes back after Slurm has marked it DOWN. The job must complete, with AFTER.
`control` shuts the last node down instead.
"""

import atexit
import os
import shlex
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[:0] = [str(Path(__file__).resolve().parent.parent)]
from rig import CUTLINE, SCRATCH, broken, build, fresh, held, void

# Halfway, all ranks wait until the file that the argument names exists.
STEPS = r"""
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1; step <= 100; step++) {
        if (rank == 0) {
            FILE *history = fopen("history", "a");
            fprintf(history, "%d\n", step), fclose(history);
            printf("step %d\n", step), fflush(stdout);
        }
        while (step == 50 && access(argv[1], F_OK)) usleep(10000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
"""
SCRIPT = Path(__file__).resolve().parents[3] / "examples/slurm/job.sbatch"
NODES = [f"127.0.1.{n}" for n in range(1, 5)]
PATH = f"{Path(CUTLINE).absolute().parent}:/usr/bin:/bin:/usr/sbin"
UNSHARE = ["unshare", "--net", "--ipc", "--pid", "--mount-proc", "--kill-child"]
DEADLINE = time.monotonic() + 180

if "inside" not in sys.argv:
    shutil.which("slurmctld", path=PATH) or void("this needs Slurm")
    subprocess.call([*UNSHARE, "true"]) == 0 or void("this needs root, for namespaces")
    # The shell is process 1: it reaps orphans, and its end takes every process along.
    # Slurm resolves no address while 127.0.0.1 is the only one.
    init = 'ip link set lo up && ip address add 127.0.0.2/8 dev lo && mount -t tmpfs shm /dev/shm || exit 3; "$@"; exit $?'
    atexit._run_exitfuncs()
    os.execvp("unshare", [*UNSHARE, "sh", "-c", init, "sh", sys.executable, *sys.argv, "inside"])

top, work, cues = fresh(), fresh(), fresh()
env = {"PATH": PATH, "SLURM_CONF": f"{top}/slurm.conf", "HOME": str(fresh()), "TMPDIR": str(fresh()), "RES_OPTIONS": "attempts:0"}


def wait_for(found):
    while not (value := found()) and time.monotonic() < DEADLINE:
        time.sleep(0.1)
    return value


def daemon(line):
    with (top / "daemons.log").open("ab") as log:
        return subprocess.Popen(line.split(), cwd=top, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def run(line):
    limit = max(1, DEADLINE + 5 - time.monotonic())
    return subprocess.run(shlex.split(line), cwd=work, env=env, capture_output=True, text=True, timeout=limit, check=False).stdout.strip()


def read(name):
    return (top / name).read_text(errors="replace") if (top / name).exists() else ""


def show(job):
    return dict(word.split("=", 1) for word in run(f"scontrol show job {job}").split() if "=" in word)


def processes(*variables):
    """Descriptors of this Slurm's processes that have these variables, and of their slurmstepd."""
    wanted, pids, found = {word.encode() for word in (f"SLURM_CONF={top}/slurm.conf", *variables)}, set(), []
    for entry in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if wanted <= set((entry / "environ").read_bytes().split(b"\0")):
                pids.add(int(entry.name))
                parent = int((entry / "stat").read_text().rsplit(")", 1)[1].split()[1])
                if Path(f"/proc/{parent}/comm").read_text() == "slurmstepd\n":
                    pids.add(parent)
    for pid in sorted(pids):
        with suppress(ProcessLookupError):
            found.append(os.pidfd_open(pid))
    return found


def send(victims, number):
    for victim in victims:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(victim, number)


@atexit.register
def stop():
    """Nothing may write to the scratch directory while it is removed, and a killed job leaves links to it in /tmp."""
    for _ in range(3):
        send(processes(), signal.SIGKILL)
    for link in Path("/tmp").glob("cutline-*-tmp*"):
        with suppress(OSError):
            if SCRATCH in link.readlink().parents:
                link.unlink()


(top / "state").mkdir()
(top / "slurm.conf").write_text("\n".join([
    "ClusterName=test\nSlurmctldHost=localhost(127.0.0.1)\nSlurmUser=root\nSlurmdUser=root\nSlurmdTimeout=15",
    f"AuthInfo=socket={top}/munge.socket,cred_expire=5\nStateSaveLocation={top}/state\nSlurmctldPidFile={top}/slurmctld.pid",
    f"SlurmdPidFile={top}/%n.pid\nSlurmdSpoolDir={top}/%n\nProctrackType=proctrack/linuxproc\nTaskPlugin=task/none",
    "MpiDefault=none\nMailProg=/bin/true\nSlurmdParameters=config_overrides\nReturnToService=2",
    "SchedulerParameters=sched_interval=1,batch_sched_delay=0",
    *(f"NodeName={name} NodeHostname=localhost NodeAddr={name} Port={port} CPUs=1" for port, name in enumerate(NODES, 6818)),
    "PartitionName=all Nodes=ALL Default=YES\n"]))
run(f"mungekey --create --keyfile {top}/munge.key")
daemon(f"munged --foreground --force --socket={top}/munge.socket --key-file=munge.key --pid-file=munge.pid --seed-file=munge.seed")
wait_for((top / "munge.socket").exists) or void("munged did not start")
daemon("slurmctld -D")
slurmd = {name: daemon(f"slurmd -D -N {name}") for name in NODES}
wait_for(lambda: run("sinfo --noheader --states=idle --format=%D") == "4") or void(f"Slurm did not start: {read('daemons.log')[-400:]}")

job = run(f"env AFTER='touch after' sbatch --parsable --output={top}/stdout --error={top}/stderr --nodes=4 {SCRIPT} "
          f"--events {top}/events --exclude {cues} --spares 1 --interval 1s -n 3 {build(STEPS)} {cues}/go") or void("sbatch failed")
wait_for(lambda: "step 50" in read("stdout") and '"snapshot_archived"' in read("events")) or void(f"no commit: {read('stderr')[-400:]}")
node = NODES[-1] if "control" in sys.argv else show(job)["BatchHost"]
slurmd[node].terminate(), slurmd[node].wait(10)
victims = processes(f"SLURMD_NODENAME={node}") or void("the node runs nothing")
send(victims, signal.SIGTERM)
time.sleep(10)
send(victims + processes(f"SLURMD_NODENAME={node}"), signal.SIGKILL)
(cues / "go").touch()
wait_for(lambda: "DOWN" in run(f"scontrol show node {node}")) or void("Slurm did not notice")
daemon(f"slurmd -D -N {node}")
wait_for(lambda: not run("squeue --noheader"))
end, after = show(job), (work / "after").exists()
(held if end["JobState"] == "COMPLETED" and after else broken)(
    f"the job is {end['JobState']} with {end['ExitCode']} after {end['Restarts']} requeues, and AFTER has {'run' if after else 'not run'}")
