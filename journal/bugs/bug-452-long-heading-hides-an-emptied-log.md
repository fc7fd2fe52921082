# B452: A script's heading passed for the job's earlier lines

**How it showed.** `./run.sh > run.log` prints its settings, and then runs `cutline run`. After a suspension the same script ended with 0, and the log lacked
the job's earlier lines, if those were shorter than the settings.

**The cause.** A file counted as emptied only if it was smaller than all that the job had printed ([B32](bug-032-emptied-output.md)).

**The fix.** The printer notes how long the file was before the job's first line, and a later command leaves that many bytes out of the comparison.

**The test.** `and_so_does_one_whose_script_prints_a_heading_that_is_longer_than_they_are`, in `redone_output.rs`.

**What it does not cover.** A heading that has grown by more than the job had printed, or one that has come through a pipe. And the machines of a cluster that print
to files of their own, since none of those is expected to have all lines.

**Found by:** not recorded.

The case that shows what is left is `b450_resume_misjudges_its_log.py`.

**Closed** by [keeping-the-whole-log.md](../keeping-the-whole-log.md). What a reader does to its own file is a limit, and the case above has made way for `tests/tests/process/kept_logs.rs`.
