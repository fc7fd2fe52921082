# B450: A script that resumed its job doubled the earlier lines behind `tee`

**How it showed.** `./loop.sh | tee run.log`, where the script runs `cutline run` again after a suspension, had every earlier line twice, and ended with 0.
So did `./loop.sh | grep step > run.log`, and `./loop.sh > run.log` with a `| grep` behind each command.

**The cause.** The fix of [B32](bug-032-emptied-output.md) took any `tee` without `-a` for one that had just emptied its file. And it took a log that a filter keeps small
for one that had been emptied.

**The fix.** The printer notes, beside the transcripts, which process writes each log behind its pipe, and from which shell that has inherited the file. A log
with a writer that has been noted has stayed open, so nothing is printed again. So has one of a noted shell, unless it is empty (`output/pipeline.rs`).

**The tests.** `a_tee_that_outlasts_a_command_gets_each_line_once` and the two that follow it, in `redone_output.rs`.

**What it does not cover.** One stream cannot suit two logs. If a pipeline empties one and appends to another, the second gets the earlier lines twice.

**Found by:** not recorded.

The case that shows what is left is `b450_resume_misjudges_its_log.py`.

**Closed** by [keeping-the-whole-log.md](../keeping-the-whole-log.md). What a reader does to its own file is a limit, and the case above has made way for `tests/tests/process/kept_logs.rs`.
