# Bugs that were found before they had numbers

The ones up to 493d1ef that could lose a run or give a wrong result. All of those are fixed. Those found since 493d1ef are in the [journal](bugs/README.md), and the open ones among the known issues.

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
| A child with an empty environment, or a static one, wrote past the journal | the same | files.md |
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
| A restore on a full disk gave up over a file without a name | the same | files.md |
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
