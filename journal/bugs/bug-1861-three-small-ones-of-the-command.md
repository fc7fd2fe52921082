# B1861 to B1864: A hung `prune`, two gaps in the CIME recipe, and a followed link (fixed)

**Found by** reading: the first three were leads of independent testing, and the last came from a check of every file that the command opens for output.

| Bug | How it showed | Cause | Now | Test |
|---|---|---|---|---|
| B1861 | `prune` waited for as long as the archive hung | A commit is kept while it is on its way there | `prune` cancels that, once the hang is past `--rank-timeout` | `prune_does_not_wait_for_an_archive_that_hangs` |
| B1862 | After a `--fresh` that was refused, cime-mpirun resumed the old run over edited settings | It had noted the new settings first | It puts the old note back after exit code 2 | `the_cime_recipe_retries_a_failed_run_only_with_its_old_settings` |
| B1863 | `status` said "no job has started" of an archive that it could not read, which that recipe takes for a new run | Every I/O error was taken for absence | It names the error | `status_does_not_say_that_no_job_has_started_if_it_cannot_read_the_archive` |
| B1864 | Not seen. A task whose `srun` had died could append its lines through a colleague's link | Slurm's output file was checked by name, and then opened | It is opened through no other user's link, and checked by its descriptor | None for the race |

**Cost.** None.
