# Keeping a test job alive until its faults have struck

A fault test is worthless if the job ends before the fault, and how soon a job ends depends on the machine.

Three ways were considered.

- **Enough work for the fastest machine.** The slowest machine then pays for it twice, in the protected run and in
  the plain one. We use this only for examples that must stay untouched.
- **A fixed sleep in every step.** It gives a lower bound on the length, but that bound is also the least that the
  test can take, so nobody would choose a generous one.
- **A sleep that the test switches off.** `pace()` sleeps 20 ms until a file appears outside the working folder. 3,000
  steps leave a test a minute for its faults, and what remains runs at full speed once it asks for the end. The plain
  run never sleeps. The program's results cannot depend on the file, so the comparison stays exact.

The third is what `tests/programs/cues.h` does. In every case a test that is still waiting for an event when the job
ends fails, so a job that is too short is never a pass.

Fixed-length traffic was tried first and ended before its third loss when the disk was busy, so it now runs until told
to stop, and the plain run does as many steps.

LAMMPS had 20,000 steps for its ten losses. At a load of 145 one commit took over 11 s, and the job ended before the tenth.
No promise was broken: the ranks are meant to run on while a disk is slow, and a commit is owed only every ten minutes. The test had
assumed that a machine's disk and its processors slow down together. Its input now runs the same 20,000 steps and then on until the
test's cue, so all ten losses still strike while it computes, and the plain run does as many steps. Why that commit was so slow is
not known, since its logs were not kept; at loads of about 60, commits in that test take 0.6 to 0.9 s.

`all_clients_of_a_network_file_system_may_overwrite_one_file` had 15 s of sleep in its 40 steps, and MooseFS can stall one commit for
longer. Its job once ended before the second loss. The programs of `files/habit.h` now sleep 8 s after each of their last twelve steps, until
the test asks for the end. The steps, the faults and the assertions are the same.

## MooseFS stood still for 30 s at a time
`a_file_may_be_renamed_by_one_client_of_a_network_file_system_while_another_has_it_open` failed in CI, with no commit in 180 s. Its passing runs had taken 98 to 240 s,
which we had put down to a slow file system. That was wrong. Sampling the threads showed single reads that took 30.0 s, each of a file that another client was writing.

The test's MooseFS has one chunk server, and asked for the default of two copies. Every chunk therefore counted as endangered. For such a chunk, the master of
version 3.0.117 starts its repair when a writer unlocks it, and does not wake the readers that wait; they are answered by its timeout. The rig now asks for one copy.
The faults, limits and workloads of the tests are the same. In five tests sampled at a load of 180, the longest call then took 5 s.

## A test that timed the disk

`names_and_bytes_outlive_power_cuts_of_a_disk_that_is_not_the_journals` failed several times on a loaded machine. Its job was still advancing and committing
when the 180 s for its end ran out. It makes some 35,000 syncs, and had taken from 53 to 254 s in all. The journal had not become dearer: 300 steps cost
9,965 syncs at 2117fc2 and 9,818 at c5f9469.

We first let it run alone (95f3b50). A second reader rejected that, since a fault test without its neighbours is milder. Now each hundred steps has the 180 s,
**so its deadline is looser**, and another test bounds what the deadline had loosely bounded: the syncs that the program waits for, those of saving and restoring,
and those of whole disks. A slowdown that makes no syncs is left to [`calls.c`](../crates/node/files/benches/calls.c), which times creating and deleting but not this workload.

## Finding leftovers

Several test runs can share a machine, so leftover processes are never found by name. At first a process was ours if its
session had been started by the test. Then one of stock Open MPI's daemons vanished in mid-run while other tests were
ending. We could not reproduce it in 80 launches, but with 32,768 process numbers the number of a short command's
session is soon reused, and a test would then kill a stranger. Now the process's executable, or its session together
with its working folder, must be the test's own.

## A cut of three seconds that lasted four

`a_brief_cut_of_each_machine_costs_no_rollback` ran ten `nft` commands, slept for 3 s, and healed one namespace after another. The cut
lasted for the sleep and for most of those commands, each of which takes from 4 to 30 ms on a quiet machine. A node is given up after 4.3 s, and needs up
to half a second of that to be heard again. The rules now carry their own start and end, 3 s apart, and the test checks that they have dropped packets.
The log of the one failure was lost, so this is its likely cause and not a proven one.
