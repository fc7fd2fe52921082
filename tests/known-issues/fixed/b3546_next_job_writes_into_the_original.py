#!/usr/bin/env python3
"""B3546. A member's first job has left a pointer file. While its next job runs, the original is given its name back.
`control`: the same is done to the first job, which stops with 65."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from copies import *

put("first", GATE + "top=$PWD; echo $top/log >pointer; echo a >log; gate 1; gate 2; echo b >>$top/log")
put("next", GATE + "gate 3; echo next >>$(cat pointer)"), enter(TOP / "w")
line = f"exec cutline run --interval off --exclude {CUES} -n 1 "
job = Run(line + "./first"); arrive(job, 1); suspend(job); release(1)
sh("cd ..; cp -a w member; mv w w.0; mkdir w.switch"), enter(TOP / "member")
job = Run(line + "./first"); arrive(job, 2)
if not CONTROL:
    release(2), job.wait(200).code and void("the first job has failed")
    job = Run(line + "./next"); arrive(job, 3)
sh("cd ..; test ! -e w; rm w; mv w.0 w"), release(2, 3)
(broken if job.wait(200).code == 0 else held)(f"exit code {job.code}; the member's log is {read('log')!r}, and the original's {read('../w/log')!r}")
