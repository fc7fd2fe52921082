#!/usr/bin/env python3
"""B1030: a model that is alone, and punches a hole into its mapped file, goes on through a loss."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import matching
from scene import Scene

scene = Scene("""
    write("state", "1" * 4096); view = mmap.mmap(os.open("state", os.O_RDWR), 4096)
    at("saved"); say(view[0]); view.madvise(mmap.MADV_REMOVE); at("punched"); say(view[0])
""")
scene.save()
scene.step("saved", "punched")
# A node that takes the hole for an edit gets the time to record that.
scene.job.until(lambda: matching(scene.cwd, ".cutline-*/epoch.*/*/*.broken.*"), 10)
scene.lose()
scene.goes_on("49 0")
