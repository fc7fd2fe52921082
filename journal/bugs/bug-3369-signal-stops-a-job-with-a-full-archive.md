# B3369: A signal stops a job whose archive is full (fixed)

**Found by** independent testing of the promises that no record had judged.

**How it showed.** SIGUSR2 was withheld, nothing committed, and after a minute the job stopped with 65.

**Cause.** A signal is passed on only when a later allocation would learn of it, and only the archive's note could tell that.

**Fix.** The name of an empty file tells it too: in a shared undo journal, which also serves while the archive hangs, and in a full archive. A command adds that signal to the note that it resumes.
The run still stops if neither place takes a name.

**Test.** `a_note_learns_of_the_newest_signal_of_its_own_job`, and `tests/known-issues/fixed/b3369_signal_beside_a_full_archive.py`.
