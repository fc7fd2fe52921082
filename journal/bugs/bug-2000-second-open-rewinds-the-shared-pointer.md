# B2000: A second open of a file rewinds the first handle's shared pointer (fixed)

**Found by** independent testing of the rank's runtime and MPI.

**How it showed.** On Open MPI, four ranks wrote with `MPI_File_write_ordered`, and midway rank 0 opened the file on `MPI_COMM_SELF`. The later records overwrote the first, with exit code 0 and no fault. 882756b8 has it too.

**Cause.** Ranks share no memory, so Open MPI keeps each shared pointer in a file. That is named after the open file and the process id of the handle's first rank, so both handles had the same one.
Ranks with equal ids on two machines would have shared one too.

**Fix.** During `MPI_File_open`, Open MPI's own `getpid` is answered with a number made of the job, the rank and its lowest free handle (`errata/shared_pointers.rs`). It lies above the kernel's ids. Other callers get the true id.
Deleting the file once it is open was no option, since other clients of a file server would lose it.

**Cost.** Each `getpid` reads one more variable. The number has up to ten digits, so Open MPI may cut the `lock` off the file's name.

**What failed on the way.** The number first left out the job. Independent testing saw that only 16 bits then kept two jobs with one input apart. No collision was shown, and no test covers that.

**Tests.** `b2000_second_open_rewinds_the_shared_pointer.py` and `b2000_handles_keep_their_pointers_through_losses.py` among the known issues. Open MPI 5 was checked by hand.
