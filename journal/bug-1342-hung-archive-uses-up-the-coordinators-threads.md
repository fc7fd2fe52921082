# B1342: An archive that hangs for a quarter of an hour uses up the coordinator's threads, and the job never finishes (open)

**Found by** independent testing of the operator's tools. No fix has been tried.

- **Promise.** Q35, P17. operating.md: "The job goes on, and ends without it."
- **How it shows.** The archive hangs, and nothing else fails. The coordinator gains 0.6 stuck threads a second, and stops at about 533 after 14 minutes. From then on:
  - When the program ends, there is no `job_finished` (watched for 70 s with `--rank-timeout 10s`).
  - That node no longer writes its copy of the ledger's `record` (2 of 2), and `cutline stack` gave no answer in 3 of 4.
  - Commits, a restore and a suspension still worked.
- **Runs.** The threads 4 of 4; the missing end 2 of 2. The script takes 16 minutes.
- **Control.** After half a minute of the same hang the job finishes, with 41 threads (1 of 1).
- **Cause.** `TakeoverWatch::look` starts a new `spawn_blocking` read of the archive for every look, and abandons it after a second
  (`crates/node/agent/src/archive.rs:564-568`). The count fits tokio's default pool of 512, after which every other `spawn_blocking` of that node queues.
  By the code, that includes its sign of life among the job's files, and its look at whether it has been ousted.
- **Fix.** Keep one read in flight at most, on a thread of its own.
- **Not known already.** B79 is a node that cannot exit after the job has finished. There is no restore here, so it is not B1341.
