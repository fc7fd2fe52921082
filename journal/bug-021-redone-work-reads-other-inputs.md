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
| A file that was absent, and listings | Closed for regular files below the working directory, or beside a file that the rank has read. Hiding them everywhere also hid the signals that tests and scripts give a restored program. A file that was only seen to exist, and is gone, is not brought back. |
| An edit in place after the restore, under an open descriptor | Closed by the clock, since reads are too many to number: the watch lasts twice as long as the lost work. |
| A power cut just after the read | Narrowed. Syncing every note would make a start that opens 20,000 files take minutes, so 8 new paths and 64 changed ones for each snapshot are synced at once, and the others within 50 ms. This has no test. |
| An own disk that is lost with its notes | Open. The notes would have to reach a second machine before each open returns. After a commit, B39's inventory catches what the first machine had at that snapshot. |
| A task farm | Open. By file calls alone, a redone open on another rank cannot be told from that rank's own first open. |
