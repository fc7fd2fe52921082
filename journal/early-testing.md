# Testing, as of the release 6651ccef

This was a page of the manual. [The present one](../docs/design/testing.md) says how things are now.

A lab would rather lose a run than have it diverge in silence, so the evidence is part of the product. This page says
how to run it, which of it bears on each promise, and what it has found.

| | Command | Takes |
|---|---|---|
| Lints and all the tests | `make test` | |
| The open bugs' tests, which are expected to fail | `make known-issues` | |
| One test, keeping its folder | `CUTLINE_KEEP=1 cargo test -p cutline-tests --test files habits::renames` | |
| Random calls about files, with other seeds | `SEEDS=100..120 cargo test -p cutline-tests --test files at_random::` | 20 min |
| [Generated cases](#generated-cases), of which `make test` runs a few | `make generated` | |
| Chaos, as in `make test` | `cargo test -p cutline-tests --test chaos -- --nocapture` | 40 s |
| Ten rounds of random faults, and ten with no time to settle | `SEED=3 cargo test -p cutline-tests --test chaos -- --ignored --nocapture random_faults` | 2 min |
| Jobs on a real NFS server; one of them | `make test-nfs`; `make test-nfs ONLY=is_killed::version_3` | 1-2 min a test |
| A reference run's 84 failures and 3,024 snapshots | `make soak` | 20 min |
| A million simulated storms; one again, with a trace | `cargo run --release -p cutline-sim -- seeds 1000000`; `replay SEED` | 1 h of processor |
| Any crash in every state of a snapshot, on the real coordinator | `cargo run --release -p cutline-sim -- explore --after 0` | 90 s |
| Every decoder under libFuzzer | `make fuzz` | a minute for each, side by side |
| Sixteen planted bugs, and what catches each | `make planted` | 15 min |
| The record of any run | `cargo run -p cutline-checker -- FOLDER` | |

The times are as of 493d1ef. [promise-checks.md](promise-checks.md) has the results of the longer runs since.

In the [simulator](../tools/sim/README.md) a seed replays exactly. On real processes it fixes the faults, and the machine adds
the timing, so what is replayed there is the record: `CUTLINE_KEEP=1` leaves it in the test's folder, under `record`.
Without root, the tests of network faults and full disks run in a user namespace. Chaos needs root for its network
faults and for disks that lose power, and so does MooseFS. What a machine cannot do is left out with a notice, or, where
`CI=true`, fails.

## Generated cases

Both scripts in [`tests/generated`](../tests/generated) need root, and drive the command that `CUTLINE` names.

`wander.py --seed N` runs two ranks that make random calls about files, use sqlite, and start `cp`, `mv`, `tar` and the like. Ranks and nodes are killed,
disks fill up and lose power, and the job is suspended. Nobody else touches its files, so it has to end with 0 and with the files of a plain run.

`product.py` puts a script beside a model. A case is one way to handle a file, one to observe it, one act of the script, its moment, a fault, and one rank or two.
The result must be that of some plain run, or the job must stop. [product.txt](../tests/generated/product.txt) has the verdicts of a random sample, and a worse one fails the test. Only those that are marked `quick` have been run more than once.
The cases that are recorded there as `FILES` or `SEEN` are wrong results, and so open bugs. After a fix, `product.py --record` keeps the better verdicts.

## Chaos

[`tests/src/chaos`](../tests/src/chaos) runs a cluster: an agent, ranks and etcd in a network namespace for each machine,
with a snapshot starting as soon as the last has ended. Each disk is ext4 on a loop device, and a power cut shuts it down
without flushing, so **what was not synced is really gone**. The job's files are on a shared disk or on each machine's own.

A round is one or two blows, of which one at most loses a disk. Then all is mended, and the job must commit again.

| | |
|---|---|
| Faults | a killed rank or etcd; a machine killed, frozen or destroyed; an old disk; rotten copies; a power cut of all, with or without a wiped disk; suspend and resume; cuts both ways, one way or between two; reset connections; a slow network; one machine's slow disk, link or processor |
| Aimed at | any machine, the coordinator, or whichever first reaches a [named point](../crates/node/agent/src/fault.rs): `prepared`, `counted`, `saved`, `copied`, `before_commit`, `after_commit`, `stopped`, `rewound`, `loaded` |

The program, [`witness`](../tests/programs/chaos/witness.c), sends uneven bursts of 16 bytes to 1 MB, opens links late, and
appends to, revises, renames and deletes files. It keeps a diary outside the rollback, in which each entry names the one
before it and each message the entry that sent it. So the diaries show every life of every rank, the lost ones too.

## The checker

[`tools/checker`](../tools/checker) imports nothing of cutline. It reads diaries, events, output, files, exit codes and
the list of faults, and prints a line for each check: *held* in so many cases, *BROKEN*, or *untried*.

To check a run on real machines, give each an empty working folder and an empty `/scratch` apart from it:

    mpicc -O2 -o witness tests/programs/chaos/witness.c
    cutline run ... --events /scratch/events --exclude /scratch -n 16 witness /scratch 20000 20 \
        >/scratch/stdout 2>/scratch/stderr
    echo $? >/scratch/exit

For each machine that is left, copy that folder to `RECORD/NAME`, and the working folder to `RECORD/NAME/work`.
Put the `stdout` and `work` of `mpirun -n 16 witness - 20000` into `RECORD/plain`.
Then run `cutline-checker RECORD --gaps`. With `--gaps` nothing follows from an absence; clocks may
be `--skew-ms` apart, 100 by default. Each message carries a digest of all before it, so the totals at the end also
cover the stretches whose diaries were destroyed.

## Files at random

Four ranks make [every kind of call](../tests/programs/files/any_call.h) on a handful of names, alone and in turns, and note each result and all
that they can then see. Meanwhile ranks and machines are killed, old disks come back, the power fails, and restores are cut short.
The notes must be those of a plain run. [The journal](files-at-random.md) has what that found.

## A real NFS server

    make test-nfs                       # all of them, four cores to a test
    make test-nfs ONLY=cut_off          # those whose names contain this

Each test in [`nfs.rs`](../tests/tests/nfs/failures.rs) boots Debian's kernel in four emulated machines: an NFS server and three clients, of which
two work and one is a spare. The first run downloads QEMU, the kernel and the NFS tools, and unpacks them in `build/guest`. Nothing
is installed, and the guests need neither root nor hardware virtualisation. They reach only each other, through the host's loopback.

The program appends to logs, overwrites records, renames restart files, makes and removes directories, and writes one file through MPI-IO. After a commit and
some more steps, one of these happens, on NFS version 3 and on 4.2:

| Fault | What it shows |
|---|---|
| A client loses its power | Its page cache is really gone, and on version 4 it still holds its delegations. |
| A client is frozen, and wakes after the restore | Its kernel sends old writes while the job goes on without it. |
| A client is cut off until the job has ended | It sends those writes when no part of cutline is left to notice. The files are compared again after it has flushed. |
| The server loses its power and restarts, and then a client is lost | The rollback needs undo records from both sides of the restart. |
| Another client compresses and moves finished files, and then a client is lost | The program makes them again, and the archived copies are left alone. |
| A lost client reboots, and takes over from the next | A rollback meets what an earlier one left, in the clients' caches too. |

The output, and everything on the server's disk, must then be a plain run's, so a journal that is left behind fails the test.
`.ci/run` runs the third, on version 3. Emulated machines are tens of times slower than real ones, so they say nothing about speed.

[`nfs_late_requests.rs`](../tests/tests/nfs/late_requests.rs) unplugs a client just as a rank deletes or renames a file. The client then answers again, reboots, or is said to be off.
Its case of cached appends to a shared log shows a limit, and the target leaves that out.

**At ca7f08d0, on a busy machine, two of the fourteen in `nfs.rs` failed (B2050), and all ten in `nfs_late_requests.rs` (B2051).**

The same target runs [64 ranks on several clients of MooseFS](../tests/tests/nfs/many_clients.rs), which needs root. Each request to the file
server is delayed by 50 ms, so that the pause counts round trips. It must not grow from 16 ranks on two clients to 64 on eight.
With sixteen ranks on each client instead of one, a rank's first write after a cut must take less than thirty round trips longer.
**Both tests failed in their last runs, on a busy machine, and so did `make test-nfs`.**
[The journal](bugs/bug-096-first-write-on-a-file-server.md) has the figures.

## Real models beside an archiver

MITgcm's coupled case and WRF were each run through ten node losses while a script locked, compressed and moved their history files,
either as soon as they were closed or when `cutline files --settled` listed them. All six runs ended with a plain run's files.
They were made by hand, on a local disk and before 493d1ef, and [the journal](models-beside-an-archiver.md) describes them.

## Hostile bytes, and orderings

Each decoder of bytes from a socket or a disk has a *target*: a unit test in a module named `fuzz`, which must neither
panic nor take more than 16 MiB. `make test` gives each a fixed series of mutations and the inputs that
[once broke it](../tools/fuzz/found); `make fuzz` runs the same tests under libFuzzer. The source of the shared-memory
ring and its bell is also [compiled over loom](../crates/rank/channel/src/link/orderings/mod.rs).
[The journal](fuzzing.md) has what was found, what is not covered, and which weaker orderings loom catches.

## The promises and their evidence

*Check* is the checker's. Tests are named by file: those under `sim` are in `tools/sim/tests/promises`, those under
another crate's name in that crate's `tests`, and the rest in `tests/tests`. The simulator's oracle also judges P1-P6,
P12-P14, P16 and P18 in every seed.

| | Promise | Check | Tests |
|---|---|---|---|
| P1 | A commit is durable on two machines | `durable` | chaos `a_commit_outlives_all_that_was_not_synced_and_one_disk`; store `data_then_index_then_name_are_synced_before_a_seal_returns`; ledger `an_entry_then_its_name_then_the_baton_are_synced_before_a_swap_returns`; files `names_and_bytes_outlive_power_cuts_of_a_disk_that_is_not_the_journals`; sim `at_the_moment_of_a_commit_all_power_may_fail_and_any_one_disk_be_wiped`, `any_crash_is_survived_in_every_state_of_a_snapshot` (exhaustive) |
| P2 | Nothing is received that was not sent | `orphans` | protocol `p2_a_message_sent_after_the_cut_is_in_nobodys_image`; sim `every_commit_is_consistent_and_every_restore_right_through_two_snapshots` (exhaustive) |
| P3 | Every message arrives once, in order | `order`, `totals` | survival `recorded_messages_are_replayed`; link broker `wherever_the_cut_falls_the_restored_ranks_and_the_originals_get_every_message_once`; channels `a_message_of_over_two_gibibytes_is_cut_in_the_middle_and_arrives_whole` |
| P4 | A restore uses the newest commit | `newest`, `rollback` | all of phases; storage `with_both_holders_away_the_job_waits_for_one_and_takes_no_older_snapshot`; network `a_coordinator_that_is_frozen_around_its_commit_and_thaws_deposed_changes_nothing`; sim `a_commit_that_timed_out_cannot_land_once_a_restore_has_begun`, `any_crash_is_survived_together_with_any_timeout_while_a_spare_takes_over` (exhaustive) |
| P5 | Nothing commits without a member | `absent` | sim `nothing_commits_while_a_host_is_unreachable_and_the_snapshot_goes_on_afterwards`; network `a_brief_cut_of_each_machine_costs_no_rollback` |
| P6 | Too few machines: refused, then resumed | `enough` | cluster `two_machines_of_three_are_refused_until_another_joins`; commands `a_restore_waits_for_a_node_that_is_started_later` |
| P7 | No pause over 100 ms | | Measured, not tested: [`cutline bench`](../docs/reference/benchmarks.md). commands `bench_reports_every_figure_and_its_meter_notices_a_stop` tests the meter; channels `a_sender_that_stays_out_of_mpi_delays_neither_snapshots_nor_its_messages` |
| P8 | A commit every ten minutes | `regular` | skew `a_rank_that_cuts_three_seconds_late_holds_nobody_and_its_snapshot_restores`; sim `snapshots_commit_when_the_cuts_are_seconds_apart`, `the_automatic_interval_leaves_no_ten_minutes_without_a_commit` |
| P9 | Markers, copy-on-write, 1,000 nodes | | survival `a_rank_that_never_calls_mpi_is_saved_and_restored_all_the_same`; sim `a_snapshot_costs_no_node_more_messages_in_a_large_group_than_in_a_small_one` |
| P10 | Doubt stops the run | `answer` | storage `with_every_copy_rotten_the_job_stops_and_names_the_machines`; cluster `a_ledger_that_has_gone_back_in_time_is_not_believed`; absence `a_job_that_has_resumed_from_old_disks_stops_everywhere_when_a_machine_returns_that_saw_more`; link broker `bytes_lost_inside_a_connection_are_a_fault` |
| P11 | Unmodified programs, or a refusal | | all of mpis, process_habits and refusals; models `the_coupled_climate_model_survives_node_losses`; [MITgcm](mitgcm.md) and [WRF](models-beside-an-archiver.md) |
| P12 | Files and output as in a plain run | `lines`, `logs`, `files` | all of files, files_across_machines, streams, redone_output and children; chaos `files_on_the_machines_own_disks_follow_their_ranks_and_leave_nothing_behind` |
| P13 | The same bits | `answer`, `files` | models `lammps_survives_ten_node_losses_with_identical_thermo_output`; mpis `collectives_add_in_the_same_order` |
| P14 | Recovery needs nobody | `ending` | cluster `every_first_member_of_etcd_is_destroyed_one_after_the_other`; network `a_silent_death_is_known_within_five_seconds_whoever_dies` |
| P15 | Early and repeated failures; two copies again | `copies` | survival `every_node_in_turn_is_destroyed_before_the_first_commit`; storage `a_lost_copy_is_made_again_without_waiting_for_a_snapshot`; chaos `a_short_run_of_faults_breaks_no_promise` |
| P16 | A returning machine misleads nobody | `orphans` | cluster `a_member_that_returns_with_an_old_disk_misleads_nobody`; all of absence, calls_in_flight and stale_writers; files `a_thawed_rank_of_an_earlier_life_writes_nothing`, `a_thawed_rank_of_an_earlier_life_stores_nothing_to_a_mapped_file`; storage `a_restore_that_meets_a_rotten_copy_uses_the_good_one` |
| P17 | Full disks and slow peers only delay | `flat` | storage `with_nowhere_else_to_go_snapshots_wait_for_room_and_the_job_does_not`, `copies_leave_a_peer_whose_disk_has_stopped`; channels `a_slow_receiver_holds_its_senders_back_instead_of_growing`; all of memory; `make soak` |
| P18 | Exit codes, later allocations, no root | `ending` | endings `a_crash_that_repeats_is_not_retried_for_ever`; archive `a_job_is_carried_through_allocations_of_different_sizes`; all of notice; system tests run their jobs as `nobody` |
| P19 | Exit code 0 means that the run happened, on the inputs that are there | | all of rerun and changed_inputs; slurm `the_job_script_runs_each_of_three_segments_once_through_requeues_and_leaves_no_directories` |
| P20 | A rollback destroys nobody else's bytes, and no other user can steer the job | | all of outsiders, late_archiver, settled and security |
| P21 | An error is never taken for a yes, and one I/O error ends no run | | all of io_errors |
| P22 | What holds up the job is named, and what hangs has failed | | all of hangs; sim limping; chaos `a_slow_disk_link_and_processor_are_each_named_and_left_behind` |

**Not shown.** No test holds P7, since it depends on the machine; [performance.md](early-performance.md) says when it has
passed and when not. P9's 1,000 nodes are held by tests only in the simulator; the [real runs](early-scaling.md) are made by hand. The soak has a reference run's counts, but not its size or length.
The exhaustive search has [bounds](../tools/sim/README.md#the-four-kinds-of-run), and etcd's memory is flat only after its first 5,000 writes.

## The checks can fail

`make planted` takes the sixteen patches in [`tests/planted`](../tests/planted), applies one at a time to a copy of the tree, and
requires the tests that it names to fail. `scripts/plant.sh audit` does so for one. No planted bug is in the source, or in any build of it.

| Planted | Caught by |
|---|---|
| Commit on one copy; skip the audit; drop or double recorded messages; take a timeout for success; announce too early | the exhaustive search, and the seeds |
| Restore, or rewind to, an uncommitted snapshot; load before the rewind; collect the commit; believe an old incarnation | the same |
| Do not outwait leases | the seeds |
| Give a link to an old incarnation | a test of the link broker |
| Skip the sync of an index; skip an undo record | chaos, and a test of the store or the journal |
| Skip the sync of the job's files | chaos |

More were planted by hand: 26 [in the simulator](simulation.md#planted-bugs) and 20
[on real processes](chaos.md#planted-bugs). Those pages say which slipped through until a test was added.
`tools/checker/tests/forgeries.rs` breaks each of the checker's checks with a forged record.

## Bugs that were found

The ones up to 493d1ef that could lose a run or give a wrong result. All of those are fixed. Those found since 493d1ef are in the [journal](README.md#bugs), and the open ones among the [known issues](../docs/known-issues.md).

| Bug | Found by | More |
|---|---|---|
| An etcd member that had to carry on alone forgot a change of members, and the ledger hung | a power cut during a replacement | [etcd](tending-etcd.md) |
| A leap of the coordinator's clock, or of a parent's, let an old rank write after the rewind | seeds | [simulation](simulation.md#bugs), which lists 23 |
| A copy on a machine that had been given up was forgotten, and the job stopped as hopeless | a seed | the same |
| A rank that saw a dead peer's lock go, and exited with 1, ended the job | a test of file locks | [files](files-as-a-channel.md) |
| A file that a later cut had renamed was not found by the restore | a test of renames | the same |
| A file deleted in one epoch and written in the next came back wrong; copying old bytes dropped the program's locks | random file operations; a test of locks | [undo log](files-undo-log.md) |
| A packet that had lost bytes was delivered before the fault was raised | a test that hung 31 times in 600 | [lost bytes](channel-lost-bytes.md) |
| Three calls of Open MPI give wrong data over libfabric, and three hang or abort | reading, then tests | [errata](mpi-open-mpi-errata.md) |
| A rank that had finished died at its second restore | a check from the documents alone | endings `finished_ranks_are_saved_and_restored_again_and_again` |
| A child with an empty environment, or a static one, wrote past the journal | the same | [files.md](../docs/reference/files.md) |
| A machine that came back kept stale copies of files that had moved away | real machines | [real machines](real-machines.md) |
| It still did after a power cut, for want of a sync | chaos, and real machines | [chaos](chaos.md#what-it-found) |
| etcd was never compacted while its members kept being restarted; each restore left notes in the journal | the soak | the same |
| Full disks killed etcd, stopped all commits, or silenced the warnings | small disks; real machines | [full disks](full-disks.md), [cluster](cluster-on-one-machine.md) |
| A damaged mark of what had been printed could swallow a resumed job's output | a fuzz target | [fuzzing](fuzzing.md) |
| A restore of 64 ranks on one machine failed, past the user's allowance for pipes | a test of eighty ranks | [cluster](cluster-on-one-machine.md) |
| Each name that a job had used was kept for ever, and an agent's memory crept up with its threads' arenas | the soak | [chaos](chaos.md#what-it-found) |
| A new coordinator repeated lines with no notice, if there was no restore | chaos in quick succession | [printing](printing-once.md) |
| After a power cut with the journal on another disk, files came back wrong; a hole in a log's unsynced end passed for damage | a check from the documents alone | [undo log](files-undo-log.md) |
| The cure for that hole stalled commits on a network file system | the tests on MooseFS | the same |
| A restored private mapping of a file read zeros once its pages were dropped; mirrored memory came apart | a check from the documents alone | process_habits `dropped_pages_of_a_mapped_file_come_back_from_the_file` |
| Hard links came back, or moved, as separate files, and an `O_TMPFILE` could not be linked | the same | [own disks](files-own-disks.md#hard-links) |
| A rank that had been given up went on storing to a mapped file | the same | [shared mappings](shared-mappings.md) |
| A ledger that had lost writes stopped only the machine that knew, and the others ran on from an older commit | the same | [being away](being-away.md) |
| A rewind that raced with a commit missed a deleted file, and stopped the job | the same | files `a_rewind_may_overtake_the_commit_that_drops_a_deleted_file` |
| Honest mappings were refused as shared: by an inode's number alone, or while a thread moved them | the same | files `a_mapping_is_not_taken_for_another_file_with_the_same_inode_number` |
| A lost journal, two blocks packed with files of one name, or a half-read listing could give a wrong result | reading, then tests | [own disks](files-own-disks.md) |
| A cluster's job that was resumed on one machine lost its undo journal; snapshot numbers could come again | allocations of other sizes | [archive](archive.md) |
| In one image of some hundreds, a page that the kernel had touched in the clone was saved as zeros | a run of 96 ranks | restorer `round_trip` |
| After a forced start, two members of etcd could part in silence, and a power cut then lost commits | a check from the documents alone | [etcd](tending-etcd.md) |
| A restore on a full disk gave up over a file without a name | the same | [files.md](../docs/reference/files.md) |
| Had a stream ever had a hole, a node could have mixed two desired states and collected the commit | one seed in a million | [simulation](simulation.md#bugs) |
| The late saving of an aborted snapshot could make later ones forget files | reading, then a test | files `an_aborted_snapshot_that_is_saved_late_makes_no_file_be_forgotten` |
| Shared memory that could not be read was saved as zeros | the same | process_habits `shared_memory_that_cannot_be_read_is_not_saved_as_zeros` |
| A block that had moved, or been packed, could use another's files; a piece was unpacked wrongly where names had changed their kind; a log that was cut short passed as whole | reading; random calls; a check from the documents alone | [strangers](files-strangers.md), [random calls](files-at-random.md) |
| A long `pwritev2` lost its flags, and a full disk could cut a copy inside the kernel short | a check from the documents alone, repeated | files `long_appends_and_copies_come_out_whole_although_the_disk_fills_in_the_middle` |
| A rank that was saved with a batch system's signal pending died of it at every restore | a test of such signals, under load | notice `a_notice_that_was_pending_at_the_cut_does_not_end_the_restored_rank` |
| A forked child could hang for ever, and what `fork`'s handlers or a child of `posix_spawn` wrote was not undone | one hang under load, then sharper programs | [forking](forking.md) |
| A folder of inputs that was renamed twice did not follow its block | more seeds of a random test | [silent cases](files-silent-cases.md) |
| A repeating timer that was due at the cut never fired again | a check from the documents alone, repeated | process_habits `a_timer_that_is_due_at_the_cut_goes_on_repeating` |
| Under MPICH, a long one-sided transfer that waited behind another was garbled | the same | [MPICH's long messages](mpi-standing-in.md#mpichs-long-active-messages) |
| A program's own descriptor 1001 was lost, a socket pair came back unshut, and socket calls that a cut interrupted returned half done | a check from the documents alone, repeated | files `over_a_thousand_descriptors_come_back_though_their_files_have_no_names`; process_habits `nor_is_a_long_send_or_receive_on_a_socket_pair` |
| A child of `posix_spawn` with `closefrom`, or of `fexecve`, wrote past the journal | reading, then a test | [forking](forking.md#children-that-slipped-away) |
| Emptying a file never ended, if copying it took longer than the interval | the same | [undo log](files-undo-log.md#a-copy-that-never-ended) |
| A signal from a process group that began outside the container aborted the rank | `make test` on a fresh Debian | all of notice, when run under `unshare --pid --fork --mount-proc` |
| A repeating `timerfd` that was due at the cut never fired again; an empty datagram was refused at one cut and dropped at the next | a check from the documents alone | files `a_repeating_timer_ticks_on_whenever_it_is_captured` |
| A node failed to start with "File exists". By reading, two that started together had drawn one name from a generator seeded by the clock; the ledger's nonces came from it too | one run of `make test` | They now come from the kernel. No test provokes it |
| After a long outage, and rarely after a short one, the job's own lost bytes were kept as somebody else's | power cuts of real machines | [real machines](real-machines.md#8-the-new-undo-journal-under-real-power-cuts) |
| Edited namelists, copied run directories, chains on own disks, shared logs and a slow `gzip` gave wrong results | a check from the documents alone | [an ordinary week](outside-check-ordinary-week.md) |
| A machine that was cut off kept its ranks, and a request to cancel a thread was lost in a restore | `make test` | the same |
