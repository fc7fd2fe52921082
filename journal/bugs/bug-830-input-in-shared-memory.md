# B830: Redone work read a later version of an input that lay in /dev/shm

**How it showed.** A script staged each month's forcing under one name below `/dev/shm`. The model read the first after a snapshot, the script staged the second, and a rank was killed.
The job read the second month twice, and ended with 0 and no warning.

**Cause.** The notes of what a rank reads left out every path below `/dev`, for the sake of the devices.

**Fix.** Files below `/dev/shm` are inputs like any other, except for the C library's semaphores, `sem.*`.

**Test.** `so_is_forcing_that_is_staged_in_memory`, in `redone_inputs`.

**Cost.** An open there is noted, as one on a disk is. Memory that the job shares there with a program outside it now counts as an input, so redone work gets the version that was read, or stops. Name it with `--exclude`.
Whatever else is mounted below `/dev` still counts as the operating system's.

**Found by** the check of the promises, whose disks were mounted there.
