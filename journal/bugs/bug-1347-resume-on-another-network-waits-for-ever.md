# B1347: A resume on another network never elects a leader, and one dead host makes cutline change the network (fixed)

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
- **First fix.** The certificate also names the address of the member's seat. That left the old members on the old network, so they could not meet if it was down.
  Keeping the choice with the job would not have helped an operator who changes `--interface`.
- **Fix.** etcd changes a member's address only with a quorum, but it honours `HTTPS_PROXY`. If any member has moved, each node gives its etcd a proxy on loopback, which leads to where the members are now.
  It asks for a password, and connects to nothing else. TLS still runs from etcd to etcd. Clients call the new addresses, which the supervisors pass round.
- **Cost.** After such a resume, the members' traffic passes through their nodes. Other jobs have no proxy.
- **Tests.** `a_job_that_was_killed_resumes_on_another_network`, in `tests/tests/cluster/network.rs`, and `b1347_resume_without_the_old_network_waits.py`. Only etcd 3.4 was run.
