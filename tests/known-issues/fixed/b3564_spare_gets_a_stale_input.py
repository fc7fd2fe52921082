#!/usr/bin/env python3
"""B3564; P19, P20: on own disks, an input that is updated on all nodes while some deferred command runs.

The command touches no file. A later update reaches all nodes too, and then rank 0's machine dies. The ranks read the input only at their end.
`control`: the first update comes after the command has ended.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from own_disks import *

model = stepping("""[ $rank = 0 ] || exit
[ $step = 0 ] && $CUTLINE after-commit -- sh -c 'touch $GATES/mailing; until [ -e $GATES/mailed ]; do sleep .1; done'
[ $step = 1 ] && cat forcing >result""", 2)
job = Job("own", model, "--interval 9m --failure-timeout 15s", "echo v1 >forcing").start()
deliver = lambda text: [sh(f"echo {text} >new; mv new forcing", it.site / "work") for it in job.machines]
job.reach(1) and job.commit() or void("no commit")
job.until((GATES / "mailing").exists) or void("no command")
CONTROL or deliver("v2")
(GATES / "mailed").touch(), time.sleep(6)
CONTROL and deliver("v2")
job.commit() or void("no second commit")
deliver("v3")
job.strike("node"), sh("echo v3 >new; mv new forcing", job.machines[-1].site / "work")
job.until(lambda: job.events("restore_finished"), 60)
code = job.finish()
code in (2, 65) and held(f"a loud stop: {job.said()[-1:]}")
got = [(job.site() / "work" / it).read_text().strip() for it in ("forcing", "result")]
(held if code == 0 and got == ["v3", "v3"] else broken)(f"exit {code}; every node had v3; forcing and result are {got}; {[it[:200] for it in job.said() if 'forcing' in it]}")
