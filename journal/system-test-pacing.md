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

Leftover processes are found by session and by executable, both inside the test's own folder, and never by name:
several test runs can share a machine.
