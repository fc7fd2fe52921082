# B5: The example archiver lost data, with no failure

**How it showed.** A model opened its history file for each record. After any snapshot `cutline files --settled` listed the file, archive.sh
took it, the model went on in a new one, and archive.sh put that over the first part. Both ended with 0. Files of one name in two
directories were lost in the same way.

**Cause.** The script, and its page, took "settled" for "finished", and `mv` overwrites.

**Fix.** The script never overwrites, and deletes an original only after comparing it with what the archive holds. While the job runs, it takes a
file only if a later one of its series has appeared between two looks at which the file was settled and unchanged. "A later name is settled too" was
not enough: in `ocean.2001.nc.0003` the last number is the rank. After an exit code other than 0 it leaves the last files, since the job may go on.

**Tests.** `the_example_archiver_leaves_a_settled_file_until_the_model_has_begun_the_next` and `the_example_archiver_overwrites_nothing`, in `settled`.

**Cost.** A file stays for one or two more of its series, and is read twice.

**A limit of any such script.** None can know that a model will not go back to an earlier file. If it does, both parts are kept, and the script says so and ends with 1.

**Found by** the review of the rollback beside other programs, at 493d1ef.
