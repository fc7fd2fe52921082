# B100: A returning NFS client overwrites a shared log, or sends a rename again

This page has the first attempt. [The fence without a clock](../fence-without-a-clock.md) has replaced its gate, and has closed what it leaves open, but for the shared log and a late creation. The shared log has been fixed since; see the end.

**How it shows.** A client that was cut off sends its cached writes, or an unanswered rename or delete, after the rollback, and the job ends with 0.
[`nfs_late_requests.rs`](../../tests/tests/nfs/late_requests.rs) shows it on Linux's own NFS: it unplugs a client just as a rank enters a call, lets the job end on the
other machines, and plugs the client in again. The case in `tests/known-issues` needs no file server. It holds an `unlink` inside the kernel, as a hung disk would.

**The cause.** A request that is queued in the client's kernel runs no code of ours again, even if its process has been killed. The survivors cannot wait for it, since a
machine that is cut off looks like a dead one, nor repair its work, since it may return after the job has ended. NFS has no field by which a server could refuse a request as
out of date. It refuses just one thing: a file handle whose file has gone. So a request can be fenced if and only if it names a file or a directory that a rollback may destroy.

**What has been fixed.**

| What came late | The fix |
|---|---|
| A call that began after the lease had ended | [B13](bug-013-thawed-writers.md) |
| A change of a name that began after the cut, in the seconds for which the lease still held | The rank asks the server about the directory right before the call, and that question waits in its place. What is left is a cut between the answer and the call's own answer. |
| A delete, by a rank or by a rollback | The file leaves by a rename into `incarnation.N/gate`, which the next rollback removes first ([`gate.rs`](../../crates/node/undo/src/gate/mod.rs)). It then goes back under a hidden name of its own and is deleted there, because a client keeps an open file where it was deleted, and that would keep the journal. |
| Cached writes to a file with several names | The rollback searches for the other names, records them, and gives all of them the new inode ([`other_names.rs`](../../crates/node/undo/src/rollback/other_names.rs)). |

**The tests.** `a_delete_is_under_way`, whose program also writes to a file with two names, and `a_rename_begins_after_the_cut`, in `make test-nfs`.

**What it cost.** On NFS, one more request for each change of a name, and three more for a delete. A file with several names is copied in the restore.

**Left open by the first attempt.**

- *A rename that is under way.* Its one request names the job's two directories and nothing else. A rollback cannot replace those: they are the working directories of other
  people's shells and scripts, and one may be the export itself. Two renames by way of the gate would be fenced, but between them the file has neither name. With a link first
  it has both, and a rank that then makes the old name again empties the new file. Either is a wrong result that needs no failure at all. A creation, `mkdir` and `rmdir` that
  are under way are not fenced either; they can add a name or remove an empty directory.
- *Cached appends to a log that others append to.* The log has to keep its inode, or the lines that they write through their open descriptors are lost. So its handle stays valid.
  Taking its permissions away does not help, since a server lets a file's owner write regardless.
- A file whose other names are far away or in another user's directory keeps its inode too, and the restore says so. A file on another file system than the journal has no gate.
- Other file systems' clients, and a hung local disk ([B73](bug-073-what-hangs-never-failed.md)), have none of the fences for names. Lustre and GPFS evict a lost client themselves.
- A virtual machine that is paused with its clocks standing still has no way to learn that time has passed. Asking the ledger before each write only moves
  the window to between the answer and the write.

Power such a machine off, or take it out of the server's exports, before it can reach the server again.

**Left open: what the gate shows, with no failure.** This came with the fix, and was found by reading. For the last of a delete's three requests the file is back in its directory, as `.cutline.deleted.*`.
Other programs can see that name, and a script that takes every file can take it. The job's listings leave it out, so a process that has seen the directory empty, and removes it before the
other's `unlink` has returned, gets `ENOTEMPTY` where a plain run succeeds. If it takes no heed, the directory stays and the job ends with 0. No fix has been tried, and no test shows it.
The gate stays, since a late delete takes a finished file without a word.

**A rank that is killed in its call.** The agent gave back the ticket of any dead thread. But an NFS client goes on with a killed process's request, and the server need not serve it before the ticket's removal.
Nothing on the client says when it has. So a dead holder proves nothing now, except on FUSE, which keeps a killed caller until the answer has come. A ticket goes back if the agent has seen its holder stopped, or if the count of
calls in the ranks' shared pages shows that none was in flight. Any other is renamed `doubt.*`, and the restore waits for a reboot or `cutline node off`. That holds for a killed agent's rollback too. A node that leaves now lets its ranks' calls return first, or an ordinary
suspension could have needed a person. The test is `a_killed_process_is_waited_for_unless_its_agent_knows_that_it_was_in_no_call`.

**The shared log.** The notes say whether a process may have had lines in its cache: its log was open, its last run was not final, and its machine has not sealed its notes. In that case alone, the log's inode is set aside and the job
gets a new one ([`late_appends.rs`](../../crates/node/undo/src/rollback/late_appends.rs)). The others' lines since the snapshot, their open descriptors and any late writes all stay with `NAME.set-aside-N`, which a warning names.

| Option | Why not |
|---|---|
| A ticket and a sync around each append | Every line of every log would cost four requests, and most losses would wait for a person. |
| Stopping or waiting at such a log | A dead machine never seals its notes, so the job would need a person although its result can be had. |
| A new inode that takes the others' lines along | What they write through open descriptors afterwards would be lost. |

The tests are `lines_that_a_lost_client_sends_late_do_not_reach_a_log_that_others_append_to`, and on NFS `appends_to_a_shared_log_are_cached`, which used to expect the damage.

A shared log with hard links that cannot be found used to keep its inode in silence. The restore now stops as for any other such file, until those names are copies
(`such_a_log_with_a_name_that_cannot_be_found_stops_the_restore_until_that_is_a_copy`).

**What is left.** A creation that was under way can make its name again, if that is free when the client returns; the restore warns of it. Its request names only the job's directory, which no
rollback may replace. Making the file in the journal and linking it would be fenced, but the file would not inherit its directory's group, ACL or layout, and a directory cannot be linked. Waiting for it would make many more losses need a person.

**A hidden directory was tried, and fails.** Each incarnation would have one inside each of the job's directories, make a file there, and link it. The sequence of calls was tried by a script on a local disk, and not in cutline or on NFS.

| Tried | Seen |
|---|---|
| The late link of a file that a rollback has removed | `ENOENT`, so this much is fenced. |
| Two processes take a lock by `mkdir`, each by renaming its own directory into place | Both succeed. NFS has no rename that refuses to replace, and a directory cannot be linked. |
| `chmod g+s` on the job's directory, and then a creation | The file has group 0, where a plain one has 5. |
| An outsider removes the job's emptied directory | `ENOTEMPTY`. |

The last three are wrong results that need no failure. And the `mkdir` of the hidden directory is itself a creation that names only the job's directory, so it can come late in the same way.
That holds for any design: the first request that adds to a directory either names that directory alone, and cannot be fenced, or brings something that was made elsewhere, and has not inherited from it.
So the choice is between waiting for a person after an ordinary loss, and a warning that names the file. The warning stays.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them listed it as a bug.

**The case** is `b100_late_creation_follows_exit_0.py`, in which the script stands in for the lost client. Withholding exit code 0 while such a name is free and its machine unaccounted for has been proposed, and not tried.
