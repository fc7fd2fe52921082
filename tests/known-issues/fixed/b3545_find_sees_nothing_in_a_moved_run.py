#!/usr/bin/env python3
"""B3545. A wrapper ends by joining the model's files with `find $PWD`, and by packing its directory with `tar`. The run is suspended and renamed.
`control`: it is resumed where it was."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from copies import *

put("model", GATE + """set -eo pipefail
for i in 1 2 3; do echo $i >history$i.nc; done; gate 1
find $PWD -name 'history*.nc' | sort | xargs -r cat >year.nc
tar -cf $TMPDIR/results.tar --exclude='.cutline*' $PWD 2>/dev/null; mv $TMPDIR/results.tar .
"""), enter(TOP / "w")
line = f"exec cutline run --interval off --exclude {CUES} -n 1 ./model"
job = Run(line); arrive(job, 1); suspend(job); release(1)
CONTROL or (sh("mv ../w ../control"), enter(TOP / "control"))
go(line).code == 0 or void("it has not ended with 0")
packed = subprocess.getoutput("tar -tf results.tar").count("history")
(held if (read("year.nc"), packed) == ("1\n2\n3\n", 3) else broken)(f"exit code 0, year.nc is {read('year.nc')!r}, and results.tar has {packed} of 3 history files")
