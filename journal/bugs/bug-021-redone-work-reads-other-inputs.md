# B21: Redone work read other inputs than the lost work had

**How it showed.** A script staged each month's forcing under one name. After a loss the model had read the months 1334 for 1234, and ended
with 0. A namelist that was edited before the first commit changed the result likewise, and `--settled` let an archiver take a file that
the redone work needed.

**The cause.** Reads after the cut were known only in the memory of the node that died.

**The fix.** No rule that only stops can work, because a steering file and staged forcing make the same system calls. So the reads are
replayed. A rank and its children number their opens of each path, and the counts are in the image. Each version that they find is noted in
the journal, with a copy if it is small. A rollback keeps these logs, and redone work gets the noted version, or stops and names the file.
Looks that find nothing, and listings, are numbered and replayed in the same way, for other people's files only. A snapshot that is taken
in the middle of the redoing holds the logs that are still due, and a commit removes the others.
[replaced-inputs.md](../../docs/guides/replaced-inputs.md#redone-work) has the rules.

**The tests** are in `redone_inputs`.

**The cost.** The first open of a file after each snapshot copies or hashes it, and a few opens wait for a sync. Redone work waits for a
delivery as long as the lost work did. A large file that was changed after the lost work had read it stops the run.

**The five harder cases.**

| Case | Outcome |
|---|---|
| A file that was absent, and listings | Closed for files and directories below the working directory, or beside a file that the rank has read. One that was only seen to exist, and is gone, has a stand-in with its size, mode and time. |
| An edit in place after the restore, under an open descriptor | Closed by the clock, since reads are too many to number: the watch lasts twice as long as the lost work. |
| A power cut just after the read | An open waits for its note to be synced. Doing that always would make a start that opens 20,000 files take minutes, so beyond 8 new paths and 64 changed ones for each snapshot it may take half a second in one go, and 2% of the rank's time. This has no test. |
| An own disk that is lost with its notes | The spare's files are compared with the first machine's ([B39](bug-039-spare-with-other-inputs.md)), now also before the first commit. A version that was staged later differs, and stops the run. |
| A task farm | Stops with 65; see below. |

**Task farms.** By file calls alone, a redone open on another rank cannot be told from that rank's own first open. But if a version goes to the wrong
task, the rank that had read it either opens the path for another reason or never does again. So each note has a checksum of the messages that the rank
had received and of the names that it had asked for. A changed file stops the run if that differs at the redone open, or if the open is still due when the rank
exits, provided that the ranks take turns at the path: another has used it, and has shared no version with this one. That leaves steering files alone.
It also stops if another rank has been given a later version first, as no plain run does. That finds tasks which differ only after a message's first 64 bytes, for one note at each redone open; hashing whole messages would slow every run.
Its price is a needless stop if a steering file has changed, and the loss came before some rank's first read of it since the cut. The cases are `fixed/b021_farm_gives_a_task_the_wrong_input.py`.
Replaying in the order of all ranks' opens was the other idea, but it gives a rank that runs ahead last month's forcing. The test is
`a_farm_that_shares_out_its_tasks_differently_stops_at_an_input_that_is_staged_under_one_name`.

**Looks away from the working directory.** Replaying all of them was tried, and also hid the signals that scripts give a restored program. A program waits for a signal, and looks
for an input once or a few times. So they are now replayed except in a directory in which the rank has looked for some path more than four times. The test is
`a_flag_away_from_the_working_directory_is_seen_as_it_was_unless_the_rank_waits_for_signals_there`.

**A look just before a power cut** was forgotten, since only the agent synced its note, every 50 ms. Now a look or a listing waits for the sync, within an allowance like that of opens: 25 ms in one go, and 2% of
the rank's time. Looks that repeat the last one at their path have a second such allowance, so polling uses up neither that of first looks nor that of opens. Each cut renews both. The test is
`a_look_that_comes_just_before_a_power_cut_is_redone_as_it_was`.

No look waits from the start of a snapshot to its commit. A first version waited again once the rank had sealed its part, while the node was still syncing the piece, and a polling rank
then lost up to 122 ms in one snapshot. Now it lost nothing in ten. The other costs were measured in a debug build on ext4, three times each, on a heavily loaded machine:

| | Before | After |
|---|---|---|
| Looks at 20,000 missing paths | 0.41-0.52 s | 0.55-0.71 s |
| 200,000 looks at one | 1.1-1.5 s | 1.6-1.8 s |
| Share of the time in looks, with one every 1 ms | 1.1-1.6% | 4.0-4.9% |
| With one every 50 ms | 0.2-0.3% | 2.3% |

The slowest look took 36 ms. Nothing was measured on a file server, or with many ranks that all poll and wait for each other, whose delays may add up.

**The guesses above were the remaining bugs, and have gone.** Every look is noted, wherever it is and however often it comes, and no cap drops a note. A note that cannot be written makes the call wait.
The allowances have given way to [bounds on what a log can lose](../lost-notes-of-reads.md). The watch on edits lasts until the file is closed and unmapped, and goes by all its stamps or a hash of all its bytes.
A size that was only looked at, a name that was only listed, and a flag that the job has gone on to remove are now replayed too. The tests are in `redone_uses`.

**Where notes were lost, a name that the job had used excused every change.** Now a file that has come since the cut must be the job's by its identity, and one that the job has only named must have its old time.
Anything else must be of the kind that the rollback has left, unless later work has a record of that name. The test is `a_change_is_not_the_jobs_own_because_the_job_has_used_that_name`.

A link or a directory of the same kind still passed. Each one on the way to a path must now be the very one that the rollback has left, until the job changes that name again
(`nor_is_another_link_or_directory_at_a_name_that_the_job_has_moved`).

**One thread ended the doubt for all.** Each thread now counts its own new paths (`one_thread_that_is_past_the_lost_work_does_not_end_the_doubt_of_another`).

**Python's packages were exempt, and so was any path that contained `/lib/python`.** Independent testing of the known issues showed 560 for 280. Only Python's caches are exempt now.
A file in `site-packages`, `dist-packages` or `lib/python3.N` is hashed and not copied, since a few packages would use up a rank's room for copies. So a change to one stops redone work.
Importing numpy, pandas and xarray (767 modules, no caches, debug build, one run of two ranks) took 2.9 s of processor time for 2.3 s. On a spare's own disk, packages are still not compared.
The tests are `a_changed_python_package_stops_redone_work_and_a_path_that_resembles_one_is_replayed` and `b021_python_package_changes_under_redone_work.py`.

**Limits.**

- An edit that keeps the size and time of an input with no hash, which the job also renames, links or writes. The old bytes are gone, so the time of change is the only trace, and the job's call overwrites it.
  No call renames a file only if that time is unchanged, so an edit just before it leaves the very same inode. One just after it could be told by a note of the new time, but a kill or a power cut can take that note,
  and a job that nobody has disturbed would then have to stop. Notes around each call would narrow this, and could not close it.
- Committed output that somebody removes after lost work has read it, if that note is lost. An archiver of settled files makes the same calls ([B4](bug-004-directory-archived-twice.md)).
- A version that only the lost machine had, and that came after its last snapshot. No code was tried. The survivors see the same whether or not the file was delivered
  just before the machine died, so no rule can restore it, or stop only when there was one. If a rank had already opened it, a stop is possible, but the note would have to reach a second machine before each open returns.
- A farm in which all ranks have shared some version; or whose tasks differ only after a message's first 64 bytes, and come in another order while the versions are read in the same.

**Found by** the review of the rollback beside other programs, at 493d1ef.

**Python's packages on a spare.** The directory of a package from which the ranks have read a module is now in the inventory, so another version there stops the run. Each machine hashes those directories once.
A package that is first imported after the move is still not compared: a stop there would hit every true copy. The test is
`another_version_of_a_python_package_that_is_in_use_stops_the_run_and_a_true_copy_does_not`. Nothing was built for the system's files or for task farms.

The case that shows a changed file of the operating system's is `fixed/b021_system_file_changes_under_redone_work.py` among the known issues.

**All of `/run` counted as the operating system's,** though users mount disks and stage inputs there. Only the places of the system and its services do now, so that case is fixed.
`/etc` and `/usr/lib` stay exempt: they differ between sound machines and are updated under running jobs, so a stop there would hit jobs that nobody has meant to touch. Nothing was built for task farms, or for packages on a spare.

**`/etc` and `/usr/lib`.** The first open of each version there now has a note with its size, its time, and the time of the open (`input_replay/system_files.rs`). Redone work stops at another version only if that has come to the machine after the lost open,
so a spare that has always differed passes. The files that describe a machine, such as `/etc/hosts`, are exempt. Each such open costs one `statx`, and the first in an epoch three calls more. The note is not synced, so a power cut can take it.
Libraries that the loader opens before a program starts, and Python modules that have a cache, get none. The test is `a_changed_file_of_the_operating_systems_stops_redone_work_until_it_is_excluded`.

**A child's system libraries, and Python's cached modules,** now get that note too. A module costs the same calls as any other open there, and a child about five for each library when it starts.
The test is `so_does_a_library_that_a_child_loads_or_a_module_that_python_has_a_cache_of`. For a note that a power cut has taken, see [the argument on power cuts](../lost-notes-of-reads.md#what-a-power-cut-can-hide).

**Why the farms stay.** In one history, ranks 1 and 2 have both read version A of `input`, and rank 1 has then read B, which a script had staged for its task. After the loss rank 2 gets that task, and is given A. In the other, `input` is a steering file
that the ranks read by the clock, and this time rank 2 comes first. The notes, the order of the opens and the checksums of the messages can be the same in both, and the second must go on. Only the meaning of the bytes parts them.

**The checksum now covers the first KiB of each message,** and not 64 bytes. The form `order` of `fixed/b021_farm_gives_a_task_the_wrong_input.py` ended with 0 and a wrong result before, and now stops.
Hashing whole messages was built and taken out, since every run would pay for it. These are three alternating runs of a shortened `speed.c`, with a debug build on a machine at a load of 100, so they are rough.

| Bytes hashed | One way for 1 MiB, in µs | The hash alone, best of 200 |
|---|---|---|
| 64 | 379, 1,053, 864 | 5 ns with the new hash |
| 1 KiB | 800, 870, 724 | 142 ns |
| All | 1,345, 1,313, 1,053 | 153 µs for 1 MiB, where a copy takes 26 µs |

**A spare whose `/etc` is written anew** stopped a job that nobody had touched, since only the size and the time were compared. The note of a file of up to 256 KiB now has its hash, which costs a read at the first open in an epoch.
A machine that has started since the lost open is excused for what it has written since its start, and for the time of a larger file. Excusing all of its files would miss an upgrade that is followed by a reboot.
The tests are the table in `system_files.rs` and `a_file_of_the_operating_systems_with_a_new_time_stops_redone_work_only_if_its_bytes_differ`.

**Wider on a full disk (84c976ae).** Each child notes the C library anew, so a job that wrote nothing waited for room for good. A child's repeated note of a system file is now skipped while the journal's disk is full. A change of that file just then can go unseen.

**A system file's note** is now synced by the agent, and by the rank before it next changes a file (`fixed/b021_power_cut_takes_the_note_of_a_system_file.py`). That holds for a rank's first open of each version in an interval.

**Workers that have shared a version** count as taking turns unless they have read all the same ones, and a version's last open is checked for its order as well as its first (`fixed/b021_farm_whose_workers_have_shared_a_version.py`).
Tasks that differ only after the first KiB are left (`open/b021_farms_tasks_differ_only_late_in_their_messages.py`).
