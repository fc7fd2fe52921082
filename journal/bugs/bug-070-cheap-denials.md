# B70: Another user could stop or hang a job cheaply, in five ways

**How it showed.** Idle connections filled etcd's descriptors, and no commit followed the coordinator's loss. Callers at
the metrics port used up the user's processes. A named pipe in a host's folder hung the next run by ssh. A squatted
abstract socket let Slurm's SIGTERM kill the ranks. A replayed datagram ended the next run with 65.

**Cause.** etcd waits for ever for a handshake. The metrics server had a thread for each caller and no limits. The
host's `lock` was opened before its folder was checked. Abstract names have no owner. A node that knew no job believed
any word of doubt.

**Fix.** When etcd holds more than 2,048 descriptors, or half its limit, its agent borrows them (`pidfd_getfd`) and
shuts down the connections on which etcd has sent no more than a handshake. The metrics server is one thread with 64
callers, the oldest thrown out, and 16 KiB of request; `tiny_http` is gone. A host claims its folder as in
[B61](bug-061-temporary-directory-taken.md). The notice is a flag in the page that the agent shares with each rank. A
datagram carries its time of sending, and a node that has not taken part believes doubt only if that is later than its
own start.

**Test.** `an_idle_caller_is_hung_up_on_and_one_that_has_been_served_is_not` in `crates/node/ledger`;
`a_postcard_that_is_replayed_to_a_later_run_is_known_to_be_old` in `crates/node/net`;
`callers_at_the_metrics_port_get_no_thread_and_little_memory`, `a_host_whose_folder_is_taken_uses_another` and
`a_notice_saves_the_job_whatever_names_another_user_has_bound` in `tests/tests/launch/security.rs`.

**Cost.** A waiting node whose clock is ahead of the others' may miss the word that the job has stopped, and then waits.

**Left open.** Before Linux 5.6, or where a process may not trace its child, etcd's callers cannot be thrown out. A
datagram can still be replayed for as long as its sender's clock was ahead of the receiver's.

Whoever takes the name of the ranks' link in `/tmp` on every machine makes the job wait, and it says why
(`limits/b070_link_is_taken_on_every_machine.py`). That name is in the ranks' memory and in their children's environment, and must be the same on a machine
that the job has never seen. Any name that a rank can use without privileges lies in a directory in which others can make it first. Leading the ranks' calls
elsewhere, as for [B61](bug-061-temporary-directory-taken.md), does not reach `execve` or the links that the job has made, which would then lead into the other user's directory.
Waiting is the safe side.

**Found by** the review of security, at 493d1ef.
