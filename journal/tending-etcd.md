# Keeping an etcd alive with nobody attending

A three-week run loses 84 machines, and some of them hold etcd members. Everything below was measured with Debian's
etcd 3.4.23 on loopback, on a shared 32-core machine, by the tests in `crates/node/ledger/tests/etcd_supervisor`.

## Who tends
The first plan was for the coordinator to replace lost members. But a coordinator is elected in the ledger, so it is
missing exactly when the ledger needs help. The tender beside etcd's own leader does it instead, and the tenders find
each other by gossip.

## One of two disks, and the write that vanished
The promise is a power cut with any one machine wiped. With three members, two remain. But a group of two has only two,
and so has any group in the middle of a replacement. Each write then needs both, so the survivor has them all; it only
lacks a quorum. We considered reviving the lost member's identity on an empty disk, which lets a blank disk vote, and
keeping our own copies of the entry beside etcd, which is a second replication protocol. We chose etcd's
`--force-new-cluster` on the survivor.

That flag drops whatever the disk does not know to be *committed*, and a member's disk learns of a commit only with the
next write. So every swap is followed by an empty write before it is acknowledged. To see whether this was needed we
took it out: six runs of six lost the acknowledged entry ("the ledger fell from 1 to 0").

We missed that the same holds for changes of membership. The first run of the test that cuts the power in the middle of
a replacement hung: the tenders had recorded a learner, the survivor's etcd had forgotten admitting it, and the learner
failed to start once a second for ever. A change is now followed by an empty write too, before it is announced.

We also missed that a dropped write may be in the survivor's *database* already. A check from the documents alone lost
six commits that way, once in about 25 power cuts. The survivor went on from a swap that its log no longer had; its next
partner learnt from the log, found every later swap's comparison false, and stayed behind in silence until it was the
survivor itself. Deleting the database before a forced start works only until etcd's first snapshot, and a blind rewrite of
the keys would race with clients. Now whoever reads an entry that has not been settled in etcd's present term first sends
that same swap again, which does nothing where it has been applied. The test of this fell "from 3 to 1" before.

This is also why a dead member is removed even when there is no machine to replace it. With it still on the list, a
survivor could not prove that the last write was not on the other two alone.

## Old disks
"If the ledger lives without you, discard your data" is dangerous when the news is stale: three members that restart
together could each hear that the others were serving. So a returning member only *stands aside*. It deletes its data
when its removal has committed, which is the proof that the ledger lives without it. An etcd that crashes under a
living agent is simply restarted, since nobody has swapped its disk.

## 84 failures
The `soak` test makes 72 swaps, then destroys a random member or, every sixth time, cuts all power and wipes one.
No acknowledged swap was lost in either of two runs. Deaths here are refused connections; a silent one adds 3 s.

| | Next swap, median (worst) | Three voters again, median (worst) | Over 5 s |
|---|---|---|---|
| 70 deaths, first version | 0.04 s (1.7) | 1.7 s (8.4) | 15 |
| 70 deaths, as it is now | 0.05 s (4.1) | 1.5 s (7.3) | 9 |
| 14 power cuts, as it is now | 1.6 s (2.1) | 2.9 s (4.0) | 0 |

The slow replacements come from etcd: a new member's first attempt to publish itself is sometimes dropped, and until it
tries again, 7 s later, it votes but serves no client. The first version would not remove a dead member until the rest
served; now it is enough that they run. What remains, we think, is such a newcomer winning the next election, so that
its tender cannot reach it. Promoting only members that serve would cure that, at the price of staying longer with two
voters, so we left it. The second run was on a busier machine (load 24).

## Large groups
With 1,000 tenders in one process on twelve threads, founding took 13 s, a replaced member was known to all in 6 s, and a
settled tender used 0.43% of a core, the same as with 245 (a debug build). A first try with 245 tenders on *one* thread
never founded; we put that down to the handshakes of all of them exceeding one core.

etcd keeps its last 5,000 log entries in memory, and 3.4 has no flag for that. After 1,500 swaps of 50 KB a member held
186 MB, so the record should stay small.

## Clients
A request to a dead member gets no answer, and neither does one that a live member has passed to a dead leader. Waiting
out a timeout would eat the coordinator's 3 s lease. So a read goes to one more member every 200 ms, and a swap every
600 ms; a swap carries a nonce, by which its later copies recognise that an earlier one applied.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### The ledger

