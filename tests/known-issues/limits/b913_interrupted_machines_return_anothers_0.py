#!/usr/bin/env python3
"""B913; P19, Q23: each job's code is returned once, and after 0 the same command runs the job again.

With a site's etcd and an archive, a job is suspended on two machines, resumed there, and interrupted with Ctrl-C. Two others finish it with 0.
The next segment is given to the first two. Both return 0, and run nothing.

`control`: they are not resumed and interrupted.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, cwd, homes = model('append("log", 1); stage(1);'), fresh(), {n: fresh() for n in (1, 2, 3, 4)}
url, peer = f"http://{NET}.9:{PORT}", f"http://{NET}.10:{PORT}"
line = f"etcd --listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer}"
atexit.register(subprocess.Popen(line.split(), cwd=fresh(), stderr=subprocess.DEVNULL).kill)
options = f"--nodes 2 --shared {cwd} --archive {fresh()} --etcd {url}"
allocation = lambda *numbers: [machine(n, options, command, cwd, homes[n], seeds=numbers) for n in numbers]
first = allocation(1, 2)
reach(first[0], 1)
first[0].ask("suspend")
[it.wait(60) for it in first] == [75, 75] or void(f"the job was not suspended: {first[0].said()[-300:]}")
if not CONTROL:
    again = allocation(1, 2)
    reach(again[0], 1)
    [it.process.send_signal(signal.SIGINT) for it in again]
    [it.wait(60) for it in again] == [130, 130] or void("the job was not interrupted")
finish(*allocation(3, 4)) == [0, 0] or void("the job was not resumed")
codes, runs = finish(*allocation(1, 2)), len((cwd / "log").read_text().split())

(held if runs == 2 else broken if 0 in codes else void)(f"exit codes {codes}, and {runs} of two segments have run: {first[0].said()[-200:]!r}")
