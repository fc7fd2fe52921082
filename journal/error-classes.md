# What one EIO may cost

**The problem.** With `strace` injecting a single `EIO` into the journal's `fdatasync`, a job that had a good commit ended with 2,
"bad usage". Any error in a rollback became 65. Each place had chosen its own ending, with the error as a string.

Now `ErrorClass` has three values, and the coordinator applies one policy to the transient ones, which reach it as
`Mishap::NodeFailed`. An error that nobody has classified counts as transient. That guess is safe, because 16 failures in a row end the run.

## Where to retry

| Option | Why not, or why |
|---|---|
| Repeat the failed call | Wrong for `fsync`, and useless for a stale descriptor. |
| Move the ranks to a spare at the first error | A file server's failover hits all nodes alike, and a move copies a whole block's snapshot for nothing. |
| **Repeat what can be done from its start; otherwise restore in place; move at the second error** | Chosen. A restore is the one recovery that is tested all the time. |

Small jobs restore in a fraction of a second, so 16 attempts could be over in seconds, well inside a file server's outage.
Each now waits 0.4 s longer than the last, 42 s in all. A longer wait would outlast more outages, and would delay the stop on a real
fault. Outages of a hard NFS mount block instead of failing, and use no attempts.

## The errors that did not end the run were worse

We looked for errors that stop a job, and found that some did not stop it when they should have. Linux marks pages clean when their write
fails, and reports that once. In these places the sync was repeated, and the second answer believed:

- A failed sync of the job's output or of its undo records aborted the snapshot. The next one, 250 ms later, synced again and committed.
  The test for the journal's `EIO` found the second case by waiting for a restore that never came. Both now restore.
- A store whose sync had failed found the index a second later, synced it and claimed the copy. It now reads the chunks back past the
  cache, and writes the index anew.
- The embedded ledger synced its directory again on the next read. It now changes the directory first.

Others were silent. One failed read marked a chunk as damaged, which ends the run if that copy is the last. A rank's log that could not be read
was retried for ever, and one that could not be written stopped the rank after 64 MB. A failed write dropped an event, or lines of output.

Injection shows that the right path is taken. It does not drop the pages as a real failure does, so the cures for the store and the
ledger rest on reasoning about the kernel.

## The exact rules

[The guide](../docs/guides/troubleshooting.md) has the common cases. These are the details and the rare cases that it leaves out.

Restores that keep failing are spread over about 45 seconds. After 16 of them with no commit in between, the run stops with 65 and
names the error. Nothing is deleted, and the same command resumes it. While the working directory's file system answers only with errors, each
restore first waits for it, up to `--rank-timeout`.

A failed `fsync` is never just repeated, because the kernel reports a lost write only once and the second call succeeds. If it was
the job's output or its journal, the job is restored, so that the ranks write the data again. If it was a snapshot, that copy is
made again. Errors in the archive, the events file or the ledger do not stop the ranks at once: they are retried, with a warning.

| What hangs | What cutline does then |
|---|---|
| A rank is stopped, by a signal or by its control group | Kills it, and restores the job. |
| The writer of a rank's image is stopped | Kills it, and takes another snapshot. |
| A node's disk | Treats the node as lost. A disk that is still completing other writes gets ten times as long. |
| A process is stuck in the kernel | Likewise, provided that two other nodes get answers from the job's file systems. |
| A file system, for several nodes | Waits for it. No spare is used. |
| A rank is held by a debugger | Only names it. |

A node that was given up in this way is a spare again once it is well. If no machine could take over, the job waits instead. If a
rank gets stuck again on the spare, as on an `--exclude`d file server, no second spare is tried. A rank that computes, sleeps, or waits
for a message or for room never counts as hanging. Raise `--rank-timeout` if one read can take that long, as from tape.
