# B499: A command that was started on a full disk named no path and no cure

**How it showed.** The promise check, seed 44028. After a suspension the command was started on a disk that had just been filled. It left with 69 and only
"No space left on device (os error 28)". The next one resumed the job, which ended right. The check counts the 69 itself as a broken promise.

**Cause.** Several small writes at the start, such as the sockets and the nodes' logs, lacked the context that B82 gave to the others.

**Fix.** Any such error that names no path now names `--dir`, and says to make room and run the command again. The code stays 69, which says just that. `config.json` is no longer
emptied before it is written, since it tells the next command where the job has run.

**Test.** `a_resume_on_a_disk_without_a_free_inode_names_its_dir`, in `storage/disks.rs`. The seed was not run again.

**Waiting.** Seed 60011 broke because the command did not wait for room. It now waits until `--dir` takes eight small files, for a minute or for `--wait`, and says so (`run/room.rs`).
The test has both ends, and so has `tests/known-issues/fixed/b499_start_on_a_full_disk_does_not_wait.py`.

**Failed on the way (B1934).** Independent testing found that an endless wait outlasted `--timeout`, and held up a resume that needed no room. So the wait is bounded, and the start is then tried.

**Left.** The command gives up after its minute, as `open/b499_start_gives_up_on_a_full_disk.py` shows. A new `--dir` that cannot even be made is refused at once. SIGTERM during the wait kills the command, with nothing lost.

**Found by** the check of the promises.
