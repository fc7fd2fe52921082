# B1180: Any old output, and any file with its size and time, passes for the job's own (fixed for looks and listings)

**Who found it.** Independent testing of the design of the file code.

**How it showed.** A script compresses committed output that the model looks for, and redone work missed it early. A script stages an earlier output as the next input with `cp -p`, and a redone `stat` showed it early. Both ended with 0.

**Cause.** Every path in the lists of outputs counted as the job's, for the whole run. So did every file with the size and the time of any listed one.

**Why the lists were asked.** A rank that cuts late may change its output after another, which has cut, has looked. That record is in the epoch before the snapshot, and has gone with the commit.

**Fix.** A note says whether the snapshot was still open, and only then do the lists excuse a name. A look that goes on after that gets a note of its own. A file is an output only if the lists have its identity or its path, too.
A rename no longer excuses another size or time, and a regular file's mode is compared as well. [B990](bug-990-exchanged-directory-is-listed.md) has the rest of `input_replay/owners.rs`.

The lists excuse no change of a mode either, and the ends of reads go by the same module. `fstat` shows the time and the mode that it showed (`nor_is_an_old_outputs_mode_or_what_fstat_shows`).

**Cost.** One more note for each path that a rank polls while the ranks cut. After a loss, redone work now stops with 65 if it opens or enters a directory of old output that a script has removed since the lost work did so.

**Own disks.** There the lists excused everything, since nothing records the files that an agent brings back. Now the agent marks the logs of lost work when it brings or removes any, and only then do the lists count.
That costs one link for each log. The case is `fixed/b1180_old_output_on_an_own_disk_is_missed_early.py`.

**Files that are brought back** to a disk that holds the snapshot were taken by somebody else, so they no longer mark the logs. Nor do the lists excuse anything before the first commit.
Files that come to a spare are [guarded](../own-disks.md). The tests are in `files/tests/taken/own_disks.rs`.

**In `$TMPDIR`, and on a disk that has lost a file which the rollback needed,** the lists excused everything. Now a damaged disk marks no logs. A `$TMPDIR` marks them only if a block comes or goes, or a job script may have staged it again.
If the agent brings files back there, each log gets their paths (`brought`). Only those are excused, with what lies above and below them, and paths on which the job has changed a name.

**Left open.** In `$TMPDIR` the lists excuse after a new command. A job script that stages it again removes and replaces old output just as an outsider does, between the same two commands, and that run must go on.
The watch on open files and the doubt after a power cut still go by a size and a time.

**Test.** `nor_is_an_old_output_or_a_file_with_its_size_and_time_or_a_mode`.

**The case** for one of the kinds that are left is `open/b1180_old_output_in_tmpdir_is_missed_early.py`. It is expected to fail.
