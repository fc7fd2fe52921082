"""mpi4py with numpy, as it comes: MPI_THREAD_MULTIPLE, pickled objects, arrays, a window and a file."""

import os
import time

import numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
left, right = (world.rank - 1) % world.size, (world.rank + 1) % world.size
random = numpy.random.default_rng(world.rank)
state = random.standard_normal((40, 40))
mean = numpy.empty_like(state)
exposed = numpy.zeros(40)
window = MPI.Win.Create(exposed, comm=world)


def is_paced():
    """As in cues.h."""
    cues = os.environ.get("TEST_CUES")
    return cues and not os.path.exists(f"{cues}/hurry")


for step in range(1000):
    world.Allreduce(state, mean)
    state = numpy.tanh(state @ mean / 100) + random.standard_normal(state.shape) / 10

    request = world.issend({"step": step, "row": state[step % 40].copy()}, dest=right)
    if step % world.size == world.rank and is_paced():
        time.sleep(0.06)
    letter = world.recv(source=left)
    request.wait()
    assert letter["step"] == step

    window.Fence()
    window.Put(letter["row"], right)
    window.Fence()
    state[0] += exposed

    if step % 50 == 0:
        sums = world.gather(state.sum().hex())
        if world.rank == 0:
            print(step, *sums, flush=True)
            numpy.save(f"mean.{step}.npy", mean)

while is_paced():
    time.sleep(0.06)
window.Free()
