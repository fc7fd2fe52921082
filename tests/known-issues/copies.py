"""For cases that move or copy a suspended run."""
import os

os.environ.setdefault("SECONDS_MAX", "220")
from ground import *


def go(line): return Run(line).wait(300)
def sh(line): subprocess.run(["bash", "-ec", line], check=True)
def enter(path): os.chdir(path), os.environ.update(PWD=str(path))
def arrive(job, name):
    until(lambda: (CUES / f"at.{name}").exists() or job.process.poll() is not None, 200)
    (CUES / f"at.{name}").exists() or void(f"not at {name}: {job.wait(1).err}")
    (CUES / f"at.{name}").unlink()
def suspend(job):
    job.process.send_signal(signal.SIGUSR1)
    job.wait(200).code == 75 or void("no suspension")
