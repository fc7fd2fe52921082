# B1632: The CIME recipe retried a failed run over edited settings (fixed)

**Found by** independent testing of the recipes, with an imitation of CIME.

**How it showed.** The model failed after a commit. The user halved the step in `nuopc.runconfig` and added `--retry`. The run ended with 0, computed with the old step.

**Cause.** The recipe compares those files itself, but took only a job without an exit code for one that can be resumed. For any other, or if `status` failed, it overwrote its note.

**Fix.** It keeps the note unless the job is known to start anew: there is none, it has ended with 0, it has failed with no commit, or there is `--fresh`. The recipe has to be copied anew.

**Cost.** `--retry` over edited settings is refused.

**Test.** `the_cime_recipe_retries_a_failed_run_only_with_its_old_settings` in `tests/tests/mpi/examples.rs`.
