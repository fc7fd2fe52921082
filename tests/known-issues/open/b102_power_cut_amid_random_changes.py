#!/usr/bin/env python3
"""B102: a job resumes after a power cut on an ext4 without a journal of its own, whatever it has done to its files.

The model makes random changes, and syncs some of its files. With an even $SEED, the cut comes in the middle of that work.

`control`: the file system has a journal.
"""

import os
import random
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, FRAME, Disk, Scene, fresh, shell

seed = int(os.environ.get("SEED", "1"))
disk = Disk()
CONTROL or shell(f"umount {disk.top}; tune2fs -O ^has_journal {disk.image} >/dev/null; mount {disk.image} {disk.top}")
BODY = f'''
import random, hashlib
r = random.Random({seed})
def sync(p):
    try: f = os.open(p, 0); os.fsync(f); os.close(f)
    except OSError: pass
for d in "ab": os.mkdir(d)
name = lambda: r.choice(["", "a/", "b/"]) + r.choice("pqrstu")
log = open("log", "a", buffering=1)
def ops(n):
    for i in range(n):
        k, x, y = r.randrange(8), name(), name()
        try:
            if k == 0: write(x, str(i) * 300)
            if k == 1: write(x, str(i), "a")
            if k == 2: os.rename(x, y)
            if k == 3: os.unlink(x)
            if k == 4: write(x, "zz" + str(i), "r+")
            if k == 5: os.mkdir(x + ".d"); write(x + ".d/f", "f")
            if k == 6: os.unlink(x + ".d/f"); os.rmdir(x + ".d")
            if k == 7: log.write(str(i) + "\\n")
        except OSError as e: log.write(str(e.errno) + "\\n")
        if r.random() < .4: sync(r.choice([x, y, "log", os.path.dirname(x) or "."]))
ops(40); at("saved"); ops(40); at("two"); ops(10)
say(hashlib.md5(repr(sorted((p, read(p)) for p in glob.glob("**", recursive=True) if os.path.isfile(p))).encode()).hexdigest())
'''
plain, helpers = fresh(), FRAME[FRAME.index("def write") : FRAME.index("if world.rank")].format()
subprocess.check_call([sys.executable, "-c", f"import glob, os\nat = print\n{helpers}{BODY}"], cwd=plain, stdout=subprocess.DEVNULL)
scene = Scene(BODY, options=f"--archive {fresh()} --allow-memory-store", cwd=disk.run)
shell(f"sync -f {disk.top}")
scene.save()
if seed % 2:
    scene.step("saved", "two")
else:
    scene.go("saved"), time.sleep(random.uniform(0.05, 0.6))
scene.job.stop(), time.sleep(1)
copy = fresh() / "image"
shell(f"cp {disk.image} {copy}; umount -l {disk.top}; e2fsck -fy {copy} >&2 || true; mount {copy} {disk.top}")
scene.again()
scene.goes_on((plain / "result").read_text().strip())
