#!/usr/bin/env python3
"""An open input that is still growing must not cost the run: docs/replaced-inputs.md says that "appending to it does not stop a restore".

This is the scenario that a test had until commit eb85babf. The model has an input of 64 MiB open, to which a download keeps appending.
A snapshot commits, and a node is lost.

`control`: the download ends before the loss, as it now does in the test.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import threading

from scene import CONTROL, Scene

scene = Scene('fd = os.open("input", 0); at("saved"); say(len(os.read(fd, 9)))', "truncate -s 64M input")
done = threading.Event()


def download():
    with open(scene.cwd / "input", "ab", 0) as file:
        while not done.wait(0.0002):
            file.write(b"more")


threading.Thread(target=download, daemon=True).start()
scene.save()
CONTROL and done.set()
time.sleep(0.2)
scene.lose()
scene.goes_on("9")
