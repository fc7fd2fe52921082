# B62: job.sbatch trusted notes that another user had planted

**How it showed.** In a sticky directory another user made `cutline-archive-JOBID` first. The job then returned 0 without running, overwrote a file of its
owner's through a link, or ran their command as an arithmetic expression.

**Cause.** `mkdir -p` accepts any directory, and the counter was evaluated unchecked.

**Fix.** The directory must be the user's, no link, and writable by nobody else. If the usual name is taken, the script warns and draws another. It
checks the directory through a descriptor and reaches its notes through that, so an exchange afterwards gains nothing. The counter must be all digits.

**Test.** `notes_that_another_user_could_have_planted_are_not_used`, in `slurm.rs`.

**Whom this trusts.** Whoever may rename things in the working directory can move a chain's notes away between two allocations. They can exchange the model's inputs
and results as well, with or without cutline.

**The first fix refused its own directory** in a project directory with a default access control list, which overrides the umask. It is now made with
mode 700. The test is `a_chain_runs_in_a_project_directory_whose_default_acl_overrides_the_umask`.

**Found by** the review of security, at 493d1ef.
