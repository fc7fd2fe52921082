# B1185: An input that is still growing stops the restore (fixed)

**Who found it.** Independent testing of the known issues, which saw that a test had been made milder.

**How it showed.** The model has 64 MiB open, to which a download keeps appending. After a loss the run stopped with 65, "that file has just been edited in place", and so did the same command.

**Cause.** The agent rightly proves the old length by the snapshot's hash. The restored rank then watches the file from the length that it finds, and hashes only files of up to 32 MiB.
The agent's hashes are of other lengths. So the next append could not be told from an edit.

**Fix.** The agent tells the rank which files have grown since the cut and have been proved so. The rank hashes those, whatever their size.

**What failed on the way.** At first the rank hashed every file that had grown. For one that is too large to have a hash at all, the restore then took for ever, where it should have stopped at once.

**Cost.** It reads that file once at the restore, and again at each read that finds it longer, until it closes the file. For a very large input that is slow while the download lasts. The run used to stop.

**Not taken.** Comparing only at the close and before commits would be quick, but a second open of the file ends the watch, and reads that had not been checked would then never be.

**Test.** `a_large_open_input_that_grows_all_the_time_is_proved_by_the_hash_of_its_old_length` has its first scene back, and the input now grows until the job has ended.
