# B3642: A moved run that has written by its taken name cannot be resumed (fixed)

**Found by** the test for [B3546](bug-3546-next-job-writes-into-the-original.md).

**How it showed.** The original got its name back, and the copy appended to a file there. That was rolled back, and the job stopped with 65. After the cure that the message names, the resume stopped in the same way.

**Cause.** The journal still had the records of the other directory. The next rollback took the renamed original for a taken output, and made it again in the place of the link.

**Fix.** A rank stops before it changes a file whose real path lies under an old name (`foreign_places.rs`). So the original is never written to, not even for a moment.

**Test.** `the_old_names_belong_to_the_directory_and_its_links_go_by_none_of_them` in `tests/tests/lifecycle/moving.rs`.