A job agrees on one record: who coordinates, which incarnation runs, and which snapshot is the newest commit.
`crates/node/ledger` keeps it, and offers two operations.

- **read** is linearizable, and answers within 2.5 s. In a large group, a node that is neither the coordinator nor among the
  first to succeed it takes up to 10 s more, and asks the members one at a time.
- **swap** stores entry *n* only if the ledger holds entry *n* - 1. Within 8 s it answers *applied* (and durable),
  *conflict* (it never will be), or *unknown* (it may be yet; read to find out).

An entry may have 8 MiB, although etcd takes only 1.5 MiB in a request. All beyond its first 128 KiB is written ahead of the swap, in parts of that size
under keys of their own. The swap applies only if they are all there, and removes those of earlier entries.

| Where | When |
|---|---|
| A folder under `--dir` | One machine. A swap is one `rename`, so a frozen process blocks nobody. |
| The group's own etcd | A cluster, or `--ledger etcd`. Needs `etcd` (3.4.21 or later) in `lib/cutline`, as in our packages, or on the `PATH`; and no root. |
| A site's etcd | `--etcd URL,...`. cutline writes five keys and the parts, five more if it finds them gone back in time, and five for `--fresh` to ask whether the job is running. Compaction is global, so it is left to the site. A job is known there by its key. |

### The group's own etcd

There are three members, or five in a group of eight or more and with `--replicas 3`; fewer if there are fewer
machines, and then `--replicas 3` is refused. They are put in different failure domains where possible, and spread again when one has been back for 5 s. Each is a child of its agent and dies with
it, takes two ports from `--ports` and about 150 MB of disk, admits only certificates made from the job's key, and logs to `etcd.log` in the
node's folder.

etcd does all the agreeing. A *etcd supervisor* in every agent only decides where etcd runs. etcd supervisors gossip, and need neither
a coordinator nor a working ledger to do so. Each trades rumours with three others, on connections that stay open. It changes
one of them every second in a small group, and every 19 s among a thousand.

**Founding** takes a *quorum of the group*: as many machines as `--nodes`, and a majority of nodes plus spares. All
must be blank. A machine that knows of a ledger converts every blank one that it meets, and the members call the
seeds twice a second, so seeds that come back wiped join the job instead of starting it again. etcd supervisors also keep
calling every address that they have ever known: a replacement is found at any lost machine's address, even with all
the seeds dead, unless it has been given other seeds. A machine at a new address needs one live seed.
A new ledger acknowledges no write until its members have written down that it exists: all that answer, and a majority.

**Replacement.** The etcd supervisor beside etcd's leader removes a member that is dead, or has been silent for 3 s, or whose
etcd has not served for 10 s. It then admits a learner, which gets a vote only when it has caught up, and when every
member has written down that it exists. This takes about two seconds.

**A returning disk** may be an old copy, and etcd does not always notice. So a member that comes back asks first. If
the ledger lives without it, it stands aside, is removed, discards its data and joins as a newcomer. Only if the
ledger is down does it start from its disk, and then the disks that have seen the most go first. Identity belongs to
the data, not the machine: a wiped machine is a stranger. Beneath all this, every agent remembers the newest entry
that it has seen, and a ledger that is behind it ends the job with exit code 65.

**Two members** are what is left of three after a loss, and all that two machines can have. Every write is then on
both disks. If one is lost, the other carries on alone as soon as a quorum of the group is with it and none of them
hears the lost one. It acknowledges no write until it has a partner again, whatever the writer has heard of the members. It first makes a link in the job's journal, which only one of the two can,
in case undeclared machines have given the other a quorum too. While that link cannot be written, it waits, and says why.

A leader that is lost in the middle of a removal leaves two such members, and the survivor's etcd tells its etcd supervisor so.
So does a lone voter that has just promoted its partner. If it is lost before it has said so, the partner finds the promotion in its own log.

**Without a quorum** nothing commits, and the ranks are soon stopped. Each node that is left writes a
`restore_refused` event that names what is missing, and the job goes on by itself when that is back. In a group
of more than 32, that is left to the members and to the nodes that have called them.
