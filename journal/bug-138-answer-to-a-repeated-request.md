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

**What was left open, since.** The run now stops by default: see [taken-output.md](taken-output.md), which also has what remains a limit.

**Still open.** A model that posts a request, computes on and collects later gets `1 1` for `1 2`, and so does one in which another rank asks.
Commit c6a11845 stopped both: it looked for a removed answer, a withdrawn request and a new file, with no snapshot in between. It also stopped four of seven
runs of a job that renames its own files at random through power cuts, with nobody else there. Asking for the same directory did not cure that, so it was reverted.
One run then stopped under the older rule too. That knew the job's committed files only by their paths, which change when the job renames a directory.
It now asks for the file's identity as well. The reverted rule has not been tried with that.

**Found by:** not recorded.
