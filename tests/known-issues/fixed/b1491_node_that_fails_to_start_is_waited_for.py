#!/usr/bin/env python3
"""One of two local nodes meets a single I/O error as it starts. The job must go on or return 69, and does neither.

control: there is no error.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from lab import IS_CONTROL, rig, sh

home, wrapper = rig.fresh(), rig.fresh() / "cutline"
fault = "" if IS_CONTROL else "-einject=chmod:error=EIO"
wrapper.write_text(
    f'#!/bin/sh\nexec strace -Df -o/dev/null -P{home}/job/sockets/n0.node -etrace=chmod {fault} {rig.CUTLINE} "$@"'
)
wrapper.chmod(0o755)
rig.CUTLINE = wrapper
job = rig.Job("--local-nodes 2 --spares 0 --allow-memory-store", "-n 2 true", home=home)
if job.until(lambda: "cannot start n0" in job.said(), 30):
    sh("sh", "-c", f"kill -9 $(sed -n 's/^TracerPid:.\\([1-9]\\)/\\1/p' /proc/{job.process.pid}/status) || true")
elif not IS_CONTROL:
    rig.void("the error has not struck")
code = job.wait(30)
(rig.held if code in (0, 69) else rig.broken)(f"exit code {code}: {job.said().splitlines()[-1:]}")
