# B950: A link beside the working directory to a dead mount held up the first snapshot

**How it showed.** The job never used that link. Nothing committed, and the job did not end.

**Cause.** The fix of [B922](bug-922-link-to-another-known-directory.md) brought it. It followed every link beside the directory, to note where it led.

**Fix.** The links are only read.

**Test.** `the_links_beside_a_directory_are_read_and_not_followed`, in `crates/node/agent/src/input_check/copies/mod.rs`.

**Cost.** None.

**Found by** an independent tester who attacked the fix of B922.
