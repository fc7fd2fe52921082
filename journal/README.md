# Journal

One page for each decision: the problem, what was tried, the numbers, and the wrong guesses. A page tells how things stood
when it was written, at the commits that it names, and a design that lost can be checked out from there.
[docs/](../docs/design/architecture.md) says how things are now.

## Agreeing

| | |
|---|---|
| [control-plane](control-plane.md) | Bulletins and statuses, instead of commands and replies |
| [embedded-ledger](embedded-ledger.md) | A compare-and-swap that a frozen process cannot block |
| [tending-etcd](tending-etcd.md) | Keeping an etcd alive with nobody attending |
| [being-away](being-away.md) | How a machine learns what it has missed |
| [restoring-sooner](restoring-sooner.md) | Using the seconds in which a dead node is waited for |
| [where-a-restore-goes](where-a-restore-goes.md) | Profiles of a restore: memory from rings, and a rollback on many threads |
| [large-groups](large-groups.md) | What broke at each size |
| [crowds](crowds.md) | How a thousand small machines keep from calling, and suspecting, each other all at once |
| [copies-delay-messages](copies-delay-messages.md) | Why ranks on separate machines lose half their pace while the second copy travels, and why slower copies were set aside |
| [busy-coordinator](busy-coordinator.md) | Why the coordinator of 500 machines was deposed, and why it now runs no ranks |
| [slow-machines](slow-machines.md) | Telling a machine that limps from those that wait for it, and leaving it behind |
| [far-copies](far-copies.md) | Keeping copies, and etcd's members, away from their neighbours |
| [choosing-the-interval](choosing-the-interval.md) | What `--interval auto` knows of a snapshot's cost |
| [long-records](long-records.md) | A record of 10,000 nodes, in an etcd that takes 1.5 MiB |
| [traffic-in-the-tree](traffic-in-the-tree.md) | Changes go down, and merged output comes up |
| [restoring-a-thousand-nodes](restoring-a-thousand-nodes.md) | Why a loss among 1,000 local nodes took 16 s |

## Messages

| | |
|---|---|
| [mpi-standing-in](mpi-standing-in.md) | Getting beneath four MPIs with nothing outside the image |
| [sites-software](sites-software.md) | Old C libraries, and MPIs that cannot use libfabric |
| [mpi-open-mpi-errata](mpi-open-mpi-errata.md) | The bugs that Open MPI has only over libfabric |
| [channel-flow-control](channel-flow-control.md) | Bounded memory, without hanging programs that count on buffering |
| [channel-late-cut](channel-late-cut.md) | A rank that is late for its cut goes on sending |
| [channel-waiting](channel-waiting.md) | When a rank spins, yields and sleeps |
| [cost-against-the-release](cost-against-the-release.md) | The pause, a snapshot's cost and small files, timed in turn with 6651ccef |
| [final-figures](final-figures.md) | Thirty snapshots, recovery, files and the accuracy of `plan`, on a quiet machine |
| [proxy](proxy.md) | A proxy on each node, for large jobs and fast networks |
| [channel-lost-bytes](channel-lost-bytes.md) | Bytes that vanish inside a connection |
| [channel-speed](channel-speed.md), [channel-overhead](channel-overhead.md) | Two rounds of catching up with stock MPI |
| [channel-shortcut](channel-shortcut.md) | The third round: counting the instructions of a short message |

## Saving a process

| | |
|---|---|
| [keeper-thread](keeper-thread.md) | Who takes the cut inside a rank |
| [parking-threads](parking-threads.md) | Stopping threads that do not want to be stopped |
| [forking](forking.md) | What a forked child inherits |
| [process-trees](process-trees.md) | Saving a rank with its wrapper and children |
| [pause-and-huge-pages](pause-and-huge-pages.md) | Keeping the pause short for large ranks |
| [honest-meters](honest-meters.md) | Telling what a snapshot costs from the waits that the program has anyway |
| [work-in-the-pause](work-in-the-pause.md) | What a rank with many files, libraries or children does while it stands still |
| [polls-and-the-pause](polls-and-the-pause.md) | Keeping a rank that polls a file from waiting for the disk |
| [racing-the-program](racing-the-program.md) | Five ways to write memory out while the program changes it |
| [memory-guard](memory-guard.md) | Never running out of memory for a snapshot |
| [shared-mappings](shared-mappings.md) | Memory that a clone does not freeze |
| [scratch-memory](scratch-memory.md) | Leaving memory out, so that a mistake is loud |
| [system-calls](system-calls.md) | One table for every system call, how calls reach it, and which ones real programs make |
| [process-state](process-state.md) | Restoring what a process has set, and refusing the rest early |
| [other-processors](other-processors.md) | Restoring on another processor |
| [what-a-restore-needs](what-a-restore-needs.md) | A restore needs nothing that the running job did not hold |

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
| [listings-in-the-journal](listings-in-the-journal.md) | Listings that grew with the square of the job |
| [the-jobs-own-log](the-jobs-own-log.md) | What a job is shown when it reads the file that it prints to |
| [what-cutline-holds-on-a-server](what-cutline-holds-on-a-server.md) | Caches, links and locks of cutline's own on a file server |
| [deferred-commands](deferred-commands.md) | Keeping a deferred command from running beside its repetition |

## Proofs in the place of guesses

| | |
|---|---|
| [a-job-keeps-its-build](a-job-keeps-its-build.md) | Resuming under every later release, with no code for old formats |
| [journal-beside-the-files](journal-beside-the-files.md), [stated-identity-and-seals](stated-identity-and-seals.md) | Which job a command means, and which directories are cutline's |
| [links-that-are-files](links-that-are-files.md) | Records that `find -type l -delete` passes over |
| [lost-notes-of-reads](lost-notes-of-reads.md) | Noting every use of a path, without a sync for each |
| [the-same-is-proved](the-same-is-proved.md), [what-a-moved-rank-may-use](what-a-moved-rank-may-use.md) | Inputs, without samples |
| [receipts](receipts.md) | Whose bytes a rollback destroys |
| [pruning](pruning.md) | Which repairs and guesses about scripts could go once there were seals and `--beside`, and why the rest has to stay |
| [seals](seals.md) | One rule for a script that changes the job's files, and what leaves no evidence |
| [files-at-rest](files-at-rest.md) | Seals on file servers and other disks, and the notes that a power cut could take |
| [own-disks](own-disks.md) | The same rule on a machine's own disk, and on a spare |
| [versions-of-inputs](versions-of-inputs.md) | One description of an input's version |
| [what-a-file-system-promises](what-a-file-system-promises.md) | What to sync on Lustre, GPFS and other file servers |
| [fence-without-a-clock](fence-without-a-clock.md) | Beginning a rollback only when no old call is in flight |
| [taken-output](taken-output.md), [kept-files](kept-files.md), [confirm](confirm.md) | Scripts that act on work which is then lost |
| [beside](beside.md) | Scripts inside the snapshot, and commands that wait for a commit |
| [keeping-the-whole-log](keeping-the-whole-log.md) | Standard output as a view of a log that is kept |
| [proving-a-deadlock](proving-a-deadlock.md) | Never committing a deadlock over the last good snapshot |
| [calls-at-a-protected-mapping](calls-at-a-protected-mapping.md) | System calls that were made twice |
| [launch-lines](launch-lines.md) | Slurm and PBS lines that did not run what they said, and uneven layouts |
| [containers](containers.md) | `apptainer exec` on the launch line, and Intel's Fortran |
| [doctor-on-all-nodes](doctor-on-all-nodes.md) | Trying a site's file system from a whole allocation |

## Storing

| | |
|---|---|
| [store-disk-speed](store-disk-speed.md) | How the store writes |
| [store-sharing-chunks](store-sharing-chunks.md) | Sharing chunks between snapshots, without their rot or their garbage |
| [store-cycles](store-cycles.md) | What a byte costs on its way to a commit |
| [ring-and-doses](ring-and-doses.md) | A lasting ring, doses, and copying just ahead of the program |
| [copy-path](copy-path.md) | From the agent's hands to the second disk, and back |
| [the-copys-window](the-copys-window.md) | How the receiver keeps a copy from filling the queues of a link |
| [snapshots-on-links](snapshots-on-links.md) | The pause, C and L on a modelled network, before and after the window, and what stands in the way |
| [second-copy](second-copy.md) | What the second copy costs the ranks, and what each cure gave |
| [sealing-once](sealing-once.md) | Encrypting each byte once, in the clone, and what the doses cost after that |
| [rations](rations.md) | Equal doses on every core, and why L seemed to alternate |
| [store-hash](store-hash.md) | A cheaper hash, and what is left of that cost |
| [background-priority](background-priority.md) | The priority of saving and copying |
| [copies-compression](copies-compression.md), [copies-spread](copies-spread.md) | Compressing a copy, and spreading it over several peers |
| [full-disks](full-disks.md) | What a full or vanished disk did to a running job |
| [archive](archive.md) | Outliving an allocation, and going back |
| [stacks](stacks.md) | Showing where the ranks are, and why gdb could not |
| [short-memory](short-memory.md) | Slowing ranks evenly when memory is short, and the cap on the ring |
| [idle-cost](idle-cost.md) | What cutline takes between snapshots |
| [the-ranks-side](the-ranks-side.md) | The first snapshot, the gap at the cut, threads in the clone, and the figure for the pause |
| [unchanged-memory](unchanged-memory.md) | Proofs that memory has not changed, and why none is used |
| [store-in-the-archive](store-in-the-archive.md) | Nodes without disks: commits in the archive alone |
| [archive-history](archive-history.md) | Older snapshots in the archive, and what they mean for settled output |
| [login-node](login-node.md) | Reaching a job from another machine, with a derived key |
| [jobs-that-are-never-saved](jobs-that-are-never-saved.md) | Watching the outcome of snapshots, and a coordinator that resigns |

## Starting and stopping

| | |
|---|---|
| [moved-runs](moved-runs.md) | Resuming a suspended run in a copy of its directory |
| [plan](plan.md) | Estimating goodput from a short trial of the user's program |
| [running-again](running-again.md) | Passing from a finished job to the next, on machines that are not in step |
| [the-start-decision](the-start-decision.md) | Starting, resuming or refusing, as a pure function |
| [changed-inputs](changed-inputs.md) | Telling a user's edit from the job's own write |
| [binding](binding.md) | Which cores a rank gets, and why not from hwloc |
| [starting-by-ssh](starting-by-ssh.md) | One command for many hosts |
| [notice-to-every-process](notice-to-every-process.md) | A last snapshot when a batch system signals everything at once |
| [old-names](old-names.md) | How a moved run's old name leads to it |

## Other users, and errors

| | |
|---|---|
| [private-directories](private-directories.md) | Directories that another user got to first, and where the job's secret is kept |
| [error-classes](error-classes.md) | What one `EIO` may cost, and why a failed `fsync` means a restore |

## Evidence

| | |
|---|---|
| [real-machines](real-machines.md) | Every run on separate machines, the failed ones too |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of a start, a snapshot and a restore at 4,000 ranks, beside the limit |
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
| [scheduling-ci](scheduling-ci.md) | Running the stages and the tests side by side |
| [tests-that-fail-by-chance](tests-that-fail-by-chance.md) | What repeating the new tests under load has found |
| [example-weather](example-weather.md) | Making the example climate show any wrong bit |
| [baseline](baseline.md) | The version that later ones are measured against |
| [measuring-overhead](measuring-overhead.md) | Measuring half a percent on a machine that wanders by five |
| [set-aside-data-path](set-aside-data-path.md) | A rewrite that did not land, and why |
| [tests-that-fail-now-and-then](tests-that-fail-now-and-then.md) | Which bug was behind each |
| [work-that-did-not-land](work-that-did-not-land.md) | Where process trees and the speed work are kept, and what became of their bugs |
| [reading-the-manual](reading-the-manual.md), [details-behind-the-manual](details-behind-the-manual.md) | What a new reader made of the manual under Slurm, and the thresholds that it leaves out |
| [early-performance](early-performance.md), [early-scaling](early-scaling.md) | Measurements of earlier builds, which stood in the manual |
| [file-costs](file-costs.md) | What a rank's file calls cost: earlier measurements, the records on shared pads, and designs that were not built |
| [early-testing](early-testing.md), [changes-before-the-first-release](changes-before-the-first-release.md) | What the first tests found, and what each fix cost |
| [promises](promises.md) | The list of promises, as of 493d1ef |
| [promise-checks](promise-checks.md) | Each run of the check against that list |

## Bugs
One page for each bug that has been found since 493d1ef. What is open, or left of one that is partly fixed, is among the
[known issues](../docs/known-issues.md). [open-bugs.md](open-bugs.md) says for each of those whether a fix has been shown impossible, was tried and failed, or was not reached.
A figure on a bug's page is of the code as it was when that bug was found or fixed, unless the page says otherwise.

