# B96: On a network file system, the first write after a cut took longer the more ranks a client had (open)

**How it showed.** `the_pause_does_not_grow_with_the_ranks_on_each_client` failed in `make test-nfs`; see [nfs-in-guests](../nfs-in-guests.md). Later
`the_pause_does_not_grow_with_the_number_of_clients` failed too.

**The causes,** from `strace` and the client's own log of requests, and what was tried against each. **That attempt has been taken out again;** see the end.

| Cause | Attempt |
|---|---|
| The more ranks, the longer a commit takes to remove an old epoch. With pins in more than two epochs, counting a file's names listed the whole journal: some twenty more requests. | The count follows the pins back as far as they go, and begins again if one is removed meanwhile. |
| All ranks of a client tried to create the one record of their directory's location. Such attempts take turns, also those that fail, and so do looks for a missing name. | One tries. The rest wait for it under a lock that does not leave the machine, and then look. |
| They opened the marker with `O_CREAT`, which locks the journal's directory, and each set it. | It is opened as it is, and set only if it is still empty. |
| A rank that was waiting for its cut kept asking about the marker, and its keeper had to wait for each answer. | It remembers that the marker is set. |
| The file's name was looked up three times, and the epoch was asked whether a file is new that the process knew from the epoch before. FUSE was asked about directories to no effect. | Once, and not at all. |
| This client has only about ten requests under way at a time, and the keepers' checks at the seal competed with their own ranks' records. Until those checks were done, the ranks also made claims that nobody needed. | The checks wait for a record that is being made, and the claims end first. |

A wrong guess: looking for the location's record before creating it only added a second queue.

**The figures** are the longest delay by the program's clock, in ms, with 50 to a round trip. The test allows the second column 1,500 more than the first. Each row is
one run of it, on six cores that other tests were using too, the last two at a higher priority.

| | 4 ranks on 4 clients | 64 on 4 |
|---|---|---|
| Before | 2,475 | 8,545 |
| With the first four fixes | 2,507 | 4,729 |
| With most of the fifth | 2,185 | 4,165 |
| With all | 2,055 | 3,450 |

**Left open.** That last run passed by 105 ms, and one more, with the rest of the batch, failed with 2,137 against 3,894. `the_pause_does_not_grow_with_the_number_of_clients` still failed on those busy cores, with 3,079 against 4,784 (before: 3,688
against 5,559). Neither has been run on an idle machine. These two tests stand for a case in `tests/known-issues`. A first write still makes some thirty requests, one after another, and sixteen ranks share the client's ten. Fewer would need records that are
made after their change, which is not safe for a file that another rank writes too.

**Why it was taken out.** It did not make the two tests pass, and it brought a worse bug: with the claims ending first, ranks that share memory through a file were no longer
found out ([B664](bug-664-shared-memory-was-not-refused.md)). So the first row of the figures is how things stand.

**Found by** the tests on NFS.
