# B979: Listing a directory that has just been deleted costs a rollback (fixed)

**How it showed.** One rank walked a tree while another removed it. With no fault, 20 steps took seven restores, each after
"could not journal its use of DIR (deleted): Invalid argument".

**Cause.** A listing is handed out from memory, and the descriptor is moved along with it. On ext4 the offsets are hashes, and a
deleted directory refuses a seek to them. The first guess, that the directory's name could not be found, was wrong.

**Fix.** If the seek fails and the directory has no link left, the kernel answers the call, as in a plain run.
The test is `the_listing_of_a_deleted_directory_ends_as_in_a_plain_run`.
