# A restore whose calls do not grow with the group

**The problem.** With one log for each rank, one thread made 471 calls a rank in a rollback, and a file server would answer them one after the other.
Every rank listed `watched/` twice, and every node listed `disk/` eight times or more, so the entries grew with the square of the group.

## What was done
The figures are counted by `strace` on local nodes with two ranks each, as in the test `so_does_a_restore`. They are for each rank, with 32 ranks before and 16 after.

| Change | Before | After |
|---|---|---|
| A mark is opened by the hash of its path. The rollback records short hashes of all watched names, which a node reads once. | 288 entries in `watched/`, growing | 32 |
| Notes in `disk/` are opened by name, block 0 tidies up for all, and each block has a directory for its lists. | 159 entries in `disk/`, growing | Under 8 |
| A rollback holds the marks in memory, and reads them again only at its end. | 83 calls to read marks | 4 |
| It reads each process's notes and receipts once. | 11 opens | 3 |
| Each step runs on one thread for every four files, up to 32. | 471 calls on the first thread | 140 with four threads, of which 70 listed shards, as all threads now do |

The third and fourth row's "after" is read from the code. `scripts/restore-time.sh` times a restore of many files.

A thread that changes files has its own timer and its own mark in the gate, so the fence holds for it as for the first. The first leaves the gate while it waits:
the others may be waiting for a lease, and it would hold up the rollback of the node that takes over.

## What was not
- **Each node rolls back its own files.** Not built. A rollback stops before it changes anything, so the nodes would need a round in the protocol between deciding and acting, and the
  records are stored by file and not by block. An NFS client creates one name at a time in a directory, so the marks in `watched/` will limit the threads first.
- **30 calls for each rank.** A rollback still makes over 300. It looks at each file in a dozen steps, most of them so as to notice a script that comes in between.
- **The job's end.** Each node still reads every block's list of outputs there, and so does a redoing rank that meets a file which it cannot explain.
  With a directory for each block, that takes about four times the calls.
