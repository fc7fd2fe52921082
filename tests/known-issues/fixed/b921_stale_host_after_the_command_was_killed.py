#!/usr/bin/env python3
"""B921; P12: the same command resumes an unfinished job.

By ssh, a job fails with 3 after a commit. `--retry` resumes it while one host is down, and the command is then killed. The next command
finds that host back, believes its stale record, stops the running job, and returns 3. `ssh` is a stand-in that runs its command here.

`control`: no host is down.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

ssh = fresh() / "ssh"
ssh.write_text(f'#!/bin/sh\ncase "$*" in *{NET}.3*) [ ! -e {CUES}/down ] || exit 255;; esac\nfor last; do :; done\nexec setsid sh -c "$last"\n')
ssh.chmod(0o755)
command, cwd, home = model(f'stage(1); if (!access("{CUES}/fail", 0)) exit(3); stage(2);'), fresh(), fresh()
options = f"--ssh {ssh} -H {NET}.1,{NET}.2,{NET}.3 --spares 1 --interval off --exclude {CUES} --shared {cwd}"
(CUES / "fail").touch()
reach(job := Job(options, command, cwd, home), 1)
await_ledger(job)
snapshot(job)
go(1)
job.wait(60) == 3 or void("the job has not failed")
(CUES / "fail").unlink()
CONTROL or (CUES / "down").touch()
reach(job := Job(options + " --retry", command, cwd, home), 2)
snapshot(job)
job.stop()
(CUES / "down").unlink(missing_ok=True)
job = Job(options, command, cwd, home)
job.wait(25)  # The command gives the other hosts 10 s.
[code] = finish(job)

(held if code == 0 else broken if code == 3 else void)(f"exit {code}: {job.said()[-100:]!r}")
