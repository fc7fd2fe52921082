# B3462: On a file server, a rollback parted the two names of an open output (fixed)

**Found by** `an_open_file_that_has_lost_one_name_on_a_network_file_system_keeps_its_other`, which failed three times in nine on a busy machine. Its snapshot then fell into the program's first step. A directed run showed that d929322e has the bug too.

**How it showed.** A file has two names at the snapshot. The lost work opens it by one, removes that, and writes. After the restore the two names were two files, and the other kept the lost bytes. The job returned 0.

**Cause.** Such a file needs a new inode under all its names. The search for them passed over a file that had none of its known names left. The check that should then have stopped the run reached the file by its pin,
counted that pin twice, and so found no other name.

**Fix.** `count_names` counts a pin once, whoever asks. The search starts from the pin if need be.

**Test.** `an_open_output_that_has_lost_the_only_name_that_the_job_has_used_comes_back_under_all`.
