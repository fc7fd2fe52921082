# B1482: With the payu recipe, a requeue stopped the run, and the next one too

**Found by** independent testing of the connectors, with real payu and Slurm.

**How it showed.** After a requeue the command returned 2, for a `--fresh` that the user had not written. The next `payu run -f` returned 65. The installed recipes also lacked their execute bit.

**Cause.** The recipe adds `--fresh` once payu has swept the output, and the guard against `--fresh` after a requeue had been extended to one node.
The recipe then found the old run in the archive, and kept the swept directory as its output. `install.sh` dropped all modes.

**Fix.** The recipe tells the guard that the output is gone, with `CUTLINE_OUTPUT_IS_SWEPT=1`. It keeps no directory if the command has left the old archive untouched. `install.sh` keeps the execute bit.
Removing the archive in the recipe was rejected: it does not know `--dir`, and would bypass the check for a run that is still alive.

**Cost.** A copy of the old recipe has to be replaced.

**Tests.** `the_payu_recipe_starts_a_swept_run_anew_after_a_requeue_and_after_a_refusal`, in `one_node_jobs.rs`. The tutorial's test checks the modes.
