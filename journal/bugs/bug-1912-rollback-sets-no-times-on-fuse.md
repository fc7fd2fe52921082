# B1912: On FUSE, a rollback leaves files with its own time, and the job then stops

**Who found it.** Independent testing of the fixes to files.

**How it showed.** A job that was alone renamed its inputs and appended to them. After a node's loss and a commit in the redone work, it stopped with 65 at an input that had been "changed since".

**Cause.** The rollback set only the time of modification. `bindfs` ignores such a call and reports success, so the file kept the time of its truncation. Once a commit had dropped its record, that passed for a stranger's write.

**Fix.** If the time has not taken on a file server, both times are set. Copies of old inputs get theirs in the same way.

**What failed on the way.** The first guess was the rollback of a shared log, which sets no time. Setting one there changed nothing, and was taken out.

**Cost, counted and not timed.** On a file server, one more request for each time that is set.

**Left open, from reading.** The copies that `reopen.rs` makes, and the signs of life in `fence.rs` and `claim.rs`, still set one time only.

**Test.** `fixed/b1912_consumed_inputs_stop_the_run_on_a_file_server.py`.
