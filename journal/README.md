# Journal

One page for each decision: the problem, what was tried, the numbers, and the wrong guesses. A page tells how things stood
when it was written, at the commits that it names, and a design that lost can be checked out from there.
[docs/](../docs/README.md) says how things are now. Older pages use older names, such as *keeper* for the checkpointer, *crew* for the
supervisor and *bulletin* for the desired state.

## The protocol and the ledger

| | |
|---|---|
| [control-plane](control-plane.md) | Desired states and statuses, instead of commands and replies |
| [embedded-ledger](embedded-ledger.md) | A compare-and-swap that a frozen process cannot block |
| [tending-etcd](tending-etcd.md) | Keeping an etcd alive with nobody attending |
| [long-records](long-records.md) | A record of 10,000 nodes, in an etcd that takes 1.5 MiB |
| [being-away](being-away.md) | How a machine learns what it has missed |
| [restoring-sooner](restoring-sooner.md) | Using the seconds in which a dead node is waited for |
| [large-groups](large-groups.md) | What broke at each size |
| [restoring-a-thousand-nodes](restoring-a-thousand-nodes.md) | Why a loss among 1,000 local nodes took 16 s |
| [traffic-in-the-tree](traffic-in-the-tree.md) | Changes go down, and merged output comes up |
| [crowds](crowds.md) | How a thousand small machines keep from calling, and suspecting, each other all at once |
| [slow-machines](slow-machines.md) | Telling a machine that limps from those that wait for it, and leaving it behind |
| [far-copies](far-copies.md) | Keeping copies, and etcd's members, away from their neighbours |
| [choosing-the-interval](choosing-the-interval.md) | What `--interval auto` knows of a snapshot's cost |

## Messages

| | |
|---|---|
| [mpi-standing-in](mpi-standing-in.md) | Getting beneath four MPIs with nothing outside the image |
| [sites-software](sites-software.md) | Old C libraries, and MPIs that cannot use libfabric |
| [mpi-open-mpi-errata](mpi-open-mpi-errata.md) | The bugs that Open MPI has only over libfabric |
| [channel-flow-control](channel-flow-control.md) | Bounded memory, without hanging programs that count on buffering |
| [channel-late-cut](channel-late-cut.md) | A rank that is late for its cut goes on sending |
| [channel-waiting](channel-waiting.md) | When a rank spins, yields and sleeps |
| [channel-lost-bytes](channel-lost-bytes.md) | Bytes that vanish inside a connection |
| [proxy](proxy.md) | One connection for each pair of nodes, and the way to fast networks |
| [channel-speed](channel-speed.md), [channel-overhead](channel-overhead.md) | Two rounds of catching up with stock MPI |

## Saving a process

| | |
|---|---|
| [keeper-thread](keeper-thread.md) | Who takes the cut inside a rank |
| [parking-threads](parking-threads.md) | Stopping threads that do not want to be stopped |
| [forking](forking.md) | What a forked child inherits |
| [process-trees](process-trees.md) | Saving wrappers, pipelines and children with their rank |
| [pause-and-huge-pages](pause-and-huge-pages.md) | Keeping the pause short for large ranks |
| [ring-and-doses](ring-and-doses.md) | A lasting ring, doses on all cores at once, and copying just ahead of the program |
| [final-figures](final-figures.md) | The final figures beside the release and the targets, and the two causes of long pauses |
| [racing-the-program](racing-the-program.md) | Five ways to write memory out while the program changes it |
| [memory-guard](memory-guard.md) | Never running out of memory for a snapshot |
| [shared-mappings](shared-mappings.md) | Memory that a clone does not freeze |
| [calls-at-a-protected-mapping](calls-at-a-protected-mapping.md) | System calls that were made twice |
| [scratch-memory](scratch-memory.md) | Leaving memory out, so that a mistake is loud |
| [system-calls](system-calls.md) | One table for every system call, how calls reach it, and which ones real programs make |
| [process-state](process-state.md) | Restoring what a process has set, and refusing the rest early |
| [lowest-descriptor](lowest-descriptor.md) | Giving `close(0); open()` the number 0 |
| [other-processors](other-processors.md) | Restoring on another processor |

## Files and output

| | |
|---|---|
| [files-undo-log](files-undo-log.md) | One undo log for all ranks |
| [files-state-not-history](files-state-not-history.md) | The undo journal, designed again, with no lock and no log |
| [files-missing-records](files-missing-records.md) | Noticing that undo records have been deleted |
| [parallel-rollback](parallel-rollback.md) | A restore whose calls do not grow with the group |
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

## Proofs in the place of guesses

| | |
|---|---|
| [a-job-keeps-its-build](a-job-keeps-its-build.md) | Resuming under every later release, with no code for old formats |
| [journal-beside-the-files](journal-beside-the-files.md), [stated-identity-and-seals](stated-identity-and-seals.md) | Which job a command means, and which directories are cutline's |
| [lost-notes-of-reads](lost-notes-of-reads.md) | Noting every use of a path, without a sync for each |
| [repeated-looks](repeated-looks.md) | A repeated `stat` or `open` in a few system calls |
| [the-same-is-proved](the-same-is-proved.md), [what-a-moved-rank-may-use](what-a-moved-rank-may-use.md) | Inputs, without samples |
| [calls-of-the-journal](calls-of-the-journal.md) | What a write and a snapshot ask of the file system |
| [receipts](receipts.md) | Whose bytes a rollback destroys |
| [fence-without-a-clock](fence-without-a-clock.md) | Beginning a rollback only when no old call is in flight |
| [taken-output](taken-output.md), [kept-files](kept-files.md), [confirm](confirm.md) | Scripts that act on work which is then lost |
| [keeping-the-whole-log](keeping-the-whole-log.md) | Standard output as a view of a log that is kept |
| [proving-a-deadlock](proving-a-deadlock.md) | Never committing a deadlock over the last good snapshot |

