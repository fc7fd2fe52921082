# B1341: After a restore, a hung archive stops all commits, suspensions and the job's end (open)

**Found by** independent testing of the operator's tools. No fix has been tried.

- **Promise.** Q35 ("a full or hung one only warns"), P8, P17, Q6. operating.md: "The job goes on, and ends without it."
- **How it shows.** The archive hangs, and one machine is lost. The restore succeeds. The working directory and the stores are well.
  - The first snapshot that finds a remade file finished stays in `writing`, and no commit follows.
  - With `end`: the ranks have exited, and the job does not finish. `status` says `running`. One log that was open at the loss is enough.
  - Seen once: SIGUSR1 then waits a minute and gives up the work, "the ranks could not be saved, so a resume goes back to snapshot 1".
  - In the runs of the end that were watched further, the job finished with 0 once the archive answered.
- **Trigger.** Default options, with an `--archive` outside the working directory. By the code the loss may also come before the hang (not run).
- **Runs.** Commits 3 of 3; the end 5 of 5 (two by the script). Each was watched for 45 to 105 s with `--rank-timeout 10s`.
- **Control.** The same faults with `--kept-files` on another disk: it commits (1 of 1) and finishes (2 of 2).
- **Cause.** The default place for kept files is the archive (`crates/node/agent/src/kept_files.rs:23`). `keep_made_again` writes there with no time limit
  (`crates/node/files/src/agent/made_again.rs:47, 59`), before each save and at the end (`watch_poller.rs:64, 86`).
  A rollback that sets bytes aside writes there too, so by the code the restore itself can hang.
- **Not known already.** B79 is a node that cannot exit after the job has finished. B1173 is a full disk for kept files.
