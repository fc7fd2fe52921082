# B1347: A resume on another network never elects a leader, and one dead host makes cutline change the network (fixed while the old network works)

**Found by** independent testing of the operator's tools.

- **Promise.** Q8 (the same command resumes after a kill or Ctrl-C), P14, P22.
- **How it shows.** A PBS job has four hosts with two networks, and cutline chooses ib0. The command is interrupted, and a host that runs no ranks dies.
  The same command now says "the nodes talk over the network of their names". The three other hosts have the commit and all of the ledger,
  both networks work, and there is an archive. They repeat "waiting for etcd on A, B, C to elect a leader", which names neither cause nor cure. It was watched for 120 s.
  With `named`, a `--join` cluster is killed and resumed without its `--interface ib0`, as an operator would when that network is down. It waits likewise.
  Giving the old network again resumed it at once (seen once).
- **Trigger.** A run that ended without a suspension, resumed with its old directories, and any host that misses the probe. The hosts were network namespaces behind a stand-in for `blaunch`.
- **Runs.** Automatic choice 2 of 2; `named` 3 of 3.
- **Control.** `--interface ib0` in both commands resumes (2 of 2).
- **Cause.** The choice is made anew by each command, and needs an answer from every host (`crates/cli/cli/src/run/network.rs:115`).
  A node keeps its name and so its etcd data, while its address changes (`run/meeting.rs:64`). etcd's members keep their old URLs, and listen on every address.
  But each showed a certificate for its new address alone, so every call to it failed.
- **Fix.** The certificate also names the address of the member's seat. The ledger's old members stay on the old network, and all else moves. It costs nothing.
  Keeping the choice with the job was not needed, and would not have helped an operator who changes `--interface`.
- **What remains.** If the old network is down, the old members still cannot meet. The wait now names that network, and the cure: to mend it, or to resume from the archive with an empty `--dir`.
  etcd changes a member's address only with a quorum, so a whole fix needs a proxy between the members, which was not built.
- **Test.** `a_job_that_was_killed_resumes_on_another_network`, in `tests/tests/network.rs`.
