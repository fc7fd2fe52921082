# Who takes the cut inside a rank

## The problem
A rank may compute for minutes without calling MPI, and must still cut, send its markers and record what arrives.
It may also have exited while the others run on.

## Options
Weighed on paper, with the earlier prototypes' findings; only the second was built.

1. **Do it all in a signal handler.** The prototypes did, and had to signal a sleeping rank again and again to
   make it record. Every line of the channel code would have to be safe at any instruction of itself.
2. **A thread of our own.** It parks the program's threads by signal, but never inside our code: a thread behind
   a `Shield` parks when it lowers it. So the keeper finds all our locks free, and is ordinary code.

The second costs a thread for each rank, which wakes about twice a second while nothing is going on.

## A rank that has exited
The obvious rule, "an exited rank is saved as its final counters", needs special cases for messages on their way
to it, for links to it after a restore, and for its last output. Instead `_exit(0)` is detoured and the process
stays, with its threads parked and its files closed. It is saved and restored like any other, and since its memory
no longer changes, its chunks are neither written nor sent again. The cost is that its memory is not given back
until the job ends.

## What went wrong at first
- The first run hung before `main`: mapping a descriptor that was passed by value dropped it while the registry
  of our descriptors was locked.
- The first snapshots were all refused for "a pipe to another process". The shell that started the job had leaked
  a descriptor, and the ranks inherited it. `mpirun` closes those, and now so does the agent.
