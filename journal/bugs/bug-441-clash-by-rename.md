# B441: A file that was renamed to one of cutline's names was missing, with exit code 0

**How it showed.** With `--dir .`, a script ran `mv draft logs/model` and took no heed of the error. The job ended with 0, and without that file.
So it did after `mkdir logs/model`, whose files then failed with `ENOENT`.

**Cause.** The refusal of [B11](bug-011-job-walks-into-its-journal.md) was made only when a file was opened.

**Fix.** It is made for every call that gives such a name: `rename`, `link`, `symlink`, `mkdir` and `mknod`. Making a directory that is there still gives `EEXIST`.

**Test.** `a_model_that_comes_to_one_of_cutlines_names_in_another_way_is_refused_too`, in `tests/tests/files/housekeeping.rs`.

**Cost.** None for a call that succeeds.

**Found by:** not recorded.
