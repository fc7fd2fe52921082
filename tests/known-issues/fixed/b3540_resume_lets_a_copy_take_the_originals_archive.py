#!/usr/bin/env python3
"""B3540. A member with an edited namelist is resumed with --resume, and with the spin-up's --archive, which lies outside.
The copy is made as each build's own guide says. `control`: the member has its own copy of the archive."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from copies import *

put("model", GATE + "read x <nml; echo a >>log; gate 1; echo b >>log"), put("nml", "1\n"), enter(TOP / "w")
line = lambda more, archive="archive": f"exec cutline run {more} --interval off --exclude {CUES} --archive {TOP}/{archive} -n 1 ./model"
job = Run(line("")); arrive(job, 1); suspend(job); release(1)
sh("cp -a ../w ../member; cp -a ../archive ../archive2; echo '1 # member' >../member/nml"), enter(TOP / "member")
mine = line("--resume", "archive2" if CONTROL else "archive")
is_new = "disposable" in subprocess.getoutput("cutline plan --help")
is_new and sh("mv ../w ../w.0")
member = go(mine)
is_new and sh("rm -f ../w; mv ../w.0 ../w")
enter(TOP / "w")
original = go(line(""))
if original.code == 0 and read("log") == "a\nb\n" and original.events("restore_finished"):
    held(f"the member gave {member.code}, and the original has resumed")
broken(f"the member gave {member.code}; the original then gives {original.code}, with log {read('log')!r} and {len(list((TOP / 'archive').rglob('*.piece')))} pieces left")
