"""numpy with its own threads, a thread of Python's, and modules that are first imported late."""

import hashlib
import os
import threading
import time

import numpy


def pace():
    cues = os.environ.get("TEST_CUES")
    if cues and not os.path.exists(os.path.join(cues, "hurry")):
        time.sleep(0.02)


def wait_in_short_spells():
    while not over.wait(0.05):
        pass


over = threading.Event()
threading.Thread(target=wait_in_short_spells).start()
random = numpy.random.default_rng(1)
state = random.random((64, 64))
for step in range(3000):
    state = numpy.tanh(state @ random.random((64, 64)) / 32) + abs(numpy.fft.fft(state)) / 99
    if step % 100 == 0:
        print(step, hashlib.sha256(state.tobytes()).hexdigest())
    pace()
over.set()

import decimal

print(decimal.Decimal(state[0, 0]).sqrt())
