#!/usr/bin/env python3
"""B3305; P8, Q105, Q110: a rank is saved with its wrapper's children, but for the kinds that process-trees.md lists.

The wrapper shows the model's log with `tail -f`. Nothing fails. The job must be saved, and end with 0.
`--rank-timeout` is 4 s here, so that the stop comes after 40 s and not after ten minutes.

`control`: tail polls, as it does by itself when inotify is missing or the file is on NFS.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from trial import *

program = model()
polls = "---disable-inotify" if IS_CONTROL else ""
wrapper = f"#!/bin/bash\n: > log\n{program} >> log &\ntail {polls} --pid=$! -n +1 -f log > seen\nwait $!\n"
reference, place = twins(lambda it: put(it / "wrapper", wrapper))
wanted = plain(reference, "-n 1 ./wrapper")

job = start(place, "-n 1 ./wrapper", "--rank-timeout 4s")
job.until(lambda: (place / "seen").exists() and (place / "seen").stat().st_size) or void(f"no start: {last_words(job)}")
if not commits(job, 2, 90):
    "inotify" in job.said() or void(f"no commit, for another reason: {last_words(job)}")
    broken(f"{len(job.events('snapshot_committed'))} commits, and exit {job.process.poll()}, where mpirun gives 0: {last_words(job, 1)}")
code, wrong = finish(job), differ(wanted, tree(place))
held("the job was saved, and ended with 0 and the files of mpirun") if (code, wrong) == (0, []) else broken(f"exit {code}, and {wrong} differ")
