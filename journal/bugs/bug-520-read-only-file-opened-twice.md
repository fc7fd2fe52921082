# B520: An `open` that had made a read-only file failed after a restore

**How it showed.** In `files_at_random on_machines_own_disks`, with seed 388695 and faults at other times, `open` with `O_RDWR | O_CREAT` and mode 0555 made its file
and failed with `EACCES`. A program that goes on after such an error ends with 0 and a wrong result.

**The cause.** That run left no trace of the moment, and this is the one way that was found to its result. A cut falls between an open and its note, so the restored rank compares
the file with what the lost work found. If the file's time of change moves meanwhile, as it does when a pin is made or removed, it passed for another version. The descriptor was
closed and the file opened again, which its mode forbids.

**The fix.** The descriptor is kept for as long as the name leads to its file. A second open would find nothing else.

**The test.** `nor_is_it_if_the_files_time_of_change_moves_while_it_is_compared_with_what_the_lost_work_found` in `tests/tests/files/habits.rs`. Without the fix it failed three times of three.

**What it cost.** Nothing.

**Found by** `files_at_random`, run with other seeds or faults than the test suite's.
