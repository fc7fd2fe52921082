#!/usr/bin/env python3
"""B2002: a use of memory that is left out ends the job, and gives no wrong answer.

The model writes its array with fwrite before it calls cutline_keep. The kernel reads the pages, so the call fails with
EFAULT and nothing crashes. `control` keeps the array first.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, Job, Plain, broken, build, held

MODEL = r"""
#include <cutline.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
int main(int argc, char **argv) {
    size_t bytes = 1 << 20;
    char *work = memset(malloc(bytes), 1, bytes);
    cutline_leave_out(work, bytes);
    if (argc > 1) cutline_keep(work, bytes);
    FILE *file = fopen("field", "w");
    fwrite(work, 1, bytes, file), fclose(file);
    cutline_keep(work, bytes);
}
"""

command = f"-n 1 {build(MODEL, flags=f'-I{Path(CUTLINE).parents[1]}/include')} {'control' * ('control' in sys.argv)}"
plain = (Plain(command).cwd / "field").read_bytes()
job = Job("--interval off", command)
if code := job.wait(60):
    held(f"stopped with {code}")
ours = (job.cwd / "field").read_bytes()
(held if (code, ours) == (0, plain) else broken)(f"exit code {code} and {len(ours)} bytes, where mpirun writes {len(plain)}")
