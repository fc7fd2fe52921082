# Testing a cluster on one machine, and what that found

`tests/src/lan.rs` gives each machine a network namespace on a private bridge, and nftables makes the faults. The
namespaces are held by descriptors and have no names, so parallel tests cannot collide and a test that is killed
leaves none behind. Without root the machines are loopback addresses, and the tests that need a failing network
say that they were skipped.

The first workload had a fixed 6,000 steps. On a machine with a load of 100, running out the remaining steps took
longer than the faults did, so `chatter` now fills each step with rounds that check themselves and leave no mark on
the output. The 26 tests take 128 s on two shared cores, four at a time.

## What was wrong
- **No refusal without a ledger.** Refusals came from the coordinator. When one of two machines dies there is no
  quorum, so no coordinator, and the test waited in vain for `restore_refused`. Each node now reports its tender's
  shortage itself.
- **Full disks killed etcd.** With every member's disk full, the ledger was gone within seconds, and did not return
  while they stayed full. A spare file to delete in need was the first idea, but whatever filled the disk could take
  that room too. The tender instead allocates 16 MB past the end of etcd's database file, which nobody else can use.
  It also no longer lets a failure to save its own hints keep it from restarting etcd.
- **A restore failed with "cannot open a pipe again"**, once, on two loaded cores: the user was past the kernel's
  allowance for large pipes. The rank now accepts a smaller one.

Three more were found by reading, while asking what the tests ought to cover.

- **Output took the direct way to the coordinator**, while control traffic can go round a cut link through a bystander.
  A machine cut off from the coordinator alone would stay in the job and never get its last lines printed. Output now
  follows the tree; with the relay taken out, the test of this hangs.
- **A job's end could capture the next job.** In a batch script one machine may start its next command while an etcd
  member of the last is still waiting for stragglers; the blank node would have joined the dying ledger. A node that
  knows the ending now recruits nobody. The system test of two jobs back to back passed with this rule taken out, so
  the window is narrow; a unit test holds the rule.
- **`--fresh` did not reach a site's etcd.** It cannot simply delete the record, because a replacement machine runs the
  same command. A fresh node now replaces only a job that has finished, or that it neither hears nor sees write.

## Random faults
The forerunner of [chaos](chaos.md) struck twice a round, ten rounds, up to 7 s apart, with freezes, cuts both ways and one
way, killed etcds, killed and destroyed machines, and power cuts that wipe one. Eighteen seeds, on groups of two to eight
machines under a load of 55 to 120, all ended with a plain run's files and never restored from before a reported commit.
