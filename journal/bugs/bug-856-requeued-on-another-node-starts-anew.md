# B856: A job on one machine whose `--dir` is not there starts anew among its own files, without a word

**How it showed.** A job on local nodes with no archive was suspended. The same command was given with an empty `--dir`, as when that lies on a node's own disk and Slurm requeues the job elsewhere. It appended to the old output, and returned 0.

**Cause.** An unfinished run is recognised by the signed journal among its files. This job's journal lies in `--dir`.

**Fix.** Such a job signs the working directory with `.cutline-JOB.serves.mark` (`crates/node/agent/src/signature.rs`). The same command, with the same variables, standard input and place in a job array, then stops with 65, as on a cluster. A job that has ended removes its signature, and so does one that is interrupted before any commit. One that is still running, or was interrupted or refused later, or differs in one of those respects, causes at most a warning.

**Test.** `a_job_on_one_machine_does_not_start_anew_among_its_files_when_its_dir_is_not_there`, in `tests/tests/cluster/identity.rs`. The two tests after it show what is not stopped.

**Cost.** After `rm -r .cutline` of a job that was suspended or killed, the same command needs `--fresh`. One more hidden file while the job is unfinished, and one more listing of the working directory at a start.

**Left open.** A resume that lacks its `--dir` and also differs in a variable or its input cannot be told from another member of an ensemble, and neither is stopped, nor is one after Ctrl-C. After a failure there is not even a warning.
The case is `b856_other_variable_starts_anew.py`.

**Found by** an independent tester.

**Since then.** The marks that this page describes are gone; see [journal-beside-the-files.md](../journal-beside-the-files.md).
