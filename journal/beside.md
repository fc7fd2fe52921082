# `--beside` and `after-commit`: scripts join the snapshot

**The problem.** Four rounds of guessing what other programs had done to the job's files did not end the wrong results. A script that
reacts to the job is part of the computation. In a trial, five unchanged scripts that a wrapper of rank 0 had started were right in 122
runs of 122, and the same scripts outside stopped all six runs. But a wrapper cannot end an endless loop, and three losses turned 8 mails into 14.

## Where a script lives

| Option | Verdict |
|---|---|
| Inside rank 0's tree | Rank 0 would not end before the script, which waits for all ranks. Their output, exit code and variables would be one. |
| One more rank of the job's shape | It changes how ranks are dealt, the stored record, and every count of ranks. |
| A tree of its own in the first block, numbered after the ranks | Chosen. Saving, loading, output and files needed no change, and the coordinator needed one state of a block. |

**It has a parent of ours.** A root that fails or has SIGTERM is gone, and its tree could not be saved any more. So the library forks
before the shell's `main`, and the parent waits and exits with 0. Whether it has sent SIGTERM is a flag in its image, so the script has
the signal once in any history. It holds the signal back between being prepared and its cut, since a rank may have cut before it ended.

**The end is not the order to print the rest,** which was the first idea. That order ends all snapshots, and a last pass may take an hour.

**A wrong guess: `sh -c ./pack.sh` becomes the script.** Debian's `sh` stays as its parent. It died of the signal, the script's `trap`
never ran, and the job ended with 0 without the last pass. Only the one test without `exec` showed that. A parser then put `exec`
before a last simple command, which [changed the meaning of some lines](deferred-commands.md). Signalling all descendants was rejected, since it would cut a running `tar` or `mv` short.

**MPI in a script** gets a world of one process, with channels that no checkpointer tends. Snapshots wait for such a process.
Letting it take the lead would have saved it, but only for the first such process.

## Where a call waits

| Option | Verdict |
|---|---|
| An outbox among the job's files | It needs a shared disk, puts the environment there, and runs what anybody writes into it. |
| In the ledger | An environment has tens of kilobytes, and the record is rewritten whole. |
| In the block's piece, and only the id of the last that has run in the ledger | Chosen. A rollback takes back the calls of lost work, and cannot make one run again. |

Ids are ordered by epoch first, so the calls that a snapshot holds come before all others, and one id stands for all that have run.
The coordinator gives one call its turn at a time, which orders calls across machines and costs a write to the ledger for each.

**The last calls get a snapshot.** Run after the exit code is recorded, they would be lost with their machine. Run before it without a
commit, they would be repeated after any loss. That is still what happens with `--interval off`, or after 30 s without a snapshot.

**Not solved.** A command that outlasts the notice of a batch system is killed and runs again. The simulator makes no calls, so only
system tests hold these rules.

## Results

The five scripts of `tests/generated/members.py` ran under `--beside`, with five node losses in each run. All 51 runs ended with 0 and were
right, through 255 restores. Of 923 snapshots, 668 committed. Four gave way because a script had used a file before its cut that a rank had
already changed, and losses or the job's end cost the others. It was a debug build on an overloaded machine, and 49 of the runs kept
their snapshots in memory, so nothing is known of speed. No file server was tried.
