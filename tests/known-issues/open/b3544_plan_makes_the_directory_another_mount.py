#!/usr/bin/env python3
"""B3544. A wrapper hard-links its input from the same disk into the working directory. `control`: it copies it."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from copies import *

program = model(); put(TOP / "forcing", "1\n"), enter(TOP / "w")
put("wrapper", f"#!/bin/sh -e\n{'cp' if CONTROL else 'ln'} {TOP}/forcing nml.$OMPI_COMM_WORLD_RANK.$$\nexec {program} 100000\n")
plan = Run("cutline plan --trial 3s -n 2 ./wrapper").wait(500)
held("plan has answered") if plan.code == 0 else broken(f"exit code {plan.code}: {plan.err[-400:]}")