| | | |
|---|---|---|
| [B1](bugs/bug-001-archiver-takes-half-a-file.md) | An archiver took half a file after a rollback, and the rest was lost | [a limit](../docs/limits.md) is left |
| [B2](bugs/bug-002-history-lacks-its-start.md) | A history file lacked its start | fixed |
| [B3](bugs/bug-003-model-writes-into-converted-file.md) | The model wrote into a file that a script had converted | partly fixed |
| [B4](bugs/bug-004-directory-archived-twice.md) | A month's directory came back partial, and overwrote its archive | partly fixed |
| [B4](bugs/bug-004-marker-comes-twice.md) | A marker comes twice, and a packer overwrites its archive of committed files | partly fixed |
| [B5](bugs/bug-005-example-archiver.md) | The example archiver lost data, with no failure | fixed |
| [B6](bugs/bug-006-old-file-taken-for-new.md) | After an aborted snapshot an old file passed for a new one | fixed |
| [B7](bugs/bug-007-large-appends.md) | Large appends of several ranks were mixed | fixed |
| [B8](bugs/bug-008-full-disk-doubles-lines.md) | A full disk made a later rollback double lines of a log | fixed |
| [B9](bugs/bug-009-overlays.md) | On an overlay, committed output was not synced and files were confused | fixed |
| [B10](bugs/bug-010-repeated-rollback.md) | A repeated rollback turned another writer's lines into zeros | fixed |
| [B11](bugs/bug-011-job-walks-into-its-journal.md) | The job's own `find`, `chmod -R` or `tar` walked into the journal | partly fixed |
| [B12](bugs/bug-012-tar-sees-its-file-change.md) | The job's `tar` failed on a file that had just been closed | [a limit](../docs/limits.md) is left |
| [B13](bugs/bug-013-thawed-writers.md) | A thawed rank, or a thawed rollback, changed the restored job's files | fixed |
| [B14](bugs/bug-014-purge-by-age.md) | After a purge of old scratch files, commits could not be restored | fixed |
| [B15](bugs/bug-015-settled-lists-half-a-file.md) | `files --settled` listed a half-written file | fixed |
| [B16](bugs/bug-016-python-cache-keeps-a-directory.md) | Python's cache kept a directory through a rollback, and work was skipped | fixed |
| [B17](bugs/bug-017-constructors-writes.md) | What a library's constructor wrote was doubled | fixed |
| [B18](bugs/bug-018-colleagues-lines.md) | On a network file system a colleague's log lines vanished | partly fixed |
| [B19](bugs/bug-019-abort-handlers-writes.md) | What a SIGABRT handler wrote survived the rollback | fixed |
| [B20](bugs/bug-020-settled-list-missing.md) | The list of settled files was missing, or empty, after exit code 0 | partly fixed |
| [B21](bugs/bug-021-redone-work-reads-other-inputs.md) | Redone work read other inputs than the lost work had | partly fixed |
| [B22](bugs/bug-022-open-file-in-another-version.md) | A restored rank read on in another version of an open file | fixed |
| [B23](bugs/bug-023-another-experiment-resumed.md) | Another experiment's command resumed the old job | [a limit](../docs/limits.md) is left |
| [B24](bugs/bug-024-last-runs-code.md) | A new run returned the last run's 0, and ran nothing | fixed |
| [B25](bugs/bug-025-two-runs-on-one-archive.md) | Two allocations ran on one archive, and doubled the output | fixed |
| [B26](bugs/bug-026-job-joins-its-sibling.md) | A job deleted its snapshots, joined a sibling, and returned its 0 | fixed |
| [B27](bugs/bug-027-errors-taken-for-absence.md) | One failed `stat` made a member of etcd delete its data | fixed |
| [B28](bugs/bug-028-from-ignored-or-destructive.md) | `--from N` was ignored, or destroyed the newest commit | fixed |
| [B29](bugs/bug-029-commit-in-memory.md) | A commit that was only in memory was called saved | fixed |
| [B30](bugs/bug-030-rebuilt-library.md) | A resume ignored a rebuilt shared library | fixed |
| [B31](bugs/bug-031-piped-input.md) | Piped input was doubled on a resume, and a changed one was ignored | fixed |
| [B32](bugs/bug-032-emptied-output.md) | The same command with `> run.log` lost all earlier lines | [a limit](../docs/limits.md) is left |
| [B33](bugs/bug-033-unsynced-output.md) | A power cut dropped printed lines | [a limit](../docs/limits.md) is left |
| [B34](bugs/bug-034-first-slurm-node.md) | The death of the first Slurm node lost all later output | fixed |
| [B35](bugs/bug-035-unsynced-hooks.md) | job.sbatch marked unsynced work as done | fixed |
| [B36](bugs/bug-036-chain-submitted-again.md) | The time limit in a hook ended a chain, and submitting it again repeated segments | fixed |
| [B37](bugs/bug-037-job-runs-twice-by-ssh.md) | By ssh, a break near the end ran the whole job twice | fixed |
| [B38](bugs/bug-038-chain-without-its-files.md) | A chain on own disks went on from stale restart files | [a limit](../docs/limits.md) is left |
| [B39](bugs/bug-039-spare-with-other-inputs.md) | Ranks that moved to a spare read its different inputs | [a limit](../docs/limits.md) is left |
| [B40](bugs/bug-040-old-copy-of-dir.md) | An old copy of `--dir` doubled the output | fixed |
| [B41](bugs/bug-041-notice-gets-through.md) | The batch system's SIGTERM got through, and work was missing | fixed |
| [B42](bugs/bug-042-slow-reader.md) | A slow reader lost the last lines | fixed |
| [B43](bugs/bug-043-old-snapshot-on-a-lagging-machine.md) | `suspend` and `snapshot` on a lagging machine returned 0 with no snapshot | fixed |
| [B44](bugs/bug-044-promises-that-cannot-be-kept.md) | Set-ups that could not keep their promise were accepted | partly fixed |
| [B45](bugs/bug-045-short-isend.md) | After a restore a short `MPI_Isend` sent freed memory | fixed |
| [B46](bugs/bug-046-unreadable-pages.md) | A read error in a rebuilt library was taken for its end | fixed |
| [B47](bugs/bug-047-huge-pages.md) | Memory on explicit huge pages came back as zeros | fixed |
| [B48](bugs/bug-048-dev-zero.md) | A private mapping of `/dev/zero` came back as zeros | fixed |
| [B49](bugs/bug-049-sends-among-threads.md) | Sends from several threads delivered wrong data or crashed | fixed |
| [B50](bugs/bug-050-accumulates.md) | Accumulates with a derived target type hit the wrong cells | fixed |
| [B51](bugs/bug-051-thread-local-data.md) | 2 MB of `threadprivate` data crashed every rank at its first snapshot | fixed |
| [B52](bugs/bug-052-restore-needs-more-memory.md) | A restore needed more memory than the run | partly fixed |
| [B53](bugs/bug-053-bsend-init.md) | On Open MPI 5 a restarted `MPI_Bsend_init` sent too much | fixed |
| [B54](bugs/bug-054-message-outlives-communicator.md) | An unreceived message was delivered on the next communicator | fixed |
| [B55](bugs/bug-055-matched-receive-by-hand.md) | `MPI_Mrecv` taken by `dlsym` received nothing | fixed |
| [B56](bugs/bug-056-leaks.md) | Memory was lost with each message | fixed |
| [B57](bugs/bug-057-own-window.md) | A rank that polled its own window hung | fixed |
| [B58](bugs/bug-058-bsend-buffer.md) | `MPI_Bsend` never got its buffer back | fixed |
| [B59](bugs/bug-059-stack-growth.md) | The stack could not grow after a restore | fixed |
| [B60](bugs/bug-060-old-ids.md) | A restored rank was not in `/proc`, and its children saw another `$PPID` | [a limit](../docs/limits.md) is left |
| [B61](bugs/bug-061-temporary-directory-taken.md) | Any user of a node could read and replace the ranks' `$TMPDIR` files | fixed |
| [B62](bugs/bug-062-planted-chain-notes.md) | job.sbatch trusted notes that another user had planted | fixed |
| [B63](bugs/bug-063-set-id-under-a-new-owner.md) | A rollback made another user's set-user-ID program the job's user's | fixed |
| [B64](bugs/bug-064-key-of-another-user.md) | Another user's key file was accepted | fixed |
| [B65](bugs/bug-065-rollback-through-links.md) | Rollback and restore wrote, changed modes and deleted through another user's links | fixed |
| [B66](bugs/bug-066-journal-exchanged.md) | A journal that was exchanged while the job ran leaked private files | fixed |
| [B67](bugs/bug-067-forged-record-in-site-etcd.md) | With `--etcd`, anybody could forge exit code 0 | partly fixed |
| [B68](bugs/bug-068-commands-trust-another-user.md) | `doctor` ran a colleague's code, and `status` believed their directory | fixed |
| [B69](bugs/bug-069-travelling-files-become-readable.md) | Files that travelled lost their group and access control list | fixed |
| [B70](bugs/bug-070-cheap-denials.md) | Another user could stop or hang a job cheaply, in five ways | partly fixed |
| [B71](bugs/bug-071-own-write-taken-for-an-edit.md) | The job's own write passed for an edit of an input | fixed |
| [B72](bugs/bug-072-moved-directory-false-alarm.md) | A directory that a rollback moved back raised a false alarm | partly fixed |
| [B73](bugs/bug-073-what-hangs-never-failed.md) | A hung disk, rank or image writer was never failed, nor named | [a limit](../docs/limits.md) is left |
| [B74](bugs/bug-074-one-bad-machine.md) | One bad machine ended the job, with good spares idle | fixed |
| [B75](bugs/bug-075-warning-on-a-full-disk.md) | A warning on a full disk killed the job | fixed |
| [B76](bugs/bug-076-chain-after-node-trouble.md) | A lost or hung node ended a chain, and a program's own 75 was requeued for ever | fixed |
| [B77](bugs/bug-077-shutdown-of-one-machine.md) | Shutting down one machine, even a spare, ended the job | fixed |
| [B78](bugs/bug-078-suspension-never-ends.md) | SIGTERM waited for ever if nothing could commit, or just after the start | fixed |
| [B79](bugs/bug-079-hung-archive.md) | A hung or locked archive stopped output, archiving and the end | partly fixed |
| [B80](bugs/bug-080-full-archive.md) | A full archive left a finished job unfinished, or blocked restores | fixed |
| [B81](bugs/bug-081-deleted-files-fill-the-disk.md) | Deleted restart files fill the disk, and no commit can free them | partly fixed |
| [B82](bugs/bug-082-read-only-disk.md) | A read-only or full disk gave exit code 2, or stalled a rank | fixed |
| [B83](bugs/bug-083-harmless-calls.md) | Harmless calls ended the run late, with 2 | fixed |
| [B84](bugs/bug-084-touched-large-input.md) | A touch of a large open input made the next loss fatal | partly fixed |
| [B85](bugs/bug-085-large-packets.md) | A link that dropped only large packets hung the job | fixed |
| [B86](bugs/bug-086-blocked-standard-error.md) | A blocked standard error took out one coordinator after another | fixed |
| [B87](bugs/bug-087-zombies-and-threads.md) | Zombies piled up, and a shortage of processes aborted cutline | fixed |
| [B88](bugs/bug-088-rank-kills-its-group.md) | A rank's `kill(0, ...)` killed node after node | partly fixed |
| [B89](bugs/bug-089-old-machine-blocks-a-resume.md) | One old machine blocked a resume from the archive; a late replacement waited for ever | fixed |
| [B90](bugs/bug-090-rebooted-host.md) | By ssh, a host that rebooted before its mounts were up was never called again | fixed |
| [B91](bugs/bug-091-long-piped-input.md) | Piped input over 1 GiB hung in silence | fixed |
| [B92](bugs/bug-092-never-saved.md) | A rank with a lasting child was never saved, and never refused | [a limit](../docs/limits.md) is left |
| [B93](bugs/bug-093-deadlock-is-not-named.md) | A deadlock is not named | fixed |
| [B94](bugs/bug-094-growth.md) | The journal grew with every commit, and so did an agent's threads | fixed |
| [B95](bugs/bug-095-pause-of-large-ranks.md) | The pause is over 100 ms for large ranks on busy cores, and is reported as less | open |
| [B96](bugs/bug-096-first-write-on-a-file-server.md) | On a network file system, the first write after a cut took longer the more ranks a client had | open |
| [B97](bugs/bug-097-processor-of-another-maker.md) | A rank could move between Intel's and AMD's processors | [a limit](../docs/limits.md) is left |
| [B98](bugs/bug-098-changes-that-a-resume-missed.md) | A resume missed another PATH, a file that had appeared, and a large input with its old size and time | [a limit](../docs/limits.md) is left |
| [B99](bugs/bug-099-limits-of-the-ledger.md) | Three limits of the ledger | [a limit](../docs/limits.md) is left |
| [B100](bugs/bug-100-returning-nfs-client.md) | A returning NFS client overwrites a shared log, or sends a rename again | partly fixed |
| [B101](bugs/bug-101-others-bytes-in-an-open-file.md) | A rollback removes what others wrote into an open file, or near a power cut | fixed |
| [B102](bugs/bug-102-set-ups-that-are-not-refused.md) | Some set-ups can give wrong files, and are not refused | partly fixed |
| [B103](bugs/bug-103-old-disk-keeps-stale-files.md) | A machine that came back with an old disk kept stale restart files | fixed |
| [B104](bugs/bug-104-rollback-test-in-ci.md) | The test of random rollbacks failed in CI, on work that was then set aside | fixed |
| [B105](bugs/bug-105-semaphore-of-open-mpi.md) | A plain reference run was refused `MPI_File_open` | fixed |
| [B106](bugs/bug-106-power-cut-of-another-disk.md) | A power cut of the files' disk alone put zeros in a log, and took an older line out | fixed |
| [B107](bugs/bug-107-truncation-finished-at-mount.md) | A truncation that the disk finished after a power cut passed for somebody's edit | fixed |
| [B108](bugs/bug-108-sync-by-name.md) | A file that was renamed away and back during a commit went unsynced | fixed |
| [B109](bugs/bug-109-failed-open-drops-locks.md) | An `open` that failed dropped the program's locks | fixed |
| [B110](bugs/bug-110-relinked-input.md) | An input that the job removed and linked again stopped a resume | fixed |
| [B113](bugs/bug-113-raw-calls-on-old-kernels.md) | Before Linux 5.11, writes that bypassed the C library were not rolled back | fixed |
| [B114](bugs/bug-114-backup-across-a-commit.md) | A disk from a backup that was made across a commit keeps a stale file | [a limit](../docs/limits.md) is left |
| [B115](bugs/bug-115-python-cache-is-not-rolled-back.md) | Nothing in a directory called `__pycache__` was rolled back | fixed |
| [B116](bugs/bug-116-denied-for-a-moment.md) | A Fortran job was once refused, because its scratch file "cannot be journalled: Permission denied" | fixed |
| [B117](bugs/bug-117-made-directory-left-behind.md) | A node was killed while it was clearing up | fixed |
| [B118](bugs/bug-118-power-cut-at-the-end.md) | A power cut at the job's end left the journal, and no list of settled files | fixed |
| [B119](bugs/bug-119-no-leader-after-a-removal.md) | etcd never elected a leader again, if its leader was lost while it removed a member | fixed |
| [B120](bugs/bug-120-untrue-for-a-moment.md) | `verify` and the events could say something untrue for a moment | fixed |
| [B121](bugs/bug-121-own-file-taken-for-a-delivery.md) | After a power cut, the job's own file passed for a delivered input | fixed |
| [B122](bugs/bug-122-frozen-during-a-suspension.md) | After a suspension that a frozen machine had missed, the job did not resume | fixed |
| [B123](bugs/bug-123-file-removed-during-a-restore.md) | A script that removed a file during a restore could end the run | fixed |
| [B124](bugs/bug-124-files-that-are-not-named.md) | Some short copies were not named, and some settled files were not listed again | fixed |
| [B130](bugs/bug-130-creator-dies-before-its-note.md) | A file whose creator died at once was left behind as somebody else's | fixed |
| [B135](bugs/bug-135-redone-work-drops-a-lock.md) | Redone work lost its `fcntl` lock, and two ranks were in the critical section | fixed |
| [B136](bugs/bug-136-own-rotated-files-stop-the-run.md) | Files that the ranks rotate among themselves stopped redone work | fixed |
| [B137](bugs/bug-137-delivery-of-a-later-epoch.md) | Redone work waited for ever for a delivery that the lost work had consumed | fixed |
| [B138](bugs/bug-138-answer-to-a-repeated-request.md) | A script's second answer to a repeated request is taken for the answer to the next | partly fixed |
| [B139](bugs/bug-139-rmtree-across-a-cut.md) | Python's `rmtree` failed after a loss, with "Cannot call rmtree on a symbolic link" | partly fixed |
| [B145](bugs/bug-145-errno-at-the-start.md) | A rank's `main` began with `errno` set | fixed |
| [B146](bugs/bug-146-id-across-exec.md) | A restored rank changed its id at `exec` | fixed |
| [B147](bugs/bug-147-long-fetch-from-rows.md) | A long fetching accumulate from rows with a halo sent wrong values | fixed |
| [B150](bugs/bug-150-clearing-out-through-a-link.md) | Clearing out a directory of cutline's removed the user's files through a link | fixed |
| [B151](bugs/bug-151-delivery-through-a-link.md) | A file that was delivered again was written through a colleague's link | fixed |
| [B152](bugs/bug-152-another-users-last-run.md) | In a directory for everybody, another user's note of their last run counted as ours | fixed |
| [B153](bugs/bug-153-default-acl-refused-by-the-script.md) | job.sbatch refused its own directory under a default access control list | fixed |
| [B154](bugs/bug-154-own-directory-removed-as-journal.md) | A directory of the user's that a colleague gives the journal's name is removed | fixed |
| [B155](bugs/bug-155-test-joined-two-files.md) | A test joined the last line of one file to the first line of the next | fixed |
| [B310](bugs/bug-310-suspension-reaches-the-next-command.md) | `cutline suspend` also suspended the next command | fixed |
| [B311](bugs/bug-311-one-command-after-another.md) | A rank that ran one slow command after another was never saved | fixed |
| [B312](bugs/bug-312-fallocate-on-a-log.md) | Room that the job had allocated in a log was kept as another writer's lines | fixed |
| [B313](bugs/bug-313-deleted-file-in-a-renamed-directory.md) | A file that the job had deleted took the place of its output | fixed |
| [B314](bugs/bug-314-deleted-directory-of-several-ranks.md) | Ranks that held one deleted directory open no longer shared it after a restore | fixed |
| [B315](bugs/bug-315-rename-moves-another-file.md) | A rename that raced with another rank's was taken for a script's doing | fixed |
| [B375](bugs/bug-375-job-script-refuses-fresh.md) | `job.sbatch --fresh` always gave a usage error | fixed |
| [B390](bugs/bug-390-mremap-after-a-restore.md) | A mapping could not be grown after a restore | fixed |
| [B420](bugs/bug-420-loop-one-segment-behind.md) | A loop that had fallen one segment behind waited for ever in its last command | partly fixed |
| [B421](bugs/bug-421-file-server-returns-errors.md) | A file server that answered with errors for 45 s ended the run | fixed |
| [B422](bugs/bug-422-launcher-is-lost.md) | With `--hostfile`, the loss of the command's own machine stops the run | open |
| [B423](bugs/bug-423-open-input-edited.md) | An edit of an input that the job has open makes the next loss fatal | a stop with a cure, which is [a limit](../docs/limits.md) |
| [B424](bugs/bug-424-edit-before-the-large-copy.md) | An edit of a large output before its copy is done makes the next loss fatal | a stop with a cure, which is [a limit](../docs/limits.md) |
| [B425](bugs/bug-425-slow-gzip-and-a-commit.md) | A slow `gzip` that outlasted a commit stopped the run | fixed |
| [B440](bugs/bug-440-packed-scratch-files.md) | Blocks that were packed on one machine wrote to each other's scratch files | fixed |
| [B441](bugs/bug-441-clash-by-rename.md) | A file that was renamed to one of cutline's names was missing, with exit code 0 | fixed |
| [B442](bugs/bug-442-static-child-forgotten.md) | A static child was forgotten, and a notice ended its work for good | fixed |
| [B443](bugs/bug-443-names-like-a-hash.md) | A user's file with sixteen digits in its name passed for a journal's | fixed |
| [B450](bugs/bug-450-lines-doubled-behind-a-pipe.md) | A script that resumed its job doubled the earlier lines behind `tee` | [a limit](../docs/limits.md) is left |
| [B451](bugs/bug-451-chmod-makes-dir-pass-for-a-copy.md) | After `chmod -R`, the `--dir` of a killed job is taken for a copy | fixed |
| [B452](bugs/bug-452-long-heading-hides-an-emptied-log.md) | A script's heading passed for the job's earlier lines | [a limit](../docs/limits.md) is left |
| [B453](bugs/bug-453-slurm-node-without-its-directory.md) | A Slurm node that has lost its directory does not join the resumed step | partly fixed |
| [B460](bugs/bug-460-threads-make-their-file-again.md) | After a power cut, threads that made their file again stopped the run | fixed |
| [B461](bugs/bug-461-needless-copies.md) | An ordinary loss kept copies of the job's own bytes, and warned of them | fixed |
| [B470](bugs/bug-470-panic-in-a-container.md) | The command crashed at once in a container | fixed |
| [B471](bugs/bug-471-restart-file-replaced-by-another-rank.md) | After a power cut, a restart file that another rank had replaced passed for a delivery | fixed |
| [B472](bugs/bug-472-redone-work-sees-what-the-job-has-removed.md) | Redone work saw a file that another rank had removed | fixed |
| [B473](bugs/bug-473-ensemble-member-touches-a-large-input.md) | One member of an ensemble keeps another from being resumed | fixed |
| [B480](bugs/bug-480-own-writes-pass-for-an-edit.md) | On FUSE, the job's own writes passed for a script's edit | fixed |
| [B481](bugs/bug-481-open-made-twice.md) | An open that had made a read-only file failed after a restore | fixed |
| [B490](bugs/bug-490-stale-files-listed-at-the-end.md) | At the job's end a returned machine listed its old files as settled | fixed |
| [B491](bugs/bug-491-thawed-machine-does-not-rejoin.md) | A machine that is frozen across a suspension does not rejoin the resumed job | fixed |
| [B492](bugs/bug-492-ranks-stand-still-in-redone-work.md) | All ranks stood still for seconds at each snapshot of redone work | fixed |
| [B493](bugs/bug-493-needless-copies-and-warnings.md) | A rollback blames other programs where there were none | open |
| [B494](bugs/bug-494-snapshots-stay-in-a-hung-archive.md) | Snapshots stay in an archive that hangs at the job's end | open |
| [B495](bugs/bug-495-wrong-sum-between-power-cuts.md) | After two restores, calls on a deleted directory were denied | fixed |
| [B496](bugs/bug-496-frozen-neighbours-lock.md) | A restore waited for ever for a lock that a frozen machine held | fixed |
| [B497](bugs/bug-497-stale-id-in-a-path.md) | A rank's look at its own entry in `/proc` failed across a restore | fixed |
| [B498](bugs/bug-498-reopening-a-watched-file-is-slow.md) | After a restore, ranks that reopen one file for every record were slow on a busy disk | fixed |
| [B499](bugs/bug-499-full-disk-names-no-path.md) | A command that was started on a full disk named no path and no cure | partly fixed |
| [B520](bugs/bug-520-read-only-file-opened-twice.md) | An `open` that had made a read-only file failed after a restore | fixed |
| [B521](bugs/bug-521-own-change-under-another-name.md) | A resume was refused for an input that the job had changed under another name | fixed |
| [B522](bugs/bug-522-move-into-a-deleted-directory.md) | After a restore, a move into a deleted directory failed with another error | fixed |
| [B540](bugs/bug-540-scripts-bytes-are-saved.md) | A rollback took a script's edit for the snapshot's bytes | fixed |
| [B541](bugs/bug-541-finished-file-is-edited.md) | A short conversion was written over a file that had been finished again | fixed |
| [B600](bugs/bug-600-spare-left-out-for-a-flag.md) | A spare was left out because its ranks waited for a flag that no machine had | partly fixed |
| [B601](bugs/bug-601-rank-memory-in-the-soak.md) | A rank's memory grew in the soak | fixed |
| [B640](bugs/bug-640-ousted-run-stops-its-successor.md) | An ousted coordinator stopped machines of the run that had taken over | fixed |
| [B641](bugs/bug-641-input-replaced-before-its-pin.md) | An open input that was replaced just after the cut was read on in its new version | fixed |
| [B642](bugs/bug-642-kept-copies-are-not-named.md) | After a power cut, no warning led to the copy of a colleague's lines | fixed |
| [B643](bugs/bug-643-own-write-taken-for-an-edit.md) | After a power cut, the job's own write passed for an edit from outside | fixed |
| [B644](bugs/bug-644-own-file-in-a-renamed-directory.md) | After a power cut, the job's own file in a renamed directory passed for a delivery | fixed |
| [B645](bugs/bug-645-rotated-directory-taken-for-a-delivery.md) | A file in a rotated directory passed for a delivery | fixed |
| [B646](bugs/bug-646-borrowing-from-a-dead-disk.md) | A restore or a snapshot waited for a dead disk once for each chunk | fixed |
| [B647](bugs/bug-647-hung-disk-under-the-ledger.md) | A disk that hung under the ledger was not named | fixed |
| [B648](bugs/bug-648-notice-outlives-its-suspension.md) | A machine's notice outlived the suspension that it had asked for | fixed |
| [B649](bugs/bug-649-line-in-a-restored-log-ends-the-run.md) | A colleague's line in a restored log made the next restore stop for good | fixed |
| [B660](bugs/bug-660-guests-with-one-port.md) | An emulated machine of the NFS tests could not be reached | fixed |
| [B661](bugs/bug-661-lammps-prints-its-set-up-again.md) | A test took a line with a timing for a row of LAMMPS's table | fixed |
| [B662](bugs/bug-662-neighbours-files-taken-for-wrong-inputs.md) | A node took the files that its neighbour was restoring for wrong inputs | fixed |
| [B663](bugs/bug-663-commit-trimmed-another-disk.md) | A slow commit dropped the undo records of a disk that had just taken its own disk's place | fixed |
| [B664](bugs/bug-664-shared-memory-was-not-refused.md) | Ranks that share memory through a file were not refused | fixed |
| [B665](bugs/bug-665-rank-waits-for-others-notes.md) | On a file server, ranks waited half a minute at each snapshot for each other's notes | partly fixed |
| [B666](bugs/bug-666-refused-jobs-last-lines.md) | A job that was refused could lose the lines that it had printed | fixed |
| [B667](bugs/bug-667-lease-timer-overflows-a-small-stack.md) | The lease timer's signal overflowed a small signal stack | fixed |
| [B668](bugs/bug-668-line-inside-another-on-a-full-disk.md) | On a full disk, one line of a shared log got inside another | [a limit](../docs/limits.md) is left |
| [B670](bugs/bug-670-repeated-command-is-taken-for-an-answer.md) | A command that was given twice stopped a run whose output an archiver had taken | fixed |
| [B671](bugs/bug-671-redone-looks-crawl.md) | Redone work crawled through a directory with many files | fixed |
| [B672](bugs/bug-672-true-copy-is-removed-later.md) | A spare's true copy stopped the run when a script removed or replaced it later | fixed |
| [B673](bugs/bug-673-pipeline-is-taken-for-srun.md) | A pipeline within a Slurm task lost its lines when `srun` had gone | fixed |
| [B674](bugs/bug-674-same-delivery-twice-beside-an-archiver.md) | The same bytes, delivered twice beside an archiver, stop the run after a loss | open |
| [B675](bugs/bug-675-true-copy-that-nobody-had-read.md) | A spare's true copy stops the run if nothing had been read from its directory | open |
| [B680](bugs/bug-680-array-task-resumes-another.md) | A task of a job array resumed another task | fixed |
| [B681](bugs/bug-681-step-splits-over-a-stale-link.md) | The nodes of a step did not meet after a killed one had been cleared away | fixed |
| [B682](bugs/bug-682-edit-lost-in-a-copied-directory.md) | The user's change to a finished file was lost if the directory had been copied | fixed |
| [B690](bugs/bug-690-copy-lacks-a-raced-write.md) | A file that was built from the journal's copy lacked a write from before the cut | fixed |
| [B691](bugs/bug-691-write-outlasts-the-lease.md) | A frozen rank's long write could land after the rollback | fixed |
| [B692](bugs/bug-692-slow-server-never-vouches.md) | On a slow file server, not even the first line after a snapshot was vouched for | fixed |
| [B693](bugs/bug-693-child-keeps-the-disks-lock.md) | A child that was being started could keep an own disk's lock | fixed |
| [B700](bugs/bug-700-resume-reads-on-in-another-file.md) | `--resume` read on in the file that had replaced an open input | fixed |
| [B710](bugs/bug-710-unwritten-log-emptied.md) | A run was lost for a log that it had never written to | fixed |
| [B711](bugs/bug-711-free-buffer-taken-for-a-windows.md) | A free buffer of Open MPI's could pass for a window's | fixed |
| [B712](bugs/bug-712-snapshot-under-interval-off.md) | Deleting a large file ended a job that ran with `--interval off` | fixed |
| [B720](bugs/bug-720-reserve-at-the-programs-addresses.md) | The reserve takes addresses that the program is about to map again | fixed |
| [B721](bugs/bug-721-slow-reading-of-a-partly-copied-rank.md) | A rank with a partial reserve is read slowly from end to end | fixed |
| [B722](bugs/bug-722-killed-for-memory-beside-a-reserve.md) | A rank that grows in one call can be killed for the memory that is held ready for a snapshot | open |
| [B740](bugs/bug-740-thawed-coordinator-blocks-the-resume.md) | A coordinator that thaws during a resume makes the others wait for the old ledger | fixed |
| [B741](bugs/bug-741-input-on-another-file-system-has-no-pin.md) | A loss stops the run if an open input on another file system than the journal has been replaced | a stop with a cure, which is [a limit](../docs/limits.md) |
| [B750](bugs/bug-750-write-acknowledged-by-a-lone-voter.md) | A lone etcd voter acknowledged writes that only its own disk held | fixed |
| [B751](bugs/bug-751-promotion-that-no-tender-wrote-down.md) | The ledger stopped for good if one of two disks was lost just after a promotion | fixed |
| [B752](bugs/bug-752-ledger-known-to-its-founder-alone.md) | A new ledger acknowledged writes before a second disk knew that it existed | fixed |
| [B755](bugs/bug-755-own-removal-is-taken-for-a-scripts.md) | A job that had removed a file of its own was stopped for a script that did not exist | fixed |
| [B756](bugs/bug-756-input-never-got-its-hash.md) | A resume was refused for an input that nobody had changed, because it had never got its hash | fixed |
| [B757](bugs/bug-757-placed-file-is-taken-for-replaced.md) | A second restore of one snapshot took an open file that had followed its rank for a replaced one | fixed |
| [B765](bugs/bug-765-greedy-script-stops-the-run.md) | A script that takes half-made files stopped the run once | open |
| [B766](bugs/bug-766-own-file-in-a-swapped-directory.md) | After a power cut, the job's own file in a swapped directory passed for a delivery | fixed |
| [B770](bugs/bug-770-zeros-in-a-file-that-was-emptied.md) | A rollback put zeros into a file that another program had emptied | fixed |
| [B771](bugs/bug-771-separate-records-cost-a-snapshot.md) | Ranks that wrote separate records of one file lost a snapshot now and then | fixed |
| [B775](bugs/bug-775-restorer-taken-for-the-program.md) | A restored rank could take the restorer for its own program | fixed |
| [B776](bugs/bug-776-tests-with-one-address.md) | Two tests could give their daemons the same ports or addresses | fixed |
| [B777](bugs/bug-777-text-file-busy.md) | A test could not start a program that it had just copied | fixed |
| [B790](bugs/bug-790-full-disk-as-a-segment-ends.md) | A segment that ends on a full own disk leaves no note of where its files are | fixed |
| [B792](bugs/bug-792-own-file-is-delivered-again.md) | After a power cut, redone work finds a file that the lost work made later | fixed |
| [B793](bugs/bug-793-unsynced-old-bytes-pass-for-damage.md) | A power cut during a snapshot makes a sound journal pass for damaged | fixed |
| [B805](bugs/bug-805-freeze-at-a-fault-point.md) | A node that a test had frozen at a fault point ran on past it | fixed |
| [B806](bugs/bug-806-stale-copy-replaced-at-once.md) | A spare's stale copy passed if a true one took its place just after it was read | fixed |
| [B807](bugs/bug-807-nodes-of-one-host-in-other-directories.md) | Nodes of one host, each in a directory of its own, read other inputs beside it | fixed |
| [B808](bugs/bug-808-inputs-exchanged-after-a-rollback.md) | Redone work read inputs that somebody had exchanged after the rollback | fixed |
| [B815](bugs/bug-815-second-answer-before-a-further-loss.md) | A script's second answer went unnoticed if a further loss came before it was read | fixed |
| [B816](bugs/bug-816-restored-rank-gets-into-a-half-made-append.md) | A restored rank that had been waiting for room in another file got into a half-made append | fixed |
| [B830](bugs/bug-830-input-in-shared-memory.md) | Redone work read a later version of an input that lay in /dev/shm | fixed |
| [B831](bugs/bug-831-ranks-in-turns-are-taken-for-a-farm.md) | Ranks that read a staged input in fixed turns are stopped if their messages hold a timer | open |
| [B832](bugs/bug-832-waiting-delivery-taken-for-an-output.md) | A delivery that was waiting at a snapshot passed for the job's output, and a later one was skipped after a power cut | fixed |
| [B833](bugs/bug-833-waiting-delivery-stops-the-run.md) | A delivery that is waiting under a reused name at a loss stops the run | the wrong result is fixed; a stop is left |
| [B834](bugs/bug-834-lines-during-a-rollback.md) | A colleague's lines that came during a rollback were neither in the log nor in a copy | partly fixed |
| [B835](bugs/bug-835-closed-input-counts-as-open.md) | After a power cut, a small input that the job had just closed counts as open | a stop with a cure, which is [a limit](../docs/limits.md) |
| [B840](bugs/bug-840-own-window-with-different-units.md) | A one-sided call on a rank's own window went to the wrong cell | fixed |
| [B841](bugs/bug-841-accumulates-overtake-each-other.md) | One rank's accumulates overtook each other | fixed |
| [B842](bugs/bug-842-matched-receive-of-rows.md) | On MPICH, a matched receive into whole rows crashed | fixed |
| [B843](bugs/bug-843-window-of-pairs.md) | One-sided accumulates of `MPI_DOUBLE_INT` and its like were garbled | fixed |
| [B844](bugs/bug-844-requests-on-a-window-crawl.md) | A rank slept for each one-sided request that had finished | fixed |
| [B845](bugs/bug-845-ordered-read-in-a-read-only-directory.md) | `MPI_File_read_ordered` read nothing from an input in a read-only directory | fixed |
| [B846](bugs/bug-846-window-is-not-served-outside-mpi.md) | A rank that waits outside MPI for another's `MPI_Put` waits for ever | open |
| [B850](bugs/bug-850-ssh-host-acts-as-fresh.md) | By ssh, a job whose snapshots were gone started anew among its own files | fixed |
| [B851](bugs/bug-851-ssh-loop-on-a-full-archive.md) | By ssh, a loop with a full archive skipped its second run | fixed |
| [B852](bugs/bug-852-end-that-could-not-be-noted.md) | A job's 0 was returned twice if the disk of `--dir` was full at its end | fixed |
| [B853](bugs/bug-853-old-archive-doubles-the-output.md) | An archive that is put back from a backup doubles the output of a job on one machine with `--local` | fixed |
| [B854](bugs/bug-854-lost-lines-are-forgotten-by-a-suspension.md) | Lines that could not be written are forgotten by a suspension, and the resumed job returns 0 | fixed |
| [B855](bugs/bug-855-second-task-on-a-node.md) | Under `srun`, a node's second task returned 0 although its job had never run | fixed |
| [B856](bugs/bug-856-requeued-on-another-node-starts-anew.md) | A job on one machine whose `--dir` is not there starts anew among its own files, without a word | [a limit](../docs/limits.md) is left |
| [B857](bugs/bug-857-suspended-machines-return-anothers-0.md) | With a site's etcd, machines on which a job had been suspended returned its 0 for the next segment | fixed |
| [B858](bugs/bug-858-clearing-up-removes-what-was-set-aside.md) | What a rollback has set aside is deleted at exit 0 under Slurm, and by a loop's next command | fixed |
| [B859](bugs/bug-859-input-of-another-command.md) | A job with no standard input read that of an earlier command which had never run | fixed |
| [B860](bugs/bug-860-second-writer-of-an-emptied-file.md) | A rollback kept the lost work's bytes, or zeros, in a file that another program had emptied | fixed |
| [B861](bugs/bug-861-answer-prepared-before-the-loss.md) | A script's second answer went unnoticed if its file had been written before the loss | fixed |
| [B862](bugs/bug-862-append-cut-short-loses-every-race.md) | One spell of a full disk could end the run after sixteen restores | fixed |
| [B863](bugs/bug-863-edit-of-a-renamed-input.md) | A new command missed an edit of an input that the job had only renamed, linked or given another mode | fixed |
| [B870](bugs/bug-870-file-call-overflows-a-signal-stack.md) | A file call overflowed a signal stack of 8 KiB | fixed |
| [B871](bugs/bug-871-realpath-of-the-program.md) | `realpath("/proc/self/exe")` could fail after a restore | fixed |
| [B895](bugs/bug-895-job-script-takes-the-programs-fresh.md) | After `--ntasks`, the job script takes the program's `--fresh` for its own | fixed |
| [B896](bugs/bug-896-restarted-script-stops-at-a-finished-segment.md) | A restarted script stops at a finished segment, if its segments have only archives of their own | fixed |
| [B897](bugs/bug-897-host-that-missed-a-retry-ends-the-job.md) | A host that has missed a `--retry` ends the resumed job with the old exit code | fixed |
| [B898](bugs/bug-898-retry-of-a-step-with-no-archive.md) | `--retry` does not find the commit of a Slurm step with no archive | fixed |
| [B899](bugs/bug-899-verify-does-not-miss-the-journal.md) | `verify` says that all is well although the undo records are gone | fixed |
| [B900](bugs/bug-900-renamed-input-is-edited-during-the-run.md) | A new command can still miss an edit of an input that the job has renamed, linked or given another mode | fixed |
| [B901](bugs/bug-901-written-file-is-emptied.md) | A rollback can keep the lost work's bytes in a written file that another program has emptied | fixed |
| [B902](bugs/bug-902-own-write-on-tmpfs-passes-for-an-edit.md) | On tmpfs, a restore can take a file that only the job has changed for an edited input | fixed |
| [B905](bugs/bug-905-scattered-accumulate-is-overtaken.md) | An accumulate into many scattered cells was overtaken by the next one | fixed |
| [B906](bugs/bug-906-long-fetch-of-pairs-on-mpich.md) | On MPICH, a long fetch of pairs lost its end | fixed |
| [B910](bugs/bug-910-late-spare-runs-the-job-again.md) | A spare that came after the end of a resumed job ran it again | fixed |
| [B911](bugs/bug-911-directories-of-inputs-exchanged.md) | Redone work read inputs whose directories somebody had exchanged after the rollback | fixed |
| [B912](bugs/bug-912-second-task-with-other-inputs.md) | A node's second task still returned 0 if it differed only in its input or a variable, or came late | fixed |
| [B913](bugs/bug-913-interrupted-machines-return-anothers-0.md) | With a site's etcd, machines that have left an unfinished job return its 0 for the next segment | fixed |
| [B914](bugs/bug-914-shared-input-behind-a-link.md) | A resume on one host stopped at a shared input behind a link | fixed |
| [B915](bugs/bug-915-fresh-by-ssh-counts-twice.md) | By ssh, `--fresh` counted again for hosts that came back empty | fixed |
| [B916](bugs/bug-916-size-of-a-stale-copy.md) | After a move, the size of a spare's stale file is not checked | fixed |
| [B920](bugs/bug-920-twin-that-is-ending.md) | A job stopped because the same command beside it was just ending | fixed |
| [B921](bugs/bug-921-stale-host-after-a-killed-command.md) | By ssh, a host that has missed a `--retry` can end the resumed job with the old exit code | fixed |
| [B922](bugs/bug-922-link-to-another-known-directory.md) | A resumed job read another input through a link that led elsewhere | fixed |
| [B923](bugs/bug-923-retry-without-its-dir.md) | `--retry` of a job on one machine whose `--dir` was not there started anew | fixed |
| [B930](bugs/bug-930-ranks-give-way-one-after-the-other.md) | After a restore, ranks that appended in turn stood still for two seconds each | fixed |
| [B931](bugs/bug-931-pin-looks-like-a-second-answer.md) | cutline's own pin made an untouched input look like a script's second answer | fixed |
| [B932](bugs/bug-932-copied-directory-loses-an-input.md) | In a copy of an own directory, an input that the lost work had renamed does not come back | fixed |
| [B933](bugs/bug-933-second-restore-forgets-its-doubts.md) | A second restore of one snapshot accepted a new disk's stale input | fixed |
| [B940](bugs/bug-940-long-put-of-structures-on-mpich.md) | On MPICH, a long put or get of structures lost its end | fixed |
| [B941](bugs/bug-941-ordered-write-in-a-read-only-directory.md) | `MPI_File_write_ordered` wrote nothing to a file in a read-only directory | fixed |
| [B950](bugs/bug-950-link-to-a-dead-mount.md) | A link beside the working directory to a dead mount held up the first snapshot | fixed |
| [B951](bugs/bug-951-link-repointed-after-the-first-snapshot.md) | A resumed job read old data through a link that had been pointed elsewhere | fixed |
| [B952](bugs/bug-952-answer-with-two-names.md) | A second answer with two names passed behind anybody's link | fixed |
| [B953](bugs/bug-953-running-twin-has-lost-its-lock.md) | A running job whose node was paused and replaced can stop the same command beside it | fixed |
| [B960](bugs/bug-960-mpich-4-0-is-no-longer-refused.md) | On MPICH 4.0 a long fetch of pairs lost its end again | fixed |
| [B961](bugs/bug-961-second-restore-doubts-a-delivery.md) | An input that is delivered to a replaced disk stops the job at a second restore | fixed |
| [B962](bugs/bug-962-two-links-to-a-shared-input.md) | A shared input behind two links stopped a job whose first tree had gone | fixed |
| [B970](bugs/bug-970-sync-makes-a-frozen-disk-pass-for-slow.md) | A frozen disk passes for a slow one while any program calls `sync` | fixed |
| [B971](bugs/bug-971-cluster-killed-at-its-end.md) | A cluster that dies at its very end keeps its journal | open |
| [B972](bugs/bug-972-node-dies-while-it-removes-the-journal.md) | A node that is killed while it removes the journal leaves the rest | open |
| [B973](bugs/bug-973-log-comes-after-the-last-copy.md) | After a power cut, a colleague's lines can be taken out of a log with no copy | fixed |
| [B974](bugs/bug-974-own-file-comes-back.md) | Under heavy load on the disk, a job that shuffles its files got a wrong listing after a loss | fixed |
| [B975](bugs/bug-975-own-file-edited-in-place.md) | Redone work once took a file that only the job writes for edited | fixed |
| [B976](bugs/bug-976-warming-takes-all-fragmented-memory.md) | On a machine with fragmented memory, a snapshot took 80 s and many times the rank's memory | fixed |
| [B977](bugs/bug-977-rank-that-signals-itself-hangs.md) | A rank that keeps signalling its own threads hung once after four restores | fixed |
| [B978](bugs/bug-978-disk-replaced-under-a-live-node.md) | A test could not remove a disk on which its first node was still writing | fixed |
| [B979](bugs/bug-979-listing-of-a-deleted-directory.md) | Listing a directory that has just been deleted costs a rollback | fixed |
| [B980](bugs/bug-980-listing-of-tmp-stops-the-run.md) | A job that lists `/tmp` stops after a power cut | fixed unless it lists very often |
| [B981](bugs/bug-981-from-undoes-confirmed-files.md) | Going back to a stall's older commit undoes confirmed files | fixed |
| [B982](bugs/bug-982-open-input-grows.md) | Redone work reads what was appended to an open input | partly fixed |
| [B983](bugs/bug-983-signal-would-end-the-deadlock.md) | A wait that a signal would end is taken for a deadlock | fixed |
| [B984](bugs/bug-984-tidying-harms-the-journal.md) | Tidying the working directory harms the journal | fixed |
| [B985](bugs/bug-985-returning-machine-is-left-out.md) | A machine that comes back is left out for an edit that nobody made | open |
| [B985](bugs/bug-985-append-by-a-flag-gets-a-wrong-receipt.md) | An append by `RWF_APPEND` gets a wrong receipt | fixed |
| [B986](bugs/bug-986-mixed-fortran-passes-the-swap.md) | Mixed Fortran passes the check for a swapped MPI | fixed |
| [B987](bugs/bug-987-resume-undoes-a-signal.md) | A resume undoes a forwarded signal | fixed |
| [B988](bugs/bug-988-delivery-lost-in-two-rollbacks.md) | A delivery is skipped after a rollback to a newer commit and one to an older | fixed |
| [B989](bugs/bug-989-from-finds-later-files.md) | `--from` finds files that answer the given-up work | fixed |
| [B990](bugs/bug-990-exchanged-directory-is-listed.md) | Redone work lists a directory that a script has exchanged | partly fixed |
| [B991](bugs/bug-991-edit-under-a-duplicated-descriptor.md) | An edit in place is missed under a duplicated descriptor | fixed |
| [B992](bugs/bug-992-sender-of-a-signal.md) | After a restore, a rank's own signal named another sender | fixed |
| [B1000](bugs/bug-1000-restore-undoes-taskset.md) | A restore undoes a wrapper's `taskset` | fixed |
| [B1010](polls-and-the-pause.md) | A rank that polls a file waits behind a snapshot's writes | partly fixed |
| [B1015](bugs/bug-1015-variable-of-a-machine.md) | A variable that differs between machines stops a resume | [a limit](../docs/limits.md) is left |
| [B1016](bugs/bug-1016-slow-link-costs-a-restore.md) | A link with 3 s of delay costs a restore | fixed |
| [B1025](bugs/bug-1025-notice-interrupts-a-call.md) | A dropped notice failed a call with `EINTR` | fixed |
| [B1026, B1711](bugs/bug-1026-signal-misses-children.md) | A forwarded signal missed a rank's children | fixed |
| [B1027](bugs/bug-1027-line-during-a-rollback.md) | A colleague's line during one rollback stops the next | fixed |
| [B1029](bugs/bug-1029-program-closes-our-descriptor.md) | A program closes or replaces a descriptor of the checkpointer's | fixed |
| [B1030](bugs/bug-1030-correction-in-place.md) | A rollback undid a script's correction of a file of lost work | partly fixed |
| [B1031](bugs/bug-1031-delivery-into-a-removed-directory.md) | A delivery into a directory that the lost work made and removed is lost | fixed |
| [B1036](bugs/bug-1036-stale-pages-stop-a-restore.md) | On NFS, a file that one machine writes and another holds open stopped a restore | fixed |
| [B1038](bugs/bug-1038-stale-pages-saved-as-old-bytes.md) | On NFS, the journal saved stale pages as a file's old bytes | fixed |
| [B1039](bugs/bug-1039-placeholder-of-a-pin.md) | On NFS, what was left of a pin passed for a user's hard link | fixed |
| [B1045](bugs/bug-1045-spoiled-cut-passes-for-an-edit.md) | A snapshot that is given up makes the job's own log pass for edited | fixed |
| [B1050](bugs/bug-1050-own-truncation-passes-for-a-read.md) | The job's own truncation passes for a script's read | fixed |
| [B1051](bugs/bug-1051-model-finds-cutlines-copies.md) | The model finds cutline's copies among its files | fixed |
| [B1053](bugs/bug-1053-journal-stays-after-the-end.md) | A job that has ended leaves its journal behind | fixed |
| [B1101](bugs/bug-1101-shutdown-takes-both-copies.md) | Machines that are shut down take both copies of a piece along | fixed |
| [B1102](bugs/bug-1102-shutdown-takes-the-ledger.md) | Machines that are shut down take the ledger's quorum along | fixed |
| [B1103](bugs/bug-1103-going-back-to-a-damaged-snapshot.md) | Going back gives up the intact commit for a damaged one | fixed |
| [B1104](bugs/bug-1104-going-back-to-a-deleted-input.md) | Going back to an input that is gone loses the newest commit too | partly fixed |
| [B1105](bugs/bug-1105-fresh-deletes-the-users-directories.md) | `--fresh` deletes the user's own directories in the archive | fixed |
| [B1106, B1109, B1110](bugs/bug-1106-purged-archive-passes-for-whole.md) | What has been purged still counts as saved | fixed |
| [B1107, B1108](bugs/bug-1107-slurm-step-ignores-its-nodes-copies.md) | A Slurm step deletes, or ignores, the only good copies on its nodes | fixed |
| [B1111, B1116](bugs/bug-1111-output-settles-early.md) | `--settle-after` lets output settle early | fixed |
| [B1112, B1113](bugs/bug-1112-courier-without-a-note.md) | A node that sees no note empties its part of the archive, or archives to its own disk | fixed |
| [B1115](bugs/bug-1115-committed-output-of-given-up-work.md) | Committed output keeps the lines of work that is given up | fixed |
| [B1117](bugs/bug-1117-metrics-stay-on-the-first-segment.md) | The metrics stay on a chain's first segment | fixed |
| [B1120](bugs/bug-1120-job-submitted-from-a-step.md) | A job that is submitted from inside a step runs on one node | fixed |
| [B1121](bugs/bug-1121-sigterm-kills-the-ssh-clients.md) | SIGTERM to a job that uses ssh says "suspended", and saves nothing | fixed |
| [B1122](bugs/bug-1122-requeued-job-starts-afresh.md) | A requeued job of one node starts afresh again | fixed |
| [B1123](bugs/bug-1123-chain-runs-extra-segments.md) | A chain runs segments that nobody asked for | fixed |
| [B1124](bugs/bug-1124-multi-prog-arguments.md) | A `--multi-prog` file gives other arguments than under srun | fixed |
| [B1125](bugs/bug-1125-ranks-get-other-variables.md) | Ranks get other variables than from their launcher | fixed |
| [B1126](bugs/bug-1126-changed-variable-hidden.md) | A resume misses a changed variable that one program overrides | fixed |
| [B1127](bugs/bug-1127-next-command-waits-for-a-dead-node.md) | After a survived loss, a script's next command waits for the dead node | fixed |
| [B1128](bugs/bug-1128-alarm-and-urgent-vanish.md) | SIGALRM and SIGURG vanish under Slurm | fixed |
| [B1129](bugs/bug-1129-signal-kills-the-job-scripts-step.md) | SIGUSR2 kills the step of job.sbatch | fixed |
| [B1130 and B1343](bugs/bug-1130-commands-share-a-directory.md) | The commands of an allocation all use `.cutline` | open |
| [B1140](bugs/bug-1140-put-lands-in-another-window.md) | On MPICH a put landed in another window | fixed |
| [B1141](bugs/bug-1141-file-call-overruns-a-small-stack.md) | A file call overran a small stack | fixed |
| [B1142](bugs/bug-1142-large-counts-are-not-seen.md) | MPI's forms with large counts were not intercepted | fixed |
| [B1143](bugs/bug-1143-cut-makes-a-read-short.md) | A snapshot cut reads of random bytes and zeros short | fixed |
| [B1144](bugs/bug-1144-probes-make-no-progress.md) | On Open MPI 5 a loop of probes made no progress | fixed |
| [B1145](bugs/bug-1145-dropped-tables-turn-to-zeros.md) | After a restore, dropped pages of the program's own tables came back as zeros | fixed |
| [B1149](bugs/bug-1149-thread-is-pinned-to-an-old-core.md) | A new OpenMP thread was pinned to a core that the rank no longer had | fixed |
| [B1160](bugs/bug-1160-power-cut-shows-a-files-future.md) | After a power cut, a file that the job has read and then written shows its future | fixed |
| [B1161](bugs/bug-1161-power-cut-shortens-a-read.md) | After a power cut a read ends early | fixed |
| [B1162](bugs/bug-1162-own-link-shows-the-future.md) | After a loss, the job's own link shows the future | fixed |
| [B1163](bugs/bug-1163-own-rewrite-passes-for-an-answer.md) | After a loss, rewriting a restart file passes for a script's answer | fixed |
| [B1164 and B999](bugs/bug-1164-own-directory-passes-for-an-answer.md) | After a loss, the job's own rename of a directory passes for a script's answer | fixed |
| [B1165](bugs/bug-1165-own-relinked-input-blocks-the-resume.md) | A job that has moved its own link to an input is not resumed | fixed |
| [B1166](bugs/bug-1166-power-cut-changes-the-result.md) | A power cut changes the result of a job that is alone | fixed |
| [B1167](bugs/bug-1167-mended-input-is-replayed-stale.md) | An input that was refused, and then mended, is replayed stale | fixed |
| [B1168](bugs/bug-1168-temporary-files-stay-behind.md) | On one machine, files in `$TMPDIR` do not reach the next allocation | mostly fixed |
| [B1169](bugs/bug-1169-oldest-restart-looks-the-newest.md) | A rollback makes the oldest restart file look the newest | partly fixed |
| [B1170](bugs/bug-1170-rollback-fills-holes.md) | A rollback turns holes into data | fixed |
| [B1171](bugs/bug-1171-times-before-1970.md) | A rollback loses times before 1970 | fixed |
| [B1172](bugs/bug-1172-forty-locked-files.md) | Forty locked files stop all commits | fixed |
| [B1173](bugs/bug-1173-full-disk-for-kept-files.md) | A full disk for kept files ends the run | fixed |
| [B1174](bugs/bug-1174-rollback-writes-above-the-job.md) | A rollback writes far above the job's files, and the job's own changes are blamed on another program | fixed |
| [B1180](bugs/bug-1180-old-output-passes-for-the-jobs.md) | Any old output, and any file with its size and time, passes for the job's own | partly fixed |
| [B1181](bugs/bug-1181-confirm-believes-a-cache.md) | `confirm` believed its own client's stale cache | fixed |
| [B1183](bugs/bug-1183-failed-calls-are-not-noted.md) | Calls that failed are not noted, and a missing log of reads counts as empty | partly fixed |
| [B1184](bugs/bug-1184-rotated-log-loses-the-run.md) | After a log's rotation, a loss left only `--fresh` | fixed |
| [B1185](bugs/bug-1185-growing-input-stops-the-restore.md) | An input that is still growing stops the restore | fixed |
| [B1186](bugs/bug-1186-staged-input-stops-a-restore.md) | A staged input, or a stranger's file in a listed `/tmp`, stops a restore | open |
| [B1200](bugs/bug-1200-drain-restores-for-ever.md) | A drain beside a slow spare restores for ever | fixed |
| [B1201](bugs/bug-1201-spare-cannot-fetch.md) | A restore waits in silence for a spare that cannot fetch | fixed |
| [B1202](bugs/bug-1202-packing-before-the-first-commit.md) | `--pack` does nothing before the first commit | fixed for jobs on shared disks |
| [B1203](bugs/bug-1203-cut-off-spares-seize-the-job.md) | Two cut-off spares seize the job again and again | fixed |
| [B1204](bugs/bug-1204-healthy-side-of-a-cut-is-moved.md) | The healthy side of a cut is moved until no spare is left | fixed |
| [B1205](bugs/bug-1205-slow-disk-keeps-its-vote.md) | A spare with a slow disk keeps its vote | fixed |
| [B1206](bugs/bug-1206-full-rack-stops-all-commits.md) | A full disk on a rack's only machine stops all commits | fixed |
| [B1207](bugs/bug-1207-new-coordinator-forgets.md) | A new coordinator starts the interval again, and forgets a drain | fixed |
| [B1208](bugs/bug-1208-lossy-link-is-never-left.md) | A machine that loses packets keeps its ranks | fixed |
| [B1220](bugs/bug-1220-short-memory-gives-snapshots-up.md) | With memory nearly full, snapshots are given up | fixed, but for the pause |
| [B1300](bugs/bug-1300-slow-ledger-hides-a-death.md) | A slow ledger hides a death | fixed |
| [B1301](bugs/bug-1301-far-machine-is-never-named.md) | A machine whose round trip exceeds 1 s is never called slow, and keeps its ranks | fixed |
| [B1302](bugs/bug-1302-wrong-clock-gives-up-the-newer-job.md) | After `--fresh` under a wrong clock, machines give up the newer job for the discarded one | fixed |
| [B1303](bugs/bug-1303-forgotten-output-connection-holds-the-end.md) | An output connection that a firewall has forgotten holds the job's end up in silence, and drops an abort's message | fixed |
| [B1304](bugs/bug-1304-corrected-clock-stays-wrong-in-the-job.md) | A clock that was wrong when an agent started stays wrong in the job: no stale-commit alert, and `--settle-after` settles at once | fixed |
| [B1320](bugs/bug-1320-window-sync-serves-nobody.md) | On Intel MPI, waiting for a flag with `MPI_Win_sync` hung | fixed |
| [B1321, B1322, B1323](bugs/bug-1321-locks-are-forgotten.md) | A lock of `flock` was forgotten while it was held | fixed |
| [B1324](bugs/bug-1324-frozen-rank-keeps-its-lock.md) | A frozen node's rank keeps a lock file, and the job hangs in silence or stops with 65 | fixed within one kernel |
| [B1325, B1326](bugs/bug-1325-threads-share-an-offset.md) | Threads that shared a descriptor lost their place at a cut | fixed |
| [B1340, B1350](bugs/bug-1340-passing-read-errors.md) | A read error that passes is taken for lasting damage | fixed |
| [B1341](bugs/bug-1341-hung-archive-stops-commits-after-a-restore.md) | After a restore, a hung archive stops all commits, suspensions and the job's end | fixed |
| [B1342](bugs/bug-1342-hung-archive-uses-up-the-threads.md) | A hung archive uses up the coordinator's threads | fixed |
| [B1344](bugs/bug-1344-failed-qstat-drops-the-time-limit.md) | One failed `qstat` turns the suspension before the time limit off | fixed |
| [B1345](bugs/bug-1345-new-bundle-refuses-a-resume.md) | An install with another bundled MPI refused a suspended job's resume | fixed |
| [B1346](bugs/bug-1346-unreadable-index-loses-its-packs.md) | A passing read error costs archived snapshots their packs | fixed |
| [B1347](bugs/bug-1347-resume-on-another-network-waits-for-ever.md) | A resume on another network never elects a leader, and one dead host makes cutline change the network | fixed |
| [B1348](bugs/bug-1348-app-files-and-later-mca.md) | App files, and an `--mca` after a colon, give ranks something else than under Open MPI | fixed |
| [B1349](bugs/bug-1349-doctor-passes-a-dir-that-run-refuses.md) | `doctor` passes a `--dir` that `run` refuses | fixed |
| [B1361](bugs/bug-1361-own-link-turns-the-replay-off.md) | Once the job has moved a link on the way, redone work is shown a script's later delivery | fixed |
| [B1363](bugs/bug-1363-marked-input-is-read-in-a-later-version.md) | After a power cut, an input that the job has only marked is read in its later version | fixed |
| [B1364](bugs/bug-1364-own-moves-pass-for-a-taken-file.md) | A job's own new directory makes its old file pass for another program's | fixed |
| [B1372, B1373](bugs/bug-1372-packed-blocks-pass-for-peers.md) | Blocks that are packed before the first commit pass for having begun together | fixed |
| [B1375](bugs/bug-1375-packed-job-cannot-be-drained.md) | A packed job refuses a drain beside an idle, healthy machine, and gives a false reason | fixed |
| [B1380, B1381 and B1382](bugs/bug-1381-a-second-default-directory.md) | A second default directory hid a job from the next command | fixed |
| [B1383](bugs/bug-1383-refusal-before-the-hand-over.md) | A new refusal of a launch line came before the hand-over | fixed |
| [B1384](bugs/bug-1384-old-nodes-lack-a-piece.md) | A step on its old nodes stops, though it may go on from the archive | fixed |
| [B1385](bugs/bug-1385-old-nodes-resume-a-stale-commit.md) | Old nodes resume a stale commit while the archive is away | fixed |
| [B1390 and B1391](bugs/bug-1391-own-change-is-hidden-after-a-commit.md) | After a loss and a commit, the job's own change is hidden from it | fixed |
| [B1393](bugs/bug-1393-retry-after-mkdir-has-no-safe-way-on.md) | After making a missing output directory, the advice of `--retry` leads to doubled records | fixed |
| [B1430](bugs/bug-1430-snapshot-misses-a-removed-directory.md) | A snapshot is given up because a rank has just removed a directory | fixed |
| [B1450](bugs/bug-1450-cut-overruns-a-nearly-full-stack.md) | A cut overruns a nearly full stack | partly fixed |
| [B1470](bugs/bug-1470-two-ranks-win-one-rename.md) | Two ranks are told that they have won one rename | fixed |
| [B1471](bugs/bug-1471-link-revives-a-deleted-file.md) | `link` succeeds on a file that another rank has deleted | fixed |
| [B1472](bugs/bug-1472-open-meets-cutlines-lease.md) | An `open` with `O_NONBLOCK` fails on cutline's lease | fixed |
| [B1473](bugs/bug-1473-lock-wait-never-gets-edeadlk.md) | `F_SETLKW` never returns `EDEADLK` | partly fixed |
| [B1482](bugs/bug-1482-payu-after-a-requeue.md) | With the payu recipe, a requeue stopped the run, and the next one too | fixed |
| [B1485](bugs/bug-1485-array-tasks-share-a-directory.md) | An array's tasks on one node share a directory | open |
| [B1486](bugs/bug-1486-job-script-cannot-go-back.md) | job.sbatch refused `--from N`, and a longer chain | fixed |
| [B1487](bugs/bug-1487-announced-commit-is-dropped-under-slurm.md) | Under Slurm, a commit that is announced just before all nodes die is dropped | fixed |
| [B1490](bugs/bug-1490-drain-returns-before-the-vote-is-gone.md) | `drain` returns while the drained machine still votes | fixed |
| [B1491](bugs/bug-1491-node-that-fails-to-start.md) | An I/O error while local nodes start leaves the command waiting | fixed |
| [B1492](bugs/bug-1492-passing-read-error-ends-the-run.md) | Read errors of a few seconds in a restore end the run with 65 | fixed |
| [B1493](bugs/bug-1493-drain-claims-success.md) | `drain` claims success if the job stops meanwhile | fixed |
| [B1500, B1501, B1502](bugs/bug-1500-edge-of-a-travelling-tmpdir.md) | Links, scripts and staged inputs in a `$TMPDIR` that travels | fixed |
| [B1503](bugs/bug-1503-paths-that-miss-a-moved-tmpdir.md) | Symbolic links, `statfs` and `listxattr` do not follow a moved `$TMPDIR` | fixed |
| [B1504, B1505](bugs/bug-1504-proofs-of-descriptors.md) | Proving whose a descriptor is holds a rank up, or closes another thread's | fixed |
| [B1506](bugs/bug-1506-own-scratch-file-passes-for-an-input.md) | The job's own scratch file in `$TMPDIR` passes for a changed input | fixed |
| [B1507](bugs/bug-1507-settle-after-moves-a-tmpdir.md) | With `--settle-after`, a saved job leaves a `$TMPDIR` that is still there | fixed |
| [B1510](bugs/bug-1510-hand-over-with-corrected-variables.md) | A job was handed to its build without the variables that had placed it | fixed |
| [B1511](bugs/bug-1511-one-node-and-several.md) | A job that came from one node to several, or back, began again | partly fixed |
| [B1512](bugs/bug-1512-output-through-a-colleagues-link.md) | Events, a report and the job script's error file followed another user's link | fixed |
| [B1513](bugs/bug-1513-warning-while-etcd-starts.md) | A healthy start on busy machines warned that it was waiting for etcd | fixed |
| [B1514](bugs/bug-1514-job-script-loses-variables.md) | After `sbatch --export=LIST`, the ranks of `job.sbatch` had no `$SEGMENT` | fixed |
| [B1540](bugs/bug-1540-both-sides-of-a-cut-run-the-job.md) | Two sides of a cut that could both run the job take it from each other for ever | fixed |
| [B1541](bugs/bug-1541-rack-out-of-reach-stops-all-commits.md) | A host that cannot reach the only other rack stops all commits | fixed |
| [B1542](bugs/bug-1542-restore-keeps-a-slow-source.md) | A restore keeps fetching from a slow holder after a healthy one has come back | fixed |
| [B1543](bugs/bug-1543-host-reaches-too-few-disks.md) | Ranks stay on a host that reaches too few disks for their copies | fixed |
| [B1544](bugs/bug-1544-relay-to-a-slow-disk.md) | A snapshot waits for a slow disk to which a full one has handed its piece | fixed |
| [B1545, B1546, B1547](bugs/bug-1545-sieges-that-stop-the-commits.md) | Faults that last, and still stop all commits beside healthy machines | fixed |
| [B1550](bugs/bug-1550-another-jobs-pin-passes-for-a-name.md) | An abandoned job's journal in `$TMPDIR` stops another job for good | fixed |
| [B1551](bugs/bug-1551-file-comes-back-across-the-edge.md) | A file that is renamed into `$TMPDIR` and back is set aside | fixed |
| [B1552](bugs/bug-1552-sparse-temporary-file.md) | A huge sparse file in a `$TMPDIR` that travels holds snapshots up | fixed |
| [B1570, B1572](bugs/bug-1570-cure-skips-a-rollback.md) | The refusal of a hard link stops `git clone`, and its cure skips a rollback | fixed |
| [B1571](bugs/bug-1571-cleaned-tmpdir-is-not-refilled.md) | Once a script has asked, a `$TMPDIR` that is cleaned around its journal is not refilled | a stop with a cure, which is [a limit](../docs/limits.md) |
| [B1573](bugs/bug-1573-lock-wait-goes-by-the-wrong-signal.md) | A wait for a lock goes by SIGALRM's flags, whichever signal has come | fixed |
| [B1580](bugs/bug-1580-discarded-job-comes-back.md) | A job that `--fresh` has given up comes back when the number of nodes changes | fixed |
| [B1581](bugs/bug-1581-suspension-waits-for-room.md) | While kept files wait for room, no suspension ends the job | fixed |
| [B1582](bugs/bug-1582-finished-line-is-refused.md) | A finished `--once` line of 882756b8 is refused | fixed |
| [B1590](bugs/bug-1590-mended-route-keeps-commits-in-one-rack.md) | After a cut has been mended, commits keep both copies in one rack | fixed |
| [B1600](bugs/bug-1600-sealing-fails-while-a-page-is-held.md) | A command fails at its start because the kernel holds a page | fixed |
| [B1601](bugs/bug-1601-due-timer-is-saved-as-off.md) | A `timerfd` that was just due was saved as switched off | fixed |
| [B1602](bugs/bug-1602-thawed-node-damages-the-originals.md) | A node that thaws damages the list of originals | fixed |
| [B1610](bugs/bug-1610-look-shows-the-next-opens-version.md) | A model that reloads a file when `stat` shows a change gets the new version early | partly fixed |
| [B1611](bugs/bug-1611-edit-within-a-second.md) | Where times are whole seconds, redone work gets the version before the one that was read | partly fixed |
| [B1612](bugs/bug-1612-directory-time-shows-the-future.md) | A look at a directory or a link, and `fstat`, show redone work the future | partly fixed |
| [B1613](bugs/bug-1613-damaged-log-of-reads.md) | A damaged log of reads passes for a shorter one | partly fixed |
| [B1614](bugs/bug-1614-clients-remember-absent-names.md) | On FUSE clients that cache absent names, a job is restored until it stops | open |
| [B1615](bugs/bug-1615-link-to-a-directory-shows-the-future.md) | Redone work lists or enters the directory at which a link points now | fixed |
| [B1616](bugs/bug-1616-child-runs-a-rebuilt-program.md) | Redone work runs a tool that has been rebuilt since the lost work ran it | fixed |
| [B1617](bugs/bug-1617-rollback-believes-its-cache.md) | A rollback believed the names in its client's cache | fixed |
| [B1620](bugs/bug-1620-group-deadlock-replaces-the-commit.md) | A deadlock in `cutline_receive` is never noticed, and replaces the last good commit | fixed |
| [B1630](bugs/bug-1630-old-job-finds-no-bundled-mpi.md) | A job of 882756b8 with a swapped MPI did not resume under a clean new install | fixed |
| [B1631](bugs/bug-1631-rose-retry-is-refused.md) | With Rose, no retry of the Cylc recipe resumed | fixed |
| [B1632](bugs/bug-1632-cime-retry-misses-an-edit.md) | The CIME recipe retried a failed run over edited settings | fixed |
| [B1633](bugs/bug-1633-launch-line-gives-other-values.md) | Three launch lines gave ranks other values than Open MPI 5 does | fixed |
| [B1640](bugs/bug-1640-receipt-of-a-raced-copy.md) | A copy whose source was being written had a wrong receipt | fixed |
| [B1650](bugs/bug-1650-extended-attribute-is-seen-early.md) | Redone work sees a script's extended attribute early | fixed |
| [B1651](bugs/bug-1651-delivery-over-a-linked-input.md) | A rollback undoes a delivery over an input that the lost work has linked | fixed |
| [B1660](bugs/bug-1660-input-is-staged-over-the-jobs-file.md) | An input that is staged again takes the place of what the job had made of it | a stop with a cure, which is [a limit](../docs/limits.md) |
| [B1661](bugs/bug-1661-twice-rebuilt-file-passes-for-an-input.md) | After two rollbacks, an input that the job had written passes for changed by somebody else | fixed |
| [B1662](bugs/bug-1662-removed-file-passes-for-a-spares-input.md) | On a spare, the job's own file passes for an unlisted input once it is removed | fixed |
| [B1663](bugs/bug-1663-failed-link-enters-a-second-journal.md) | A hard link that fails between two own disks makes the job's file a stranger's | fixed |
| [B1664](bugs/bug-1664-dangling-link-passes-for-changed.md) | After a power cut, a symbolic link that leads nowhere passes for a changed input | fixed |
| [B1665](bugs/bug-1665-link-between-two-own-directories.md) | A file that the job links between two own directories, and then writes, makes the next loss fatal | fixed |
| [B1666](bugs/bug-1666-pinned-input-in-a-renamed-directory.md) | After a power cut, an open input passes for changed once the job renames its directory | fixed |
| [B1667](bugs/bug-1667-link-to-a-written-file-passes-for-changed.md) | After a power cut, a link to a file that the job has written passes for changed | fixed |
| [B1668](bugs/bug-1668-commit-in-redone-work-ends-the-watch.md) | After a commit in the middle of redone work, a script's change is seen too early | partly fixed |
| [B1669](bugs/bug-1669-power-cut-hides-a-scripts-change.md) | After a power cut, a script's change to a file of the job's is seen too early or undone | partly fixed |
| [B1680](bugs/bug-1680-requeued-script-goes-back-again.md) | A requeued script's `--from` was obeyed a second time | fixed |
| [B1681](bugs/bug-1681-drain-loses-older-commits.md) | Drained nodes took the last copy of an older commit along | fixed |
| [B1682](bugs/bug-1682-prune-of-a-stopped-job.md) | `prune` of a stopped job said that only one snapshot was kept | fixed |
| [B1692, B1693](bugs/bug-1692-restore-waits-for-a-poor-holder.md) | A restore waits although the piece could be had another way | fixed |
| [B1700](bugs/bug-1700-sharing-depends-on-addresses.md) | Under `ulimit -f`, restored ranks now and then did not share a library | fixed |
| [B1710, B1712, B1713](bugs/bug-1710-fresh-trial-destroys-another-run.md) | One node took the wrong job's archive, or missed its own | fixed |
| [B1730](bugs/bug-1730-own-file-mapped-late.md) | A job that maps its own file long after opening it stops after a loss | fixed |
| [B1731](bugs/bug-1731-confirmed-answers-stop-the-run.md) | Answers that a script has confirmed stop the run | fixed |
| [B1732](bugs/bug-1732-steering-flag-stops-the-run.md) | A second steering flag stops the run long after a loss | open again |
| [B1733](bugs/bug-1733-another-order-passes-for-a-farm.md) | Ranks that read two versions in another order pass for a task farm | open |
| [B1734](bugs/bug-1734-awaited-delivery-stops-the-run.md) | A delivery that the model waits for in a new directory stops the run | fixed |
| [B1735](bugs/bug-1735-cp-a-skips-a-replaced-input.md) | A redone `cp -a` skips an input that has been replaced | fixed |
| [B1740](bugs/bug-1740-flag-slips-past-the-replay.md) | A flag that comes during a redone look is not hidden | fixed |
| [B1741](bugs/bug-1741-look-during-a-removal-has-no-note.md) | A look that races with a script's `rm` gets no note | fixed |
| [B1742](bugs/bug-1742-polled-removal-is-noted-as-vain.md) | A removal or a rename that took a script's flag is noted as having found nothing | fixed |
| [B1743](bugs/bug-1743-stale-open-file-stops-all-commits.md) | On NFS, an open file that another client had replaced stopped all commits | mostly fixed |
| [B1744](bugs/bug-1744-cut-inside-a-read-of-a-feed.md) | A cut inside a read of a feed makes the next loss stop the run | fixed |
| [B1745](bugs/bug-1745-log-that-grew-while-it-was-read.md) | An input that grows during a repeated open makes the next loss stop the run | fixed |
| [B1746](bugs/bug-1746-cached-look-is-redone-otherwise.md) | A `stat` that a network client has answered from its cache is redone with another answer | fixed |
| [B1747](bugs/bug-1747-cut-inside-a-poll-finds-the-future.md) | A cut inside a poll lets the restored call find the future | fixed |
| [B1748](bugs/bug-1748-deadlock-after-a-command.md) | After one `system()`, a deadlock was not proved, and replaced the commit | fixed |
| [B1760, B1761, B1865](bugs/bug-1760-recipes-of-cime-and-payu.md) | The recipes for CIME and payu did not resume a suspended run | fixed |
| [B1780, B1781](bugs/bug-1780-upgrade-takes-the-jobs-mpi-away.md) | An upgrade by dpkg or pip took a job's bundled MPI away | fixed |
| [B1782](bugs/bug-1782-stored-runtime-trusts-tmp.md) | After a handover, cutline ran another user's code from `/tmp/lib/cutline` | fixed |
| [B1783](bugs/bug-1783-lost-notes-repeat-hooks.md) | job.sbatch repeated finished hooks if its empty notes had been tidied away | fixed |
| [B1784](bugs/bug-1784-archive-below-a-lost-mount.md) | A second archive was made below a lost mount, and the nodes gave up their copies for it | fixed |
| [B1785 to B1788](bugs/bug-1785-wrong-answers-of-four-commands.md) | Wrong answers of `suspend`, `verify`, `files --settled` and `metrics` | fixed |
| [B1787](bugs/bug-1787-unreadable-output-is-left-out.md) | A lasting read error leaves an output out of `files --settled` | fixed |
| [B1789](bugs/bug-1789-verify-passes-what-no-resume-accepts.md) | `verify` says "all is well" of a job that cannot be resumed | fixed for a purged journal |
| [B1800](bugs/bug-1800-edited-input-is-replaced-by-its-backup.md) | Redone work missed an edit of an open input that had then been replaced by its backup | fixed |
| [B1801](bugs/bug-1801-linked-input-passes-for-replaced.md) | An input that the job had linked into another own directory passed for replaced | fixed |
| [B1840](bugs/bug-1840-renamed-input-is-listed-as-edited.md) | An edit of a renamed input passed for the job's own | fixed |
| [B1860](bugs/bug-1860-once-skips-a-segment.md) | On several nodes, `--once` skipped a segment that had only a `--dir` of its own | fixed |
| [B1861 to B1864](bugs/bug-1861-three-small-ones-of-the-command.md) | A hung `prune`, two gaps in the CIME recipe, and a followed link | fixed |
| [B1880](bugs/bug-1880-restore-takes-the-slower-holder.md) | Of two slow holders, a restore may take the far slower | fixed |
| [B1881, B1882](bugs/bug-1881-commit-counts-a-machine-that-has-left.md) | Two faults in the handover of a machine that is shut down | fixed |
| [B1883](bugs/bug-1883-slow-host-waits-for-an-avoided-spare.md) | A very slow host keeps its ranks while the only spare is being avoided | fixed |
| [B1910](bugs/bug-1910-write-is-refused-after-the-link-has-gone.md) | A write was refused although the file had only one name again | fixed |
| [B1911](bugs/bug-1911-linked-finished-output-stops-the-restore.md) | A finished output that was linked into another own directory stopped the next restore | fixed |
| [B1912](bugs/bug-1912-rollback-sets-no-times-on-fuse.md) | On FUSE, a rollback leaves files with its own time, and the job then stops | fixed |
| [B1913](bugs/bug-1913-advance-survey-grows-stale.md) | A survey of the directories beside the job's grew stale | fixed |
| [B1937](bugs/bug-1937-sanitized-program-is-never-saved.md) | A program with AddressSanitizer is never saved | fixed |
| [B1950](bugs/bug-1950-first-wait-stops-the-run.md) | A script that uses `confirm` is stopped at a model's first wait after a loss | fixed |
| [B1951](bugs/bug-1951-change-of-a-waiting-delivery.md) | A script's change of its waiting delivery is dropped after a restore | fixed |
| [B1953](bugs/bug-1953-touch-of-a-mapped-file.md) | `touch -m` of a mapped file stops the next restore | open |
| [B2000](bugs/bug-2000-second-open-rewinds-the-shared-pointer.md) | A second open of a file rewinds the first handle's shared pointer | fixed |
| [B2001](bugs/bug-2001-swap-is-not-atomic-with-fetch-and-op.md) | On Open MPI 5 a compare-and-swap is not atomic with a fetch-and-op | fixed |
| [B2002](bugs/bug-2002-write-of-left-out-memory-is-lost.md) | A write of memory that is left out fails, and does not crash | fixed |
| [B2003](bugs/bug-2003-threads-lose-a-swap-on-their-own-window.md) | On Open MPI 5, threads lose a swap on their own window | fixed |
| [B2014](bugs/bug-2014-one-read-error-gives-wrong-answers.md) | One read error gives wrong answers about a suspended job | fixed |
| [B2030](bugs/bug-2030-lines-that-end-in-a-carriage-return.md) | Lines that end in a carriage return alone are read as one | fixed |
| [B1972](bugs/bug-1972-second-answer-after-a-listing.md) | One `files --settled` lets a second answer pass for the next | fixed |
| [B1973](bugs/bug-1973-waiting-delivery-is-dropped.md) | A waiting delivery is dropped if the model had changed the item before it | fixed |
| [B2010](bugs/bug-2010-given-up-job-resumes.md) | A job that `--fresh` has given up resumes among the new run's files | fixed |
| [B2011](bugs/bug-2011-cluster-appends-to-an-old-job.md) | A cluster starts anew among the files of an earlier release's job of one machine | fixed |
| [B2012](bugs/bug-2012-machine-with-an-old-job-never-joins.md) | After an upgrade, a machine that has missed the last job's end stays with the old build | partly fixed |
| [B2013](bugs/bug-2013-stand-in-is-missing-on-ssh-hosts.md) | A job of 882756b8 does not resume by ssh while only the launcher is upgraded | partly fixed |
| [B1990](bugs/bug-1990-refused-from-gives-up-commits.md) | A `--from` that is refused has given up the newer commits | partly fixed |
| [B1991](bugs/bug-1991-held-signal-vanishes.md) | A signal that waited for a full archive vanished at the end of the job | fixed |
| [B1992](bugs/bug-1992-drain-of-a-lost-node.md) | `drain` returned 0 for a node that had only been lost | fixed |
| [B1993](bugs/bug-1993-notice-on-a-lagging-machine.md) | SIGUSR1 on a machine that has missed a snapshot suspends without saving | fixed |
| [B1994](bugs/bug-1994-shutdown-aborts-a-signals-snapshot.md) | The move from a machine with SIGTERM aborted a signal's snapshot | fixed |
| [B2015](bugs/bug-2015-settled-hangs-with-the-archive.md) | `files --settled` waits without a word while the archive hangs | open |
| [B2016](bugs/bug-2016-no-list-after-a-run-by-ssh.md) | After a run by ssh, `files --settled` has no list | open |
| [B2020](bugs/bug-2020-first-node-is-shut-down.md) | Under `job.sbatch`, shutting the first node down ends the batch job | fixed |
| [B2031](bugs/bug-2031-journal-grows-with-each-name.md) | The undo journal grows with each name that a job uses | open |
| [B2748](bugs/bug-2748-ranks-grow-in-the-soak.md) | A rank's memory grows in the soak | fixed |
| [B2040](bugs/bug-2040-leak-check-that-is-off-is-refused.md) | A sanitized program whose leak check is off is refused | open |
| [B2050](bugs/bug-2050-snapshots-fail-on-slow-nfs.md) | On slow NFS, snapshots after a restore fail again and again | fixed |
| [B2051](bugs/bug-2051-nfs-names-pass-for-taken-files.md) | On NFS, a loss stops a sound job at its `.nfs` files | fixed |
| [B2060](bugs/bug-2060-fresh-stops-another-member.md) | A cluster's `--fresh` stops another member of an ensemble | open |
| [B2032](bugs/bug-2032-ranks-stay-on-a-host-without-holders.md) | Ranks stay on a host that reaches too few disks for their copies | the checker's mistake, fixed |
| [B995](bugs/bug-995-killed-member.md) | A killed child's work was left undone, with exit code 0 | fixed; B996 is partly fixed, and B997 is [a limit](../docs/limits.md) |
| [B998](bugs/bug-998-what-an-exited-model-holds.md), B1005 | What an exited model still holds | [a limit](../docs/limits.md) is left |
| [B1052](bugs/bug-1052-child-misses-a-nameless-file.md) | A restored child looked for a nameless file that it did not need | changed, and never reproduced |
| [B2100](bugs/bug-2100-late-snapshot-in-the-next-life.md), B2103 and two more | Work that met a commit or a restore half way | fixed |
| [B2101](bugs/bug-2101-capital-m-means-months.md) | `--interval 10M` means ten months | fixed |
| [B2102](bugs/bug-2102-suspend-of-a-job-that-has-ended.md) | `cutline suspend` says "suspended" of a job that has ended | fixed |
| [B2104](bugs/bug-2104-sigterm-out-of-touch.md) | A machine that is out of touch calls its SIGTERM a suspension | fixed |
| [B2105](bugs/bug-2105-host-files-that-are-misread.md) | Some host files are misread | fixed |
| [B2200](bugs/bug-2200-hint-makes-swaps-lockless.md), B2201 | Open MPI lost atomic counts under a hint, and under `MPI_THREAD_MULTIPLE` | fixed |
| [B2203](bugs/bug-2203-changed-delivery-is-skipped-after-a-power-cut.md) | A delivery that the lost work had changed is skipped after a power cut | fixed |
| [B2206](bugs/bug-2206-lock-within-one-machine.md) | The lock on `--dir` holds within one machine only | [a limit](../docs/limits.md) is left |
| [B2300](bugs/bug-2300-start-time-changes.md) | A restore changed a process's start time | fixed |
| [B2301](bugs/bug-2301-limits-across-commands.md), B2305 | A lower limit stayed for good, and a raised one was ignored | fixed |
| [B2302](bugs/bug-2302-julia-is-refused.md) | Julia was refused | fixed |
| [B2303](bugs/bug-2303-file-size-limit.md) | Under `ulimit -f` each snapshot kills nodes | fixed |
| [B2304](bugs/bug-2304-snapshot-shows-as-a-child.md) | A snapshot showed in `/proc` as the rank's child | [a limit](../docs/limits.md) is left |
| [B2420](bugs/bug-2420-forgotten-log-passes-for-damaged.md) | A log of lost work that a commit is removing passes for damaged | fixed |
| [B2460](bugs/bug-2460-own-reads-leave-stale-pages.md) | Cutline's own reads left pages in a client's cache, and parallel netCDF-4 on MooseFS | the reads are fixed; the report was not reproduced |
| [B2480](bugs/bug-2480-copy-rolls-the-original-back.md) | A command in a copy of a job's directory changes the original | fixed |
| [B2481](bugs/bug-2481-path-that-is-not-utf-8.md) | A working directory whose name is not UTF-8 is blamed on `--dir` | [a limit](../docs/limits.md) is left |
| [B2500](bugs/bug-2500-edit-under-a-childs-mapping.md) | An edit under a child's mapping of an output was missed | fixed |
| [B2520](bugs/bug-2520-rebooted-node-ends-the-step.md) | A node that reboots quickly under Slurm ends the whole run | partly fixed |
| [B2521](bugs/bug-2521-hung-machine-leaves-with-the-last-copy.md) | A machine that hangs while it is shut down leaves with the last copy | fixed |
| [B2522](bugs/bug-2522-many-restores-beside-two-half-cut-machines.md) | Two machines that each reach half of the others cost many restores | open |
| [B2540](bugs/bug-2540-children-look-at-one-name.md) | Children that look for one absent name stop a job that is alone, after a power cut | fixed |
| [B2541](bugs/bug-2541-two-disks-have-one-root.md) | The roots of two disks that were made in the same second had one identity | fixed |
| [B2542](bugs/bug-2542-owners-are-not-rolled-back.md) | A change of a file's owner or group was not rolled back | fixed |
| [B2543](bugs/bug-2543-ended-block-vouches-for-removed-files.md) | A job that was alone stopped after one node's ranks had tidied up and ended | fixed |
| [B2544](bugs/bug-2544-deleted-open-file-has-another-number.md) | A deleted file that was open had a new time of change after a restore, and another inode number for a child | fixed |
| [B2545](bugs/bug-2545-taken-open-output-comes-back.md) | An output that was open at the cut came back after a script had moved it | fixed |
| [B2546](bugs/bug-2546-replaced-input-that-the-job-has-linked.md) | A rollback deleted a new input that the job had linked | fixed |
| [B2547](bugs/bug-2547-rotated-log-that-the-job-then-packs.md) | Lines came twice after a script had rotated a log and the job had packed its successor | fixed |
| [B2548](bugs/bug-2548-redo-keeps-a-scripts-version-of-a-log.md) | After a power cut, `--if-taken redo` keeps the start of a script's version of a log | fixed |
| [B2549](bugs/bug-2549-taken-open-log-is-not-put-back.md) | `--if-taken redo` did not put back an open log whose name the lost work had made again | fixed |
| [B2550](bugs/bug-2550-removed-input-that-the-job-has-linked.md) | A rollback brings back a removed input that the lost work had linked | fixed |
| [B2552](bugs/bug-2552-removed-input-and-a-power-cut.md) | An open input is removed and the power is cut, and no cure works | fixed |
| [B2553](bugs/bug-2553-redo-blames-a-delivery.md) | `--if-taken redo` stopped again, and blamed a delivery | fixed |
| [B2560](bugs/bug-2560-no-node-takes-a-copy-after-a-power-cut.md) | A job among power cuts once ended early, with no node to take a copy | open; the aborts are harmless |
| [B2561](bugs/bug-2561-linked-program-stops-redone-work.md) | Linking and unlinking a child's large program stops redone work | open |
| [B2562](bugs/bug-2562-output-is-printed-again-after-a-power-cut.md) | After a power cut, all earlier output is printed again into a file that still has it | open |
| [B2563](bugs/bug-2563-block-cannot-be-loaded-on-moosefs.md) | On MooseFS, a new job could not load a block at first | open |
| [B2783](bugs/bug-2783-ended-block-forgets-its-files.md) | A block that ended soon after a restore hid a script's taking of its files | fixed |
| [B2207](bugs/bug-2207-lagging-gpfs.md) | An input on a GPFS whose times lag only got a warning | fixed |
| [B2831](bugs/bug-2831-edit-of-a-log-is-seen-early.md) | On FUSE, redone work read a script's edit of its log too early | fixed |
| [B2832](bugs/bug-2832-redone-chmod.md) | On a file server, a redone `chmod` undid a script's | fixed |
| [B3000](bugs/bug-3000-closed-file-with-two-writers.md) | On FUSE, a rollback undid an edit of a closed file with two writers | fixed |
| [B3630](bugs/bug-3630-held-rest-gets-a-later-stamp.md) | A job that was alone stopped at an open output that it had renamed | fixed |
| [B2833](bugs/bug-2833-other-hard-link-spoils-snapshots.md) | A file that is open under its other hard link spoils snapshots after a restore | fixed |
| [B2564](bugs/bug-2564-xios-is-slower-on-moosefs.md) | On MooseFS, XIOS's shared file took longer than in a plain run | open |
| [B2565](bugs/bug-2565-children-slow-snapshots-on-a-busy-disk.md) | On a busy disk, short-lived children make each snapshot slower | open |
| [B2566](bugs/bug-2566-stop-lacks-the-ranks-reason.md) | A stop at a second answer can lack the rank's reason | fixed |
| [B2567](bugs/bug-2567-old-lists-of-outputs-are-missed.md) | Clearing up after a job of 6651ccef misses its lists of outputs | open |
| [B2568](bugs/bug-2568-held-ranks-hardly-advance.md) | With `--store archive`, held ranks hardly advance | open; the pause now shows it |
| [B2569](bugs/bug-2569-restore-waits-on-moosefs.md) | On MooseFS, a restore can wait 30 s for a file that another client is writing | open |
| [B2744](bugs/bug-2744-own-growth-is-forbidden.md) | A job that is alone stops at its own file after a second power cut | fixed |
| [B2782](bugs/bug-2782-a-rollback-sees-its-own-lock.md) | On NFS, a restore warned that closed files were open or locked | fixed |
| [B2781](bugs/bug-2781-the-copy-delays-the-ranks-messages.md) | The second copy delays the ranks' messages | fixed |
| [B3661](bugs/bug-3661-a-copy-crawls-behind-a-full-queue.md) | A copy crawls behind a queue that fills before its first bytes | fixed |
| [B3600](bugs/bug-3600-reading-ahead-asks-a-dead-disk-again.md) | Each read ahead asks a failing disk four times | fixed |
| [B3601](bugs/bug-3601-loose-ranks-wait-for-each-other.md) | Loosely coupled ranks' gaps add up to more than 100 ms | open |
| [B3682](bugs/bug-3682-second-descriptor-on-moosefs.md) | On MooseFS, a rank's second descriptor passes for another program's edit | open |
| [B3602](bugs/bug-3602-half-removed-records-pass-for-a-reused-number.md) | Just after a commit, half removed records pass for a reused inode number | fixed |
| [B3603](bugs/bug-3603-copies-keep-going-to-strangers.md) | After full disks, copies keep going to nodes that need the whole piece | open |
| [B3683](bugs/bug-3683-own-chmod-after-a-cut.md) | The job's own `chmod` just after a cut passed for a script's | fixed |
| [B2810](bugs/bug-2810-late-lines-reach-the-set-aside-log.md) | A returning NFS client can overwrite other programs' lines in a log that was set aside | partly fixed |
| [B2745](bugs/bug-2745-own-new-file-is-replayed.md) | After a power cut, the job's own new file is replayed as an input | fixed |
| [B2749](bugs/bug-2749-a-slow-receiver-grows-on-a-busy-machine.md) | On a busy machine, a slow receiver holds more of a flood than it needs to | fixed |
| [B2790 to B2792](bugs/bug-2790-own-change-passes-for-an-answer.md) | Ranks that race for the same names are taken for a script | fixed |
| [B3002](bugs/bug-3002-pause-leaves-out-late-messages.md) | `pause_ms_max` left out the time for which messages were late | fixed |
| [B2720](bugs/bug-2720-what-a-copy-does-not-show.md) | In a copied run, inode numbers change, and some damage goes unseen | fixed |
| [B3020, B3021, B3167](bugs/bug-3020-deferred-command-of-a-copy.md) | A copy's deferred command works in the wrong directory | fixed |
| [B3022, B3164](bugs/bug-3022-name-that-is-not-utf8.md) | A move is refused too late, or for its own log | fixed |
| [B3023](bugs/bug-3023-inserted-exec-changes-the-line.md) | The `exec` that cutline inserted changed the meaning of a line of `--beside` | fixed |
| [B3025, B3300, B3304, B3308](bugs/bug-3025-ways-back-to-the-original.md) | Old paths that were not translated | fixed |
| [B3100](bugs/bug-3100-resume-without-the-archive.md) | One resume without `--archive` strands the run | fixed |
| [B3101](bugs/bug-3101-script-is-ended-before-the-children.md) | A script of `--beside` had its SIGTERM before the ranks' children had ended | fixed |
| [B3102, B3191](bugs/bug-3102-commands-files-die-with-their-node.md) | What a deferred command had made on an own disk died with its node | fixed |
| [B3104](bugs/bug-3104-two-reboots-halt-a-job-without-disks.md) | Two reboots halt a job without disks | fixed |
| [B3105](bugs/bug-3105-archive-inherits-damage.md) | With `--store archive`, commits inherit rot | fixed |
| [B3106](bugs/bug-3106-command-runs-beside-its-repetition.md) | A machine that was cut off ran a command beside its repetition | fixed |
| [B3107](bugs/bug-3107-coordinator-without-its-archive.md) | A coordinator whose archive hangs keeps its office | fixed |
| [B3108](bugs/bug-3108-node-that-cannot-write-the-archive.md) | A node that cannot write the archive is never replaced | fixed |
| [B3109](bugs/bug-3109-abort-with-0-skips-the-last-pass.md) | `MPI_Abort` with 0 skipped the last pass and the deferred commands | fixed |
| [B3110](bugs/bug-3110-child-keeps-our-descriptor.md) | A forked child kept a descriptor of the checkpointer's | fixed |
| [B3111](bugs/bug-3111-verify-during-a-restore.md) | `verify` calls a sound archive lost during a restore | fixed |
| [B3112](bugs/bug-3112-thawed-machine-starts-an-old-command.md) | A thawed machine started an old deferred command | fixed |
| [B3130](bugs/bug-3130-library-from-the-future.md) | A library that was replaced after the cut was saved with its new bytes | fixed |
| [B3131, B3137](bugs/bug-3131-ids-of-other-ranks.md) | A restored rank knew only its own process ids | fixed |
| [B3132](bugs/bug-3132-wrapper-cannot-signal-its-own-group.md) | A wrapper could not signal its own group | fixed |
| [B3133](bugs/bug-3133-finalized-model-meets-sigpipe.md) | A finalized model that met SIGPIPE failed the job | fixed |
| [B3134](bugs/bug-3134-driver-waits-for-the-heir.md) | A driver that adopted orphans waited for the heir | fixed |
| [B3135, B3026](bugs/bug-3135-image-dies-with-its-process.md) | A member's image died with the member, or with one of its threads | fixed |
| [B3138](bugs/bug-3138-mapping-in-pieces.md) | `mremap` failed for mappings that cutline had left in pieces | fixed |
| [B3139, B3471](bugs/bug-3139-limit-on-file-size.md) | The program's `ulimit -f` ended it for cutline's own writes | B3139 is fixed, and B3471 is refused |
| [B3143](bugs/bug-3143-kill-by-another-rank.md) | One rank's kill of another's child passed for a failure | fixed |
| [B3144](bugs/bug-3144-child-stopped-during-a-cut.md) | A child that was stopped during a cut hung its rank | fixed |
| [B3145](bugs/bug-3145-writer-keeps-a-lock.md) | An image's writer kept a lock that the model had dropped | fixed |
| [B3146](bugs/bug-3146-job-waits-for-its-own-heir.md) | The job waited for its own heir | fixed |
| [B3147, B3323](bugs/bug-3147-restore-needs-twice-the-descriptors.md) | A restore needed two descriptors for each end of a pipe | fixed |
| [B3148, B3324, B3470](bugs/bug-3148-groups-that-no-restore-could-make.md) | The cut accepted sessions and groups that no restore could make | fixed |
| [B3160](bugs/bug-3160-folders-on-hosts.md) | A run by ssh in one copy erases another's snapshots | fixed |
| [B3161, B3178](bugs/bug-3161-run-put-back.md) | A run that is unpacked at its old path is lost, or doubles lines | fixed |
| [B3162, B3163](bugs/bug-3162-commands-in-a-copy.md) | `files --settled` and `verify` look at the original | fixed |
| [B3165](bugs/bug-3165-plan-writes-into-the-real-directory.md) | `plan` overwrites the real results | fixed |
| [B3166](bugs/bug-3166-job-sees-its-store.md) | With `--store archive`, the job sees and can change its store | fixed |
| [B3168, B3174](bugs/bug-3168-hard-linked-state.md) | A copy uses the original's ledger or archive | fixed |
| [B3169](bugs/bug-3169-library-at-the-old-path.md) | A moved run loads another user's library | fixed |
| [B3170](bugs/bug-3170-move-overwrites-a-delivery.md) | A move overwrites a script's deliveries | fixed |
| [B3171](bugs/bug-3171-from-after-an-unfinished-rollback.md) | `--from` is refused after an unfinished rollback | fixed |
| [B3172](bugs/bug-3172-purged-runtime-stays-away.md) | With `--store archive`, a purged runtime is never stored again | fixed |
| [B3173](bugs/bug-3173-link-at-the-default-archive.md) | Another user's link makes `--fresh` discard a different job | fixed |
| [B3175](bugs/bug-3175-output-on-another-disk.md) | A renamed run with output on another disk resumes nowhere | fixed |
| [B3176](bugs/bug-3176-attributes-of-lost-work.md) | A move keeps the lost work's extended attributes | fixed |
| [B3179](bugs/bug-3179-plan-runs-a-colleagues-script.md) | `plan --dir` runs another user's script | fixed |
| [B3180, B3303](bugs/bug-3180-links-of-a-copy.md) | A move rewrites links that are not the job's | fixed |
| [B3190](bugs/bug-3190-script-reads-the-lost-works-output.md) | On one machine, a script reads the lost work's output | fixed |
| [B3192, B3103](bugs/bug-3192-removed-file-comes-back.md) | A file that a command or a script had taken came back on an own disk | fixed |
| [B3193](bugs/bug-3193-gzip-meets-the-journals-link.md) | A deferred `gzip` met the journal's hard link | fixed |
| [B3194](bugs/bug-3194-last-calls-stop-a-restored-job.md) | The last calls stopped a job that had once been restored | fixed |
| [B3195](bugs/bug-3195-removed-input-with-two-names.md) | A removed input with two names stopped the spare | fixed |
| [B3196](bugs/bug-3196-mv-with-backup-stops-a-job.md) | On MooseFS, `mv -b` made the next loss stop | fixed |
| [B3197](bugs/bug-3197-reading-the-log-stops-the-run.md) | A script that reads the log stops the run | fixed |
| [B3198](bugs/bug-3198-call-from-a-directory-that-goes.md) | A call from a directory that the script then removed never ran | fixed |
| [B3199](bugs/bug-3199-job-renames-its-working-directory.md) | A job that renamed its own working directory lost its journal | fixed |
| [B3200](bugs/bug-3200-linked-symbolic-links-part.md) | Two names of a symbolic link parted on a spare | fixed |
| [B3201](bugs/bug-3201-rank-comes-back-in-the-wrong-directory.md) | On MooseFS, a rank came back in the wrong directory | fixed |
| [B3202](bugs/bug-3202-renamed-directory-makes-the-commit-useless.md) | On MooseFS, a commit could not be restored after a rank's directory had been renamed | fixed |
| [B3203](bugs/bug-3203-old-path-passes-for-taken.md) | On MooseFS, the old path of an open file passed for one that another program had taken | fixed |
| [B3204](bugs/bug-3204-second-loss-blames-an-edit.md) | On MooseFS, a second loss during redone work blamed an edit | fixed |
| [B3205](bugs/bug-3205-failed-rmdir-stops-the-rollback.md) | On MooseFS, `rmdir out || mv out out.1` stopped the next rollback | fixed |
| [B3206](bugs/bug-3206-older-restart-file-looks-the-newest.md) | On MooseFS, a rollback left the older restart file looking the newest | fixed |
| [B3207](bugs/bug-3207-directory-removed-after-commit.md) | A command's removal of a listed directory stopped the next restore | fixed |
| [B3220](bugs/bug-3220-forked-processes-do-not-fit.md) | Forked children made a commit that no restore fitted into memory | fixed by refusing |
| [B3221](bugs/bug-3221-rollback-needs-memory-for-every-write.md) | A rollback needs 500 bytes for each lost write | fixed but for lines that ranks append by turns |
| [B3222](bugs/bug-3222-readers-pile-up.md) | Mapped inputs used up the descriptors | fixed |
| [B3225](bugs/bug-3225-long-host-range.md) | A long range of hosts takes all memory | fixed |
| [B3226](bugs/bug-3226-largest-piece-is-copied-to-all.md) | The largest piece is copied to every node | fixed |
| [B3229, B3306](bugs/bug-3229-holes-in-shared-memory.md) | A snapshot filled the holes of shared anonymous memory | fixed |
| [B3250](bugs/bug-3250-rebooted-node-fails-a-finished-job.md) | A job that finishes with 0 returns 65 after a node has rebooted | fixed |
| [B3251](bugs/bug-3251-batch-resume-empties-the-log.md) | After a resume under Slurm, `> model.out` lacks all earlier lines | fixed |
| [B3252](bugs/bug-3252-suspension-drives-the-nodes-out.md) | After `scontrol suspend`, healthy nodes leave | fixed |
| [B3253](bugs/bug-3253-implied-spare-is-not-counted.md) | Spares that a layout leaves over are not counted | fixed |
| [B3254](bugs/bug-3254-models-signal-kills-the-scripts.md) | Slurm's signal for the model killed the scripts and the deferred commands | fixed |
| [B3255](bugs/bug-3255-submitted-job-loses-its-tmpdir.md) | A job that a deferred command had submitted lost its `$TMPDIR` | fixed |
| [B3256](bugs/bug-3256-short-outage-diverts-the-log.md) | A short outage of the first node cuts `> model.out` short | fixed |
| [B3257](bugs/bug-3257-own-log-stops-the-job.md) | cutline takes its own log for an outsider's delivery | fixed |
| [B3258](bugs/bug-3258-script-runs-ahead-of-the-model.md) | A script that follows the log destroys unfinished files | fixed |
| [B3301](bugs/bug-3301-pidof-misses-a-restored-model.md) | `pidof` did not find a restored model | fixed |
| [B3302](bugs/bug-3302-script-waits-for-a-finished-model.md) | A script waited for ever for a model that had ended | fixed |
| [B3307](bugs/bug-3307-ps-misses-the-model-across-a-restore.md) | A `ps` that a cut had interrupted missed the model | fixed |
| [B3309](bugs/bug-3309-tar-after-a-move.md) | `tar` fails after a mere rename | fixed |
| [B3320, B3321](bugs/bug-3320-restore-takes-the-programs-numbers.md) | A restore took descriptor numbers that were the program's | fixed |
| [B3322, B3325](bugs/bug-3322-limits-come-too-early.md) | A restore imposed the program's limits before it had done its work | fixed |
| [B3326](bugs/bug-3326-failures-after-the-cut-never-stop.md) | Snapshots that fail after the cut never stop the job | fixed |
| [B3340](bugs/bug-3340-rank-reads-a-replaced-file.md) | On NFS, a rank used a file that another machine had replaced or removed | fixed |
| [B3341](bugs/bug-3341-heir-keeps-the-run-directory.md) | On NFS, a wrapper could not remove the directory from which it had run the model | fixed |
| [B3342](bugs/bug-3342-replaced-file-that-all-read-ends-commits.md) | On NFS, nothing committed after the job had replaced a file that two machines were reading | fixed |
| [B3343](bugs/bug-3343-redone-work-misses-a-new-name.md) | On NFS, redone work did not see a name that another machine had just made | fixed |
| [B3344](bugs/bug-3344-dead-nodes-placeholders-stay.md) | On NFS, the deleted open files of a dead node stayed for ever | fixed |
| [B3345](bugs/bug-3345-dead-nodes-read-lock-fails-netcdf.md) | On NFS 3, a dead node's read lock made the job's next `nc_create` fail | fixed |
| [B3346](bugs/bug-3346-remade-directory-refuses-files.md) | On NFS 3, a directory that another machine had made anew refused new files | fixed |
| [B3347](bugs/bug-3347-full-server-stops-the-run.md) | An NFS server that was full for a moment stopped the run | fixed |
| [B3348](bugs/bug-3348-hashed-input-keeps-its-directory.md) | On NFS, a large input that had been read and deleted kept its directory | fixed |
| [B3360](bugs/bug-3360-silent-resume-from-an-older-commit.md) | job.sbatch silently resumes from an older commit | fixed |
| [B3361](bugs/bug-3361-deferred-output-dies-in-a-power-cut.md) | Where `syncfs` does nothing, a power cut empties a deferred command's output | partly fixed |
| [B3362](bugs/bug-3362-copied-output-dies-in-a-power-cut.md) | Where `syncfs` does nothing, a power cut empties a copied run's output | fixed |
| [B3365](bugs/bug-3365-power-cut-after-a-commit-on-fuse.md) | On FUSE, a power cut just after a commit loses the run | fixed |
| [B3367](bugs/bug-3367-seals-are-off-without-attributes.md) | Without `user.` attributes, seals are silently off | fixed |
| [B3177, B3366, B3368](bugs/bug-3368-copies-in-one-dir.md) | Copies take each other's state in one `--dir` | fixed |
| [B3231](bugs/bug-3231-pause-grows-with-open-files.md) | The pause grows with the number of open files | partly fixed |
| [B3280](bugs/bug-3280-cost-counts-own-waits.md) | `cost_ms` counted the program's own waits | fixed |
| [B3369](bugs/bug-3369-signal-stops-a-job-with-a-full-archive.md) | A signal stops a job whose archive is full | fixed |
| [B3372, B3375](bugs/bug-3372-suspension-repeats-a-long-command.md) | A suspension waited too briefly or too long for a deferred command | fixed |
| [B3373](bugs/bug-3373-members-share-tmpdir.md) | Two members share a scratch file | fixed |
| [B3374](bugs/bug-3374-two-copies-of-a-disk.md) | Two copies of one disk image are not always refused | fixed |
| [B3400](bugs/bug-3400-dead-fabric-is-restored-for-ever.md) | A dead fabric is restored for ever | fixed |
| [B3401](bugs/bug-3401-senders-fabric-is-blamed-on-receivers.md) | A sender's broken fabric is blamed on the receivers | fixed |
| [B3402](bugs/bug-3402-restore-waits-on-a-full-spare.md) | A restore waits on a spare whose own disk is full | fixed |
| [B3403](bugs/bug-3403-pack-ignores-the-memory-limit.md) | `--pack` ignores the job's memory limit | fixed |
| [B3420](bugs/bug-3420-scripts-signal-is-left-out.md) | A script's SIGUSR1 to a rank was left out of the snapshot | fixed |
| [B3421](bugs/bug-3421-signal-crosses-the-cut.md) | A signal from a script to a rank crossed the cut | fixed |
| [B3422](bugs/bug-3422-another-jobs-pin.md) | Two jobs that map one input stop each other | open |
| [B3423](bugs/bug-3423-two-jobs-share-a-lock-probe.md) | Jobs that read one input through Open MPI's MPI-IO stop each other at a loss | fixed |
| [B3424](bugs/bug-3424-python-is-made-unbuffered.md) | Python was made unbuffered wherever its output went | fixed |
| [B3425](bugs/bug-3425-removed-python-cache.md) | A rollback does not bring back a `__pycache__` that the job has removed | fixed |
| [B3426](bugs/bug-3426-new-link-to-a-library.md) | A hard link to a library stops a healthy job that was once restored | fixed |
| [B3440](bugs/bug-3440-going-back-replays-an-abandoned-file.md) | After going back, redone work reads a file that only the abandoned work had made | fixed |
| [B3441](bugs/bug-3441-from-archive-shows-a-flag-early.md) | After `--from archive`, a rank sees another's flag before it is made | fixed |
| [B3442](bugs/bug-3442-refused-from-loses-the-newest-commit.md) | A refused `--from N` on other nodes loses the newest commit | fixed |
| [B3443](bugs/bug-3443-confirm-spans-two-segments.md) | `confirm` vouches for the next segment's unsaved work | fixed |
| [B3444](bugs/bug-3444-commands-answer-for-a-job-that-was-given-up.md) | Commands answer for a job that `--fresh` has given up | fixed |
| [B3445](bugs/bug-3445-runtime-among-scratch-files.md) | After an upgrade, the kept runtime lies among the job's scratch files | fixed |
| [B3446](bugs/bug-3446-prune-frees-nothing-in-the-archive.md) | `prune` frees nothing in the archive | fixed |
| [B3447](bugs/bug-3447-running-job-passes-for-finished.md) | With a full archive, a running job passes for finished | fixed |
| [B3448](bugs/bug-3448-new-job-with-the-old-build.md) | After a refusal and an upgrade, the next job runs with the old build | open |
| [B3449](bugs/bug-3449-settle-after-at-a-resume.md) | `--settle-after` that is added at a resume is ignored at first | fixed |
| [B3450](bugs/bug-3450-settled-file-stops-the-retry.md) | Taking a settled file stops `--retry` and `--from` | fixed |
| [B3451](bugs/bug-3451-suspend-returns-0-without-the-note.md) | `suspend` returns 0 for a snapshot that the archive does not offer | fixed |
| [B3452](bugs/bug-3452-remade-directory-hides-a-file.md) | After a loss, a rank does not see a file that it has just moved into place | fixed |
| [B3460](bugs/bug-3460-redone-work-uses-a-renamed-directory.md) | On NFS, redone work could write into a directory that another machine had renamed | fixed |
| [B3461](bugs/bug-3461-replaced-program-keeps-its-directory.md) | On NFS, a file that was replaced while cutline held it kept its directory | fixed |
| [B3462](bugs/bug-3462-hard-links-part-in-a-rollback.md) | On a file server, a rollback parted the two names of an open output | fixed |
| [B3472](bugs/bug-3472-borrowed-numbers.md) | A high descriptor under a low limit kept a rank with children from being saved | fixed |
| [B3473](bugs/bug-3473-first-snapshot-after-a-restore.md) | After a restore, the first snapshot took the square of the number of open outputs | fixed |
| [B3474](bugs/bug-3474-restorer-under-a-lower-limit.md) | The restorer ran under the command's soft limit on addresses | fixed |
| [B3480](bugs/bug-3480-command-takes-a-file-on-a-spare.md) | A deferred command that took a file on a spare stopped the run | fixed |
| [B3510](bugs/bug-3510-old-id-reaches-a-stranger.md) | The id of a process that had ended could reach a stranger after a restore | fixed |
| [B3520](bugs/bug-3520-printing-from-the-log-never-ends.md) | A job that prints what it reads from its own log never ends | fixed |
| [B3521](bugs/bug-3521-follower-starves.md) | A follower of the log starves while a snapshot waits for it | fixed |
| [B3522](bugs/bug-3522-each-log-shows-all-lines.md) | After a resume, each command's log shows all of the job's lines | fixed |
| [B3523](bugs/bug-3523-own-writes-to-the-log.md) | The job does not read back what it has itself written to its log | fixed |
| [B3524](bugs/bug-3524-fortran-reads-the-lost-log.md) | A plain Fortran `open` reads the lost work's log | fixed |
| [B3525](bugs/bug-3525-completion-repeats-a-line.md) | Completing a batch job's file repeats a line | fixed |
| [B3526](bugs/bug-3526-open-log-loses-the-run.md) | A snapshot at which the job has its log open cannot be restored | fixed |
| [B3527](bugs/bug-3527-settled-files-stop-a-restore.md) | Taking only settled files stops a later restore | open |
| [B3528](bugs/bug-3528-settled-files-count-as-taken.md) | After a restore, all of one block's settled files count as taken too early | fixed |
| [B3481](bugs/bug-3481-open-directory-is-removed-by-a-command.md) | A commit could not be restored once a command had removed a directory that was open at the cut | fixed |
| [B3610](bugs/bug-3610-peer-is-blamed-for-a-slow-sender.md) | A peer is blamed for a sender that is known to be slow | fixed |
| [B3540](bugs/bug-3540-resume-takes-the-archive.md) | With `--resume`, a copy empties its original's archive | fixed |
| [B3541](bugs/bug-3541-link-that-the-job-never-knew.md) | Pointing a link elsewhere stops a moved run | fixed |
| [B3542](bugs/bug-3542-original-ignores-a-claim.md) | The original shares a member's scratch file | fixed |
| [B3543](bugs/bug-3543-colleagues-link-above.md) | A run below a colleague's link cannot be renamed | fixed |
| [B3544](bugs/bug-3544-plan-is-another-mount.md) | Under `plan`, the working directory is another mount | open |
| [B3545](bugs/bug-3545-find-sees-nothing-after-a-move.md) | After a move, `find $PWD` and `tar $PWD` see nothing | fixed |
| [B3546](bugs/bug-3546-next-job-writes-into-the-original.md) | A member's next job writes into the original | fixed |
| [B3547](bugs/bug-3547-second-move-forgets-a-name.md) | Moving a later job drops the names of the earlier one | fixed |
| [B3548](bugs/bug-3548-relative-link-by-the-old-name.md) | A copy's relative link is dead, or leads to the original | fixed |
| [B3549](bugs/bug-3549-chain-of-links.md) | A chain of two links has a whole copy refused | fixed |
| [B3560](bugs/bug-3560-loops-tar-is-cut-short.md) | A `tar` in a loop on the line of `--beside` was killed at the job's end | fixed |
| [B3561](bugs/bug-3561-saved-command-runs-again.md) | A command whose work was committed ran again on a spare | fixed |
| [B3562](bugs/bug-3562-job-never-ends-for-a-fed-script.md) | The job never ended if a command of `--beside` read a pipe | fixed |
| [B3563](bugs/bug-3563-touch-aborts-snapshots.md) | One `touch` of the program aborts a row of snapshots | fixed |
| [B3564](bugs/bug-3564-spare-gets-a-stale-input.md) | On own disks, an input that is updated during a deferred command comes back on a spare | fixed |
| [B3640](bugs/bug-3640-copy-at-the-originals-path.md) | A copy at the original's own path takes its archive | fixed |
| [B3641](bugs/bug-3641-deferred-suspend-waits-for-itself.md) | A deferred `cutline suspend` waits for itself | fixed |
| [B3642](bugs/bug-3642-cure-for-a-taken-name-fails.md) | A moved run that has written by its taken name cannot be resumed | fixed |
| [B3570](bugs/bug-3570-two-tests-failed-once-under-load.md) | Two tests have each failed once on an overloaded machine | open |
| [B3620](bugs/bug-3620-fork-waits-for-the-seal.md) | A `fork` waited for all of the checkpointer's work on files | fixed |
| [B3621](bugs/bug-3621-cut-is-counted-twice.md) | `pause_ms_max` counted a cut twice for a thread in a file call | fixed |
| [B3680](bugs/bug-3680-hanging-mount-in-a-commands-words.md) | A hanging mount that a deferred command's words mention hung the job | fixed |
| [B3681](bugs/bug-3681-purge-takes-the-signature.md) | A purge of old files took the job's signature | fixed |
| [B3660](bugs/bug-3660-our-descriptor-takes-a-closed-number.md) | A descriptor of ours took a number that the program had just closed | fixed |
| [B3662](bugs/bug-3662-linked-tmpfile-comes-back-detached.md) | A file from `O_TMPFILE` that a child had just named came back without its name | fixed |
