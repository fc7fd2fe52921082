#!/usr/bin/env python3
"""B138, which docs/limits.md calls a limit: a script's second answer to a repeated request passes for the answer to the next.

The model asks twice by the file `request`. A script answers, in order, each new request that it sees, and leaves it in place. A node is lost
while the script works on the first answer. Every plain run gives "1 2".

`appended`: the answers are appended to a file that the model keeps open.
`busy`: each answer is a file that the model removes, and the model makes output while it waits.
`slow`: likewise with a model that only waits, and the script takes until after the next commit.
`control`: no node is lost.
"""

import sys
import time
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, form

FORM = form("appended", "busy", "slow")
scene = Scene(
    f"""
    fd, looks = os.open("answers", 0), 0
    def ask(number):
        global looks
        write("draft", number + "\\n"), os.rename("draft", "request")
        if {FORM == "appended"}:
            while not (answer := os.read(fd, 2)): time.sleep(0.05)
            return answer.decode()
        while not exists("answer"):
            time.sleep(0.05)
            if {FORM == "busy"}: write(f"out.{{(looks := looks + 1)}}", "1")
        return (read("answer"), os.unlink("answer"))[0]
    at("saved"); say(ask("1"))
    at("one"); say(ask("2")); at("two")
""",
    "touch answers",
)
request, last = scene.cwd / "request", None


def new_request(seconds):
    def is_new():
        with suppress(FileNotFoundError):
            return (stamp := request.stat().st_mtime_ns) != last and (stamp, request.read_text().strip())

    global last
    last, number = scene.job.until(is_new, seconds) or (last, None)
    return number


def answer(number):
    number and scene.script(
        f"echo {number} >>answers" if FORM == "appended" else f"echo {number} >reply; mv reply answer"
    )


def work():
    """The script takes a while, and at least until a busy model has made ten files that it has never made before."""
    global most
    time.sleep(1)
    most = max(most, made()) + 10
    FORM == "busy" and scene.job.until(lambda: made() > most, 30)


made = lambda: len(list(scene.cwd.glob("out.*")))
scene.save()
scene.go("saved")
seen, most = [new_request(30)], made() + 10
if not CONTROL and scene.lose():
    scene.go("saved")
    seen.append(new_request(10))
work()
FORM == "slow" and scene.try_snapshot()
answer(seen.pop(0))
scene.go("one")
seen.append(new_request(10))
work()
answer(next(filter(None, seen), None))
scene.right_or_stopped("1 2")
