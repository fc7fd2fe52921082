# B32: The same command with `> run.log` lost all earlier lines

**How it showed.** A job was suspended, and resumed with the same command. The shell emptied the log, the job ended with 0, and 88 of 91 lines were missing.

**Cause.** The snapshot and the transcripts say how far each stream has been printed. Nothing looked at the file.

**Fix.** The command notes the sizes of its standard output and error before it writes anything. If a resumed job's file was empty, or smaller than the
transcripts, the printer forgets those. It then answers any text that starts beyond a transcript's end with the offset that it wants, and the node goes
back in its log. A marker beside the transcripts keeps that rule in force for later restores and commands, whose snapshots may still say "printed".
On a cluster only the resumed job's first coordinator does it, and not for a file that it appends to.

**Tests.** `a_resume_into_an_emptied_file_prints_the_earlier_lines_again`, and its neighbours for ssh and for a file with a heading, in `redone_output.rs`.

**Cost.** Wire version 5. A resume into a new file repeats the old file's lines.

**Behind a pipe.** `| tee run.log` still emptied the log. The processes of a pipeline are the user's own, so the printer now follows it through `/proc`
(`output/pipeline.rs`). The files of a `tee` without `-a` count as emptied, and a last stage's `> file` counts as the command's own would. The test is
`a_log_behind_a_pipe_gets_each_line_once_whether_it_is_emptied_or_not`.

**A finished job.** A command on one machine that finds its job finished, and has emptied the very file that the job printed to, fills it again from the ranks'
logs. The test is `a_command_that_empties_the_log_of_a_finished_job_fills_it_again`.

**Behind `srun`.** An `srun` on the printer's own machine is found by the port on which it listens, and counts as a stage of the pipeline. The test is
`a_resume_that_empties_the_log_behind_an_srun_on_the_same_machine_prints_the_earlier_lines_again`, in `slurm.rs`.

**Left open.** Nothing shows what `ssh`, an `srun` on another machine or a program that opens the log itself does with the lines. One that appends and one that empties look the same from
this side, and printing everything again would double it for all who append. On a cluster the ranks' logs lie on several machines, so a finished job is not printed again. The case is
`b032_resume_through_a_relay_loses_earlier_lines.py`. For a while it did not fail, because its relay had inherited an empty file as its standard output, which passed for the emptied log.

**Found by** the review of hangs, at 493d1ef.

**Closed** by [keeping-the-whole-log.md](../keeping-the-whole-log.md). What a reader does to its own file is a limit, and the case above has made way for `tests/tests/process/kept_logs.rs`.
