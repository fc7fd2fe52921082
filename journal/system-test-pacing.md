# Keeping a test job alive until its faults have struck

A fault test is worthless if the job ends before the fault, and how soon a job ends depends on the machine.

Three ways were considered.

- **Enough work for the fastest machine.** The slowest machine then pays for it twice, in the protected run and in
  the plain one. We use this only for programs that must stay untouched: LAMMPS and the examples.
- **A fixed sleep in every step.** It gives a lower bound on the length, but that bound is also the least that the
  test can take, so nobody would choose a generous one.
- **A sleep that the test switches off.** `pace()` sleeps 20 ms until a file appears outside the working folder. 3,000
  steps leave a test a minute for its faults, and what remains runs at full speed once it asks for the end. The plain
  run never sleeps. The program's results cannot depend on the file, so the comparison stays exact.

The third is what `tests/programs/cues.h` does. In every case a test that is still waiting for an event when the job
ends fails, so a job that is too short is never a pass.

Fixed-length traffic was tried first and ended before its third loss when the disk was busy, so it now runs until told
to stop, and the plain run does as many steps.

## Finding leftovers

Several test runs can share a machine, so leftover processes are never found by name. At first a process was ours if its
session had been started by the test. Then one of stock Open MPI's daemons vanished in mid-run while other tests were
ending. We could not reproduce it in 80 launches, but with 32,768 process numbers the number of a short command's
session is soon reused, and a test would then kill a stranger. Now the process's executable, or its session together
with its working folder, must be the test's own.
