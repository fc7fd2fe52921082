# B494: Snapshots stay in an archive that hangs at the job's end (open)

**How it showed.** The extended promise check, seeds 43011, 43013 and 43030. The job returned 0 with a warning, and its snapshots were still in the archive when that answered again.

**Cause.** Since [B79](bug-079-hung-archive.md) the end no longer waits for such an archive, and nothing clears it later.

**Partly fixed.** The next command that finds the job finished in its `--dir` now tells the archive, and removes the snapshots, also with `--once`. The test is
`a_command_that_finds_its_job_finished_tells_an_archive_that_has_missed_the_end`, in `storage/archive.rs`.

**Left open.** If no command follows, they stay. Only a process that outlives the command could remove them, and a batch system ends that with the allocation. The case is
`b494_snapshots_stay_in_a_hung_archive.py`.

**Found by** the check of the promises.
