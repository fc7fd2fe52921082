# B1030: A script's correction of a file of the lost work is dropped (partly fixed)

**How it showed.** A model writes its state and a flag. A script corrects the state in place and sets another flag, and the model reads it back. After a loss the rollback set the file aside with a warning.
The redone work found the second flag, read its own uncorrected bytes, and ended with 0.

**Fix.** Under `--if-taken stop`, a rollback stops if the lost work has read a file that it had written, or has looked at its edited version, and any of these proves an edit (`rollback/corrections.rs`):

- the file is not as the job's last close has left it, or was not at the next open;
- it was left open, and lacks bytes of a write that had returned; or
- a read has found a version that was written after one of the job's closes, and in none of its sessions. This holds also for a file that has gone.

The last two need a local disk and all receipts. If the loss comes before the read, the rollback lists the path, and the first read there stops the run.
The test is `so_does_a_scripts_correction_of_a_file_that_the_job_reads_back`.

**What went wrong on the way.** The third rule stopped `files_at_random` with no script there. It had counted looks at directories, whose times move with their entries.

**Not chosen.** Stopping at every edit of a file of the lost work is simpler, and misses less. But it ends runs whose scripts convert finished output in place, which go on rightly today.

**What is left.** The first two were seen in runs, and the others are from reading.

- A script changes only the mode, and the model asks for it.
- A committed file of the job's is edited, opened and read, and put back with its old time.
- The job keeps the file open, and the edit is of bytes that the lost work had not written or has overwritten since, or receipts are lost or lie on a file server.
- A power cut comes within two minutes of the edit.
- The loss comes before the model asks for the size or the time, and it never reads the file.
