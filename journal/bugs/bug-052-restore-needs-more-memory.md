# B52: A restore needed more memory than the run

**How it showed.** Eight ranks shared a library or a table of 150 MB under a limit of 800 MB. The snapshot committed,
and every restore was killed for want of memory.

**Cause.** The restorer put every page of every private file mapping into the rank's own memory.

**Fix.** The image still holds every page, but marks those that the program has not changed. For these the restorer maps
a file, compares each page with the image, and copies only those that differ.

- For data it maps the file of that name, which was going to be put back there anyway.
- For programs and libraries it does not, since they could then be overwritten under the rank, which the kernel prevents
  only for a program that it has started itself. The ranks of a block fill one `memfd` and share that.
- That one copy is more than the run had, whose pages were only cached. So each cut checks that it would fit. If not,
  the first ends the job with 2, and a later one gives its snapshot up.

**Test.** In `mapped_memory.rs`: `a_restore_fits_where_the_run_did`,
`restored_ranks_share_their_program_and_their_tables` and
`a_job_whose_restore_would_not_fit_is_refused_at_its_first_snapshot`.

**Cost.** The image format is version 4. A restore reads and compares each mapped file once more for each rank.

**Under `ulimit -f`** each rank got its own copy of its libraries, because the shared copy is sparse and far longer than any limit. It now has the limit's length there, and the
restorers put the stretches one after another, by a list at its start. The test is `restored_ranks_share_their_program_under_a_limit_on_the_size_of_files_too`.

**Left open.** The check is each rank's own, so it does not add up the different programs of one machine. Nor does it count what each rank still gets a copy of: a mapped data file that is deleted or
different at the restore (`limits/b052_deleted_table_is_restored_once_for_each_rank.py`), and libraries beyond a `ulimit -f` that is smaller than they are. Such a restore can still be killed for want of memory, which
ends the job loudly. So can one that puts several blocks under one limit. Putting such data into the shared copy would make the next snapshot take it for a library, which is not watched for changes.

**Found by** the review of Slurm, ssh and other set-ups, at 493d1ef.
