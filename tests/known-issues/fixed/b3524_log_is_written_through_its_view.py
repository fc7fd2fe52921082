#!/usr/bin/env python3
"""B3524. A program opens the job's own log for reading and writing, and so gets its view. It is restored, and then writes there."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))

import lab
import rig

MODEL = lab.python(f"""
import fcntl
print("begun", flush=True)
while "begun" not in open("run.log").read(): time.sleep(.1)
plain, adding, locked = (os.open("run.log", os.O_RDWR | it) for it in (0, os.O_APPEND, 0))
copy = os.dup(plain)
os.read(plain, 9999), gate(1)
print("lost" if os.path.exists("{lab.GATES}/losing") else "redone", flush=True), gate(2)
seen = os.read(plain, 9999)
assert seen == b"redone\\n" and fcntl.fcntl(plain, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDWR, seen
os.write(plain, b"one\\n"), os.write(copy, b"two\\n"), os.write(adding, b"three\\n"), fcntl.lockf(locked, fcntl.LOCK_EX)
assert os.pread(plain, 9999, 0).endswith(b"three\\n")
""")
work, losing = rig.fresh(), lab.GATES / "losing"
log = work / "run.log"
lab.allow(0), losing.touch()
job = rig.Job(f"--local-nodes 1 --spares 1 --interval off --exclude {lab.GATES}", f"-n 1 {MODEL}", work, stdout=log.open("ab"))
job.until((lab.GATES / "at.1").exists), job.ask("snapshot"), lab.allow(2)
job.until(lambda: "lost" in log.read_text()) or rig.void(job.said()[-300:])
losing.unlink(), job.destroy(job.rank(0)["node"])
job.until(lambda: job.events("restore_finished"))
job.until(lambda: "redone" in log.read_text()), lab.allow(9)
code = job.wait(60)
is_right = code == 0 and log.read_text() == "begun\nlost\nredone\none\ntwo\nthree\n"
(rig.held if is_right else rig.broken)(f"exit code {code}, and the log is {log.read_text()!r}; {job.said()[-300:]!r}")
