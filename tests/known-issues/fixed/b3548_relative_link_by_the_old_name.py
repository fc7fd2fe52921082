#!/usr/bin/env python3
"""B3548. B3300 with Python's relpath for `ln -sr`. The copy ends with 0, and its `latest` leads nowhere, or to the original once that has its name back.
`control`: the run is resumed where it was."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from copies import *

put("model", GATE + """echo a >history; gate 1; echo b >>history
python3 -c "import os; os.symlink(os.path.relpath('$PWD/history'), 'latest')"
"""), enter(TOP / "w")
line = f"exec cutline run --interval off --exclude {CUES} -n 1 ./model"
job = Run(line); arrive(job, 1); suspend(job); release(1)
CONTROL or (sh("cd ..; cp -a w member; mv w w.0"), enter(TOP / "member"))
go(line).code and void("it has failed")
first = read("latest"); CONTROL or sh("cd ..; rm -f w; mv w.0 w")
(held if first == "a\nb\n" else broken)(f"exit code 0; latest -> {os.readlink('latest')} reads {first!r}, and with the original back {read('latest')!r}")
