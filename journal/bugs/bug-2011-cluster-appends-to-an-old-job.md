# B2011, B2061: A new job and an earlier release's unfinished job append to each other's files (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** An earlier release had suspended a job on one machine. The same programs on a cluster got a warning, appended to its files, and ended with 0 (B2011).
A cluster's `--fresh` did not mark that job, which could then resume among the new run's files (B2061).

**Cause.** On one machine 882756b8 signed with a hash that takes in `--env` and standard input. With no archive, 4b149fb3 has a mark that only it can read.

**The first fix guessed.** Every command computed the signature that 882756b8 would have made, and a command of one machine ran 4b149fb3 to ask about its marks.
That missed a cluster with another `--env`, and every cluster beside a job of 4b149fb3. Both guesses have been deleted.

**Fix.** A signature is now a symbolic link to `format-2`, where it was an empty file. A signature of an earlier release in the working directory may be that of any command,
so it keeps every new job out, with 65. `--fresh` marks the earlier job as given up, so that it stops with 65 if it is resumed. The mark lists the commands that
have said `--fresh`, and any other is still refused. Stored jobs resume with their own builds, as before. See `earlier_releases.rs` in the files crate.

**Options that were not taken.**

- *A file for the format, beside the signature.* A job that ends removes the two one after the other, and a neighbour that starts just then would be refused.
- *Refusing even `--fresh`.* The cure would then be to delete the old mark by hand, which brings B2061 back.
- *The rule for every journal.* The clusters of one user may all keep their journals in `$HOME`, where one old job would have stopped all new ones. Only
  jobs of one machine signed differently, so the rule looks outside the working directory only if that cannot be written.

**Cost.** A cluster's journal of 882756b8 or 6651ccef looks like that of 882756b8 on one machine. So another command in the same directory is refused until that job has ended,
where it used to get a warning. Jobs of 6651ccef on one machine have two hashes, are recognised, and are in no other command's way.

**Tests.** `an_earlier_releases_job_keeps_a_cluster_out_until_fresh_gives_it_up` in `tests/tests/lifecycle/upgrades.rs`, with real builds of both releases; the unit tests in
`earlier_releases.rs`; and `tests/known-issues/fixed/b2011_old_job_of_one_machine_is_appended_to.py`.
