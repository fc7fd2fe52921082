# B138: A script's second answer to a repeated request is taken for the answer to the next

**How it shows.** A model writes `request`, waits for a script to put `answer` in place, reads that and removes it. After a loss the redone work gets
the old answer back at once, and writes the request again as well. The script answers it again, and the model takes that for the answer to its
next request. The run stops with 65 if the lost work had read that one too. Otherwise it ends with 0 and a wrong result. It did so before the
fix of [B21](bug-021-redone-work-reads-other-inputs.md) too.

**The cause.** A rollback cannot undo what a script has done, and gives back each file that the job has removed.

**What stops the run now.** The rollback finds out whether somebody has taken a file that the lost work had made. If so, each rank watches the names for which the lost work
was waiting, or which it had read and removed, for two more versions. The same bytes in a file with another time stop the run with 65, and name the file. A model that is given one command twice
is not stopped, unless a script has also taken its lost output and the model waits for the command (B670, B674). The tests are `a_second_answer_to_a_repeated_request_stops_the_run` and
`a_script_that_answers_a_repeated_request_once_does_not`, in `redone_inputs`.

**Left open.** An answer with a date in it, a marker that is only looked for, a model that makes new files while it waits or renames the request's directory, and a script that leaves the request where it is. By file calls, those cannot be told from a script that
delivers each file once, and for that one the file has to come back. It takes hiding the repeated request from the script. The case is `b138_answer_to_a_repeated_request.py`.

**What was tried.** Under [hidden names](bug-001-archiver-takes-half-a-file.md#hidden-names-tried-and-not-kept) the reproducer held. But a model that waits for the script to
remove its request, which works today, then waited for ever. They were not kept.

**What holds.** Answers that have the request's number in their name, or a model that waits for the script to remove the request.

**What was left open, since.** The run now stops by default: see [taken-output.md](../taken-output.md), which also has what remains a limit.

**Answers that nobody was waiting for.** A model that collects later, or in another rank than the one that asked, got `1 1` for `1 2`. Commit c6a11845 looked for a removed answer, a withdrawn request and
a first answer born before the restore. It was reverted for false stops, whose cause was in the older rule: that knew the job's files only by their paths
(`nor_is_a_file_that_the_job_has_made_while_its_directory_had_another_name`).

The present rule asks for less, and needs no clock. A second answer needs a repeated request, and a name that the first answer has left. So if any rank has put a file of lost work in place again since the
last commit, no other program's new file may come to a name that has been emptied since then. That is checked when a rank finds the file, and again before the next commit. A script that waits for `cutline confirm`
answers only after that. The tests are `so_it_does_if_the_lost_work_had_not_begun_to_wait_or_another_rank_has_asked` and the three after it, in `taken_output`.
A failed `rename` leaves a record of its source too, so the first version took that file for its own successor.

**Three cases that had been filed as limits.** Independent testing of the known bugs showed that each can stop. The test is `so_it_does_if_the_answers_are_slow_or_appended_or_the_model_works_while_it_waits`.
The slow one still passed when the loss came before the model's first look for the answer, since only a redone look began the watch. Now a third look in vain does too, if the rank's last file
was put in place before the first commit since the restore (`also_if_the_first_answer_then_comes_only_after_a_commit`).

| The answer | Why it passed | Now |
|---|---|---|
| Comes after a later commit | So does that of a script which waits for `confirm` | A commit excuses it only if some script has asked `confirm` or `--settled` |
| Comes while the model goes on making files | So does a steering command | It counts if it comes before the next commit |
| Is appended to an open file | So is a feed's record | Two reads in a row that get nothing are a wait, and the second growth after it stops the run |

Each costs a needless stop after a loss for the sound job with the same calls: deliveries or commands under one name, or a feed for which the model waits. `--exclude` for that name, or `--if-taken redo`, declares it safe.
No commit warns of those habits beforehand. The stop at a staged input (B1186) stays, since it has the calls of a second answer.

**Still missed.** An answer that replaces a file which is always there. One that comes after a commit while the model goes on making files, or to a request that is repeated only after a commit and for which the lost work had not begun to wait. An appended one that the model awaits by `fstat`.

**A single look.** The rule used to spare a name at which the lost work had looked exactly once, if the first answer came only after the redone look. A test of [B755](bug-755-own-removal-is-taken-for-a-scripts.md)
made those very calls with two plain deliveries. They cannot be told from two answers, so they now stop (`a_second_answer_stops_the_run_although_the_lost_work_had_looked_only_once`).

**An aborted snapshot** used to end the watch too, since a rank was not told how a snapshot had ended. Its agent now posts that. A script may hear of a commit first, so a rank that is about to stop
waits for the outcome of a snapshot for which it has done its part. The tests are `nor_does_an_aborted_snapshot_end_the_watch_for_one` and `nor_is_the_answer_of_a_script_that_waits_for_confirm`.
A script that has two requests confirmed at once, and answers both under one name while lost files are being made again, is stopped.

**Found by:** not recorded.

**Why the staged input cannot go on as well.** In `open/b138_staged_input_stops_the_run.py` the model writes `hist.1` again, waits, and gets two deliveries. A script that answers each history file that it sees
delivers at the same two moments, and its second file answers the repeated `hist.1`. The job's calls and all that they return are the same, but for bytes that only the model understands.

**Three of the missed kinds now stop the run.** A rank *waits* if it gets one answer at three different times and puts no file in place meanwhile (`input_replay/waits.rs`). That covers a file that is always there,
and an open one that is polled by `fstat`. And a request counts as repeated for as long as any lost file has yet to be made again, where it used to count only until the first commit. The tests are
`a_second_answer_stops_the_run_if_it_replaces_a_file_that_is_always_there` and the two after it, in `redone_answers`.

The price is a stop at a steering file that is changed twice after a loss, if the model polls it and makes no new files between its polls. `--exclude` for that name, or `--if-taken redo`, lets it go on.

**What is left, and why.** Each of these makes the calls of a job that has to go on.

| A second answer is missed if | The job with the same calls |
|---|---|
| Any script has asked `confirm` or `--settled`, and the answering one does not | One script that asks, and answers each request once |
| The model keeps making new files while it waits, and a commit comes in between or the file is always there | A model that is steered |
| It is at a file that is always there, and the model has looked at fewer than three times | A model that reads its settings now and then |

In each row, history 1 is: the script answers the lost request and then the repeated one. History 2 is: it makes two deliveries at the same two moments, for reasons of its own. The files, their times, the job's calls and the calls of `confirm` are the same, since
no call says which script has asked, or which request a file answers. No sync or note would part them. Only a script that is inside the snapshot does, because its first answer is then rolled back with the request.

**Since then,** [one rule](../pruning.md) has replaced these guesses. It closes the third row, and leaves of the second only an answer that comes two cuts late.

**A late answer** now stops the run too, since a name is no longer forgotten unless the job has `--if-taken redo` (`fixed/b138_second_answer_comes_many_snapshots_later.py`). The price is that a steering file stops the run
at its next change, however late, once it has been changed within four snapshots of redone work. Only the first row is left (`open/b138_another_script_confirms_between_two_answers.py`).