## Storing

| | |
|---|---|
| [store-disk-speed](store-disk-speed.md) | How the store writes |
| [store-sharing-chunks](store-sharing-chunks.md) | Sharing chunks between snapshots, without their rot or their garbage |
| [store-cycles](store-cycles.md) | What a byte costs on its way to a commit |
| [store-hash](store-hash.md) | A cheaper hash, and what is left of that cost |
| [copy-path](copy-path.md) | Lent memory, AEGIS on the wire, lanes, and loading while fetching |
| [set-aside-data-path](set-aside-data-path.md) | A rewrite that did not land, and why |
| [background-priority](background-priority.md) | The priority of saving and copying |
| [copies-compression](copies-compression.md), [copies-spread](copies-spread.md) | Compressing a copy, and spreading it over several peers |
| [full-disks](full-disks.md) | What a full or vanished disk did to a running job |
| [archive](archive.md) | Outliving an allocation, and going back |
| [archive-history](archive-history.md) | Older snapshots in the archive, and what they mean for settled output |

## Starting, watching and stopping

| | |
|---|---|
| [running-again](running-again.md) | Passing from a finished job to the next, on machines that are not in step |
| [changed-inputs](changed-inputs.md) | Telling a user's edit from the job's own write |
| [binding](binding.md) | Which cores a rank gets, and why not from hwloc |
| [launch-lines](launch-lines.md) | Slurm and PBS lines that did not run what they said |
| [starting-by-ssh](starting-by-ssh.md) | One command for many hosts |
| [notice-to-every-process](notice-to-every-process.md) | A last snapshot when a batch system signals everything at once |
| [login-node](login-node.md) | Reaching a job from another machine, with a derived key |
| [stacks](stacks.md) | Showing where the ranks are, and why gdb could not |

## Other users, and errors

| | |
|---|---|
| [private-directories](private-directories.md) | Directories that another user got to first, and where the job's secret is kept |
| [error-classes](error-classes.md) | What one `EIO` may cost, and why a failed `fsync` means a restore |

## Evidence

| | |
|---|---|
| [real-machines](real-machines.md) | Every run on separate machines, the failed ones too |
| [separate-machines-again](separate-machines-again.md) | The runs on up to 500 machines, after the new data path and undo journal |
| [earlier-scaling-figures](earlier-scaling-figures.md) | The figures for large groups that those replaced |
| [final-runs](final-runs.md) | Real models and the long test suites, after snapshots and rollbacks were rewritten |
| [a-reader-tries-the-manual](a-reader-tries-the-manual.md) | What an independent reader could not follow in the manual |
| [outside-check](outside-check.md) | A check that was written from the documents alone |
| [outside-check-afresh](outside-check-afresh.md) | A second such check, with new programs, promise by promise |
| [outside-check-ordinary-week](outside-check-ordinary-week.md) | A third: chains, archivers, shared logs and other users; and why the code for files did not shrink |
| [zdtm](zdtm.md) | CRIU's tests of restored state, run under cutline |
| [mitgcm](mitgcm.md) | A real coupled climate model through twelve node losses |
| [models-beside-an-archiver](models-beside-an-archiver.md) | MITgcm and WRF through ten losses, while a script takes their output away |
| [chaos](chaos.md) | Faults on real processes, and whether the checker can see anything |
| [simulation](simulation.md) | What the simulator found |
| [exhaustive-search](exhaustive-search.md) | Every order of events, on the real coordinator |
| [fuzzing](fuzzing.md) | Hostile bytes for the decoders, and loom for the ring |
| [cluster-on-one-machine](cluster-on-one-machine.md) | Testing a cluster in network namespaces |
| [nfs-in-guests](nfs-in-guests.md) | Testing on a real NFS server, in emulated machines |
| [system-test-pacing](system-test-pacing.md) | Keeping a test's job alive until its faults have struck |
| [example-weather](example-weather.md) | Making the example climate show any wrong bit |
| [baseline](baseline.md) | The version that later ones are measured against |
| [measuring-overhead](measuring-overhead.md) | Measuring half a percent on a machine that wanders by five |
| [promises](promises.md) | The list of promises, as of 493d1ef |
| [promise-checks](promise-checks.md) | Each run of the check against that list |

## Bugs

| | |
|---|---|
| [bugs/](bugs/README.md) | The index of the numbered bugs, each of which has a page |
| [open-bugs](open-bugs.md) | How far the fix of each open bug has got |
| [early-bugs](early-bugs.md) | The bugs up to 493d1ef, and what found each |
| [changes-before-the-first-release](changes-before-the-first-release.md) | The full list of changes that the changelog replaced |
