# B3473: After a restore, the first snapshot took the square of the number of open outputs (fixed)

**Found by** the generator of programs with random state.

**How it showed.** With 750 mapped outputs it took over 76 s of processor time, against 3 s before the restore.

**Cause.** A restored rank watches the files that it can read for edits. Before a commit it drops those that the job has itself written, and for each of them it read all notes of the
incarnation. The first guess, `Watch::hash_of`, was wrong: that reads one link.

**Fix.** The notes are read once for all files. A file that the job first writes meanwhile stays watched, and a change to it is judged by fresh notes, as before.

**Left.** That snapshot still took 8 to 14 s on a busy machine, for the marks of the files that are being made again. That work grows only with their number, and is outside the pause.

**Test.** `the_first_seal_after_a_restore_grows_only_with_the_number_of_files`.
