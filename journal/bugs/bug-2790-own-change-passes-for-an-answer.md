# B2790 to B2792: Ranks that race for the same names were taken for a script (fixed)

**Found by** `whatever_was_done_after_the_cut_is_undone_and_so_is_all_the_rest`, which failed in 17 of 71 runs, seven at once on seven cores. Its two ranks change the same names at random.
Each bug stopped or restored a job that was alone.

## B2790: The job's own change passed for an answer (16 failures)
**The cause.** In the lost work, a rank had looked at a name that another rank had just written or replaced. In the redone work the other rank was behind, so the look showed the snapshot's file, as it should.
But [the rule on answers](../pruning.md#four-guesses-about-answers) was told that the rank had been shown the lost version. The next look at the unchanged file then counted as a second delivery.

**Fix.** The rule is told what is really there if the lost work had written the file that it found, or had moved the one that is there now (`shows_own_change`).
The test is `an_input_that_a_slower_rank_has_not_replaced_again_is_no_second_answer`.

| Rejected | Why |
|---|---|
| Count what is there whenever the call was not replayed | A second answer with the same bytes would be counted at the redone read, where nothing stops. The program has been shown the first one's time, and would take it for a new answer. |
| Go by the note's `is_own` | That is also set for the first delivery under a name that the job has emptied. |

**Left, by reading.** A lost look may have found an unwritten file through a directory or a symbolic link that another rank had changed. If that rank is behind this time, the job can still stop needlessly. No run has shown that.

## B2791: A call whose directory was moved meanwhile passed for a taking (one failure)
**The cause.** The job ends the watch on a path before it removes or replaces that name. One rank had found its directory as `y`, and so ended the watch on `y/a`. Then the other renamed `y` to `x`, and the file
came under the watch on `x/a`. When the first rank's rename went through, that name seemed to have been taken. A log of each call and each change of a mark showed this, in one of 78 runs of the first three seeds.

**Fix.** In a directory that the job has moved, a name counts as taken only if the job's last call on that entry has left the watched file there, or if there has been no such call (`let_go_if_displaced`).
Those records go by the directory's identity, and not by its path. The test is `a_call_whose_directory_is_moved_meanwhile_is_not_taken_for_a_scripts`.

A reader found that the first form of this rule also excused a script that takes a file during its creation, since that call then records no file. Such a call now displaces nothing.

**Rejected.** The call could ask for its directory's path again. But the directory can still move between that question and the call.

## B2792: A second directory under one name passed for another program's (two failures in 111 runs after those fixes)
**The cause.** The job had made `x/z`, moved it away and made it again. Only the first thing that is put under a name in an epoch has a record `placed`, so the second directory did not count as the job's. It was empty
and newer than the rollback, which seemed to prove that somebody had removed a file that the lost work had seen under that path. An open then stopped the run, and a `stat` was shown the file although it was not there.

**Fix.** `is_unexplained` also asks what the job's last call has left under each name. The test is `a_second_directory_that_the_job_makes_under_one_name_is_its_own_too`.

**Left, by reading.** A directory does not count as the job's in the instant between another rank's `mkdir` and the record of it. To excuse every call that is under way would hide a script's removal in a busy job.

With all three fixes, the test passed 173 runs of 173, seven at once on seven cores.
