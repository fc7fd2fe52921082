#!/usr/bin/env python3
"""B1746: redone work's n-th look finds what the lost work's did, also where a client caches attributes (FUSE here).

The model asks twice for a size. In between, a script changes the file behind the client's back. Then a node is lost.

`control`: no node is lost.
"""
import atexit
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, fresh, own_mounts, shell

own_mounts()
server, client = fresh(), fresh()
shell(f"printf x >{server}/grows; bindfs -o attr_timeout=600,entry_timeout=600 {server} {client}")
atexit.register(shell, f"umount -l {client}")
size = f'os.path.getsize("{client}/grows")'
scene = Scene(f'at("saved"); {size}; at("looked"); say({size}); at("lost")', options=f"--shared {client}", cwd=client)
scene.save(), scene.step("saved", "looked")
shell(f"printf x >>{server}/grows")
scene.step("looked", "lost")
first = scene.result()
CONTROL or scene.lose()
scene.goes_on(first)
