#!/usr/bin/env python3
"""B1731: a script that waits for `cutline confirm` never stops the run (P20).

The model writes request.N, and polls an open file for the answer, opening its log at each poll. The script appends each answer only after
`confirm --now`. A node is lost after the first answer. No request is repeated. `name`: each answer is a file `answer`, which the model removes.

`control`: no node is lost.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE
from scene import CONTROL, Scene

BY_NAME = "name" in sys.argv[1:]
look, take = ('exists("answer")', 'a = read("answer"); os.remove("answer")') if BY_NAME else ("(a := file.readline())", "pass")
scene = Scene(
    f"""
    file = open("answers"); at("saved")
    for n in 1, 2, 3:
        write(f"request.{{n}}", str(n))
        while not {look}: write("log", "waiting ", "a"); time.sleep(0.05)
        {take}; say(a); at(f"got{{n}}")""",
    "touch answers",
)
scene.save(), scene.go("saved")
for n in 1, 2, 3:
    if not scene.job.until((scene.cwd / f"request.{n}").exists):
        break
    answer = f"echo {n} >next; mv next answer" if BY_NAME else f"echo {n} >>answers"
    scene.script(f"{CUTLINE} confirm --now --dir {scene.job.dir} -- test -e request.{n}; sleep 0.3; {answer}")
    scene.comes_to(f"got{n}")
    CONTROL or n > 1 or scene.lose()
    scene.go(f"got{n}")
scene.goes_on("1 2 3")
