#!/usr/bin/env python3
"""B3370. The changelog says that `doctor` fails a --dir that `run` refuses. For a --dir in memory it only warns, and returns 0, while `run` gives 2.

`control` uses a directory with mode 1777, which both refuse.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from ground import *

ask(f"mkdir -m 1777 {TOP}/open")
place = f"{TOP}/open" if CONTROL else "/dev/shm/job"
doctor, run = ask(f"cutline doctor --dir {place}"), ask(f"cutline run --dir {place} -n 1 true")
(broken if (doctor.code == 0) != (run.code == 0) else held)(f"doctor returns {doctor.code}, and run {run.code}")
