# Journal

One page for each decision: the problem, what was tried, the numbers, and the wrong guesses. A page tells how things stood
when it was written, at the commits that it names, and a design that lost can be checked out from there.
[docs/](../docs/architecture.md) says how things are now.

## Agreeing

| | |
|---|---|
| [control-plane](control-plane.md) | Bulletins and statuses, instead of commands and replies |
| [embedded-ledger](embedded-ledger.md) | A compare-and-swap that a frozen process cannot block |
| [tending-etcd](tending-etcd.md) | Keeping an etcd alive with nobody attending |
| [being-away](being-away.md) | How a machine learns what it has missed |
| [restoring-sooner](restoring-sooner.md) | Using the seconds in which a dead node is waited for |
| [large-groups](large-groups.md) | What broke at each size |
| [crowds](crowds.md) | How a thousand small machines keep from calling, and suspecting, each other all at once |
| [choosing-the-interval](choosing-the-interval.md) | What `--interval auto` knows of a snapshot's cost |

## Messages

| | |
|---|---|
| [mpi-standing-in](mpi-standing-in.md) | Getting beneath four MPIs with nothing outside the image |
| [mpi-open-mpi-errata](mpi-open-mpi-errata.md) | The bugs that Open MPI has only over libfabric |
| [channel-flow-control](channel-flow-control.md) | Bounded memory, without hanging programs that count on buffering |
| [channel-waiting](channel-waiting.md) | When a rank spins, yields and sleeps |
| [channel-lost-bytes](channel-lost-bytes.md) | Bytes that vanish inside a connection |
| [channel-speed](channel-speed.md), [channel-overhead](channel-overhead.md) | Two rounds of catching up with stock MPI |

## Saving a process

| | |
|---|---|
| [keeper-thread](keeper-thread.md) | Who takes the cut inside a rank |
| [parking-threads](parking-threads.md) | Stopping threads that do not want to be stopped |
| [forking](forking.md) | What a forked child inherits |
| [pause-and-huge-pages](pause-and-huge-pages.md) | Keeping the pause short for large ranks |
| [racing-the-program](racing-the-program.md) | Five ways to write memory out while the program changes it |
| [memory-guard](memory-guard.md) | Never running out of memory for a snapshot |
| [shared-mappings](shared-mappings.md) | Memory that a clone does not freeze |
| [scratch-memory](scratch-memory.md) | Leaving memory out, so that a mistake is loud |
| [system-calls](system-calls.md) | One table for every system call, how calls reach it, and which ones real programs make |
| [process-state](process-state.md) | Restoring what a process has set, and refusing the rest early |
| [other-processors](other-processors.md) | Restoring on another processor |

## Files and output

| | |
|---|---|
| [files-undo-log](files-undo-log.md) | One undo log for all ranks |
| [files-state-not-history](files-state-not-history.md) | The undo journal, designed again, with no lock and no log |
| [files-missing-records](files-missing-records.md) | Noticing that undo records have been deleted |
| [large-outputs](large-outputs.md) | Copying large output files in the background, so that scripts can process them |
| [files-other-people](files-other-people.md) | Telling the job's bytes from other people's |
| [files-as-a-channel](files-as-a-channel.md) | Cutting files without making ranks meet |
| [files-own-disks](files-own-disks.md) | Files that follow their ranks from disk to disk |
| [files-silent-cases](files-silent-cases.md) | Ways to a wrong result that went unnoticed |
| [files-at-random](files-at-random.md) | Every kind of call, at random, against a plain run |
| [files-strangers](files-strangers.md) | A block that has moved among another's files |
| [files-travelling-again](files-travelling-again.md) | Files on own disks, designed again: clean the disk, or refuse |
| [replaced-inputs](replaced-inputs.md) | Open inputs that somebody replaces, a spare's stale copies, and which output is settled |
| [printing-once](printing-once.md) | Printing each line once |
| [comparing-output](comparing-output.md) | Comparing redone output by its content; committed output; children at the end |

## Storing

| | |
|---|---|
| [store-disk-speed](store-disk-speed.md) | How the store writes |
| [store-sharing-chunks](store-sharing-chunks.md) | Sharing chunks between snapshots, without their rot or their garbage |
| [store-cycles](store-cycles.md) | What a byte costs on its way to a commit |
| [store-hash](store-hash.md) | A cheaper hash, and what is left of that cost |
| [background-priority](background-priority.md) | The priority of saving and copying |
| [copies-compression](copies-compression.md), [copies-spread](copies-spread.md) | Compressing a copy, and spreading it over several peers |
| [full-disks](full-disks.md) | What a full or vanished disk did to a running job |
| [archive](archive.md) | Outliving an allocation, and going back |

## Starting and stopping

| | |
|---|---|
| [running-again](running-again.md) | Passing from a finished job to the next, on machines that are not in step |
| [changed-inputs](changed-inputs.md) | Telling a user's edit from the job's own write |
| [starting-by-ssh](starting-by-ssh.md) | One command for many hosts |
| [notice-to-every-process](notice-to-every-process.md) | A last snapshot when a batch system signals everything at once |

## Other users, and errors

| | |
|---|---|
| [private-directories](private-directories.md) | Directories that another user got to first, and where the job's secret is kept |
| [error-classes](error-classes.md) | What one `EIO` may cost, and why a failed `fsync` means a restore |

## Evidence

| | |
|---|---|
| [real-machines](real-machines.md) | Every run on separate machines, the failed ones too |
| [outside-check](outside-check.md) | A check that was written from the documents alone |
| [outside-check-afresh](outside-check-afresh.md) | A second such check, with new programs, promise by promise |
| [outside-check-ordinary-week](outside-check-ordinary-week.md) | A third: chains, archivers, shared logs and other users; and why the code for files did not shrink |
| [zdtm](zdtm.md) | CRIU's tests of restored state, run under cutline |
| [mitgcm](mitgcm.md) | A real coupled climate model through twelve node losses |
| [models-beside-an-archiver](models-beside-an-archiver.md) | MITgcm and WRF through ten losses, while a script takes their output away |
| [chaos](chaos.md) | Faults on real processes, and whether the checker can see anything |
| [simulation](simulation.md) | What the simulator found |
| [lowest-descriptor](lowest-descriptor.md) | Giving `close(0); open()` the number 0 |
| [exhaustive-search](exhaustive-search.md) | Every order of events, on the real coordinator |
| [fuzzing](fuzzing.md) | Hostile bytes for the decoders, and loom for the ring |
| [cluster-on-one-machine](cluster-on-one-machine.md) | Testing a cluster in network namespaces |
| [nfs-in-guests](nfs-in-guests.md) | Testing on a real NFS server, in emulated machines |
| [system-test-pacing](system-test-pacing.md) | Keeping a test's job alive until its faults have struck |
| [example-weather](example-weather.md) | Making the example climate show any wrong bit |
| [baseline](baseline.md) | The version that later ones are measured against |
| [measuring-overhead](measuring-overhead.md) | Measuring half a percent on a machine that wanders by five |
