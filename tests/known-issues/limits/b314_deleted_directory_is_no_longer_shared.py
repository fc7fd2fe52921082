#!/usr/bin/env python3
"""B314; P1: two ranks hold one deleted directory open. After a restore, one changes its mode, and the other looks."""
import os, signal, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

cues, script = fresh(), fresh() / "model.py"
script.write_text(f"""import os, time
def wait(name):
    while not os.path.exists("{cues}/" + name): time.sleep(0.02)
def tell(name): open("{cues}/" + name, "w").close()
if os.environ["PMI_RANK"] == "0":
    os.mkdir("old", 0o755); held = os.open("old", os.O_RDONLY); tell("made")
    wait("opened"); os.rmdir("old"); tell("deleted")
    wait("go"); os.fchmod(held, 0o500); tell("changed")
else:
    wait("made"); held = os.open("old", os.O_RDONLY); tell("opened")
    wait("changed"); print("%o" % os.fstat(held).st_mode)
""")
job = Job(f"--interval off --exclude {cues}", f"-n 2 /usr/bin/python3 {script}")
if not job.until((cues / "deleted").exists) or job.ask("snapshot").returncode != 0:
    void(f"no snapshot: {job.said()[-200:]}")
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.nth("restore_finished")
(cues / "go").touch()
if job.wait(60) != 0:
    void(job.said()[-200:])
mode = job.out.read_text().strip()
(held if mode == "40500" else broken)(f"exit 0, and rank 1 saw the mode {mode}")
