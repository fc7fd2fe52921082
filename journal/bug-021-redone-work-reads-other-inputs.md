# B21: Redone work read other inputs than the lost work had

**How it showed.** A script staged each month's forcing under one name. After a loss the model had read the months 1334 for 1234, and ended
with 0. A namelist that was edited before the first commit changed the result likewise, and `--settled` let an archiver take a file that
the redone work needed.

**The cause.** Reads after the cut were known only in the memory of the node that died.

**The fix.** No rule that only stops can work, because a steering file and staged forcing make the same system calls. So the reads are
replayed. A rank and its children number their opens of each path, and the counts are in the image. Each version that they find is noted in
the journal, with a copy if it is small. A rollback keeps these logs, and redone work gets the noted version, or stops and names the file.
Looks that find nothing, and listings, are numbered and replayed in the same way, for other people's files only. A snapshot that is taken
in the middle of the redoing holds the logs that are still due, and a commit removes the others; at most 32 are held.
[replaced-inputs.md](../docs/replaced-inputs.md#redone-work) has the rules.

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
exits, provided that the ranks take turns at the path: another has used it, and no two have read one version. That leaves steering files alone.
Replaying in the order of all ranks' opens was the other idea, but it gives a rank that runs ahead last month's forcing. The test is
`a_farm_that_shares_out_its_tasks_differently_stops_at_an_input_that_is_staged_under_one_name`.

**Looks away from the working directory.** Replaying all of them was tried, and also hid the signals that scripts give a restored program. A program waits for a signal, and looks
for an input once or a few times. So they are now replayed except in a directory in which the rank has looked for some path more than four times. The test is
`a_flag_away_from_the_working_directory_is_seen_as_it_was_unless_the_rank_waits_for_signals_there`.

**Left open.**

- Looks in such a directory, and for hidden names away from the inputs. The case is `b021_flag_beside_a_signal.py`.
- The notes of a burst of opens beyond that allowance, and of looks, are synced within 50 ms. The case is `b021_look_just_before_a_power_cut.py`.
  A sync after every write to the log (`Rereading::write`) was built, and the case then holds, three times of three. **So a fix exists, and is not in the tree.** In a debug build, on ext4 on a
  loaded machine, the first open of a 4 KiB file went from 0.4 ms to between 1.1 and 5.6 ms, and a look for a missing file from 0.015 ms to 0.26 ms, or up to 1 ms with a write between
  the looks. A disk that takes 10 ms for a sync would charge that for every `stat`, and a cut waits for the call that it meets. `redone_inputs` and `changed_inputs` passed with it. There was no time to learn what it does to the pause, or on a file server.

  A cheaper form was built next: only a look that begins a new entry is synced, and not one that raises an entry's count. A repeated look then costs what it did, and a first one went from 0.02-0.04 ms to 0.7-2.7 ms
  (the means of 300 in each of three runs, on the same kind of disk; the slowest took 33 ms). The case holds with it. **But it does not close the window:** with nine looks for the flag in place of one, the run ends with 0 and the wrong result,
  because the redone work is told of only the first. A program that polls is just the one that meets a flag, so this was left out.
  Syncing only before the rank shows anything was not built. A message shows as much as a write does, since its receiver may print, so a model that looks and communicates at each step would still wait for a sync at each step.
- A version that only the lost machine had, and that came after its last snapshot. No code was tried. The survivors see the same whether or not the file was delivered
  just before the machine died, so no rule can restore it, or stop only when there was one. If a rank had already opened it, a stop is possible, but the note would have to reach a second machine before each open returns.
- A farm in which two ranks read each version, or whose tasks differ only after a message's first 64 bytes.

**Found by** the review of the rollback beside other programs, at 493d1ef.
