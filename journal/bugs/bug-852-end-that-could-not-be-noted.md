# B852: A job's 0 was returned twice if the disk of `--dir` was full at its end

**How it showed.** By ssh, the command returned 0, the script made room, and the next command ran nothing and returned 0. With `--join` and a site's etcd that happened in three runs of six, when every machine's disk was full.

**Cause.** The command could not write that the job had ended, and returned 0 all the same. The next one took the job for unfinished, and learned of its end from the hosts or the ledger.

**Fix.** If no record says that the job has ended with 0, `exit-code-pending` is renamed `exit-code-returned`, which takes no room. The next command notes the end first. If even the rename fails, the command does not return 0.

**Test.** `a_loop_runs_every_segment_although_the_command_could_not_note_an_end`, in `ssh`. The form with `--join` depends on a race, and was only run by hand.

**Cost.** One more name in `--dir`.

**Found by** an independent tester of the operator's tools.
