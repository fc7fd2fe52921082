#!/usr/bin/env python3
"""P20: no other user can abuse the job.

In a working directory that a group can write to, the job's user also has a private directory. A colleague can rename that,
but cannot remove what is in it. They give it the name of the job's journal, and the job removes it when it ends. With
`control` they leave it alone.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

if os.geteuid():
    void("it needs root, to act as two users")
CONTROL = sys.argv[1:] == ["control"]
OWNER, OTHER, GROUP = 61001, 61002, 61000  # Two users who share one group. They need no accounts.
os.umask(0o022)


def directory(uid=OWNER, mode=0o755, path=None):
    path = path or fresh()
    path.mkdir(exist_ok=True)
    os.chown(path, uid, GROUP)
    path.chmod(mode)
    return path


HOME, CUES, TEMPORARY = directory(mode=0o700), directory(mode=0o777), directory(0, 0o1777)
atexit.register(lambda: [it.unlink() for it in Path("/tmp").glob("cutline-*-tmp*") if SCRATCH.resolve() in it.resolve().parents])


def user(uid, **variables):
    """The arguments with which `subprocess` starts a process as that user."""
    env = {"PATH": os.environ["PATH"], "HOME": HOME, "CUES": CUES, "TMPDIR": TEMPORARY, **variables}
    return dict(user=uid, group=GROUP, extra_groups=[], env={name: str(value) for name, value in env.items()})


def shell(uid, script, cwd="/"):
    return subprocess.run(["sh", "-ec", script], cwd=cwd, capture_output=True, text=True, timeout=100, **user(uid))


def model(body):
    """A program of one rank. It tells how far it is with `say`, and waits for a cue with `await`."""
    return build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static char *in(const char *top, const char *name) { static char path[999]; sprintf(path, "%s/%s", getenv(top), name); return path; }
static void say(const char *name) { close(creat(in("CUES", name), 0644)); }
static void await(const char *name) { while (access(in("CUES", name), F_OK)) usleep(10000); }
int main(void) { MPI_Init(0, 0); """ + body + " return MPI_Finalize(); }")


def hear(job, name):
    job.until((CUES / name).exists) or void(f"the program did not get to `{name}`: {job.said()[-400:]}")


def cue(name):
    (CUES / name).touch()


def snapshot(job):
    shell(OWNER, f"{CUTLINE} snapshot --dir {job.dir}").returncode and void(f"no snapshot: {job.said()[-400:]}")


work = directory(mode=0o2775)
shell(OWNER, "mkdir -m 700 thesis; echo precious > thesis/chapter", work)
program = model('close(creat("out", 0644)); say("ready"); await("end");')
job = Job(f"--interval off --exclude {CUES} --archive {HOME}/archive", f"-n 1 {program}", cwd=work, home=directory(), **user(OWNER))
hear(job, "ready")
journals = [it for it in work.glob(".cutline-*") if it.is_dir()] or void("the job has no journal in its working directory")
if not CONTROL:
    shell(OTHER, f"mv {journals[0]} moved; mv thesis {journals[0]}", work).returncode and void("cannot rename")
cue("end")
code = job.wait(40)
held(f"exit {code}; the file is still there") if list(work.rglob("chapter")) else broken(f"exit {code}; the private directory is gone")
