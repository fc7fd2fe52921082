# The start decision is a pure function

**The problem.** `choose_start` decided whether a user's work is resumed or discarded. It had 194 lines and fifteen early exits, and it read
disks, deleted state and edited the configuration as it went. It had no unit test. Two callers cut a rollback's message at its first
semicolon to drop the advice, so that rewording one message could damage another.

**What was built.** `crates/cli/cli/src/run/start/` has four steps.

1. `clearing` locks `--dir`, removes a job that is over or discarded, and checks that what is left is this command's job.
2. `evidence` reads the journal and the archive's marks. A failed read is kept as an error, and stops the command only if the decision needs it.
3. `decision` returns one of four outcomes or a refusal. Its table has 47 rows, and runs in a millisecond.
4. `apply` makes the slow checks: the copies of an older snapshot, and whether the archive's job is running elsewhere.

A `Refusal` has a cause, a hint and the class that gives the exit code. `RollbackError::explain` keeps the same two parts apart.

**Options that were not taken.**

- *Deciding the clearing too.* Whether a job is over depends on records that the clearing has just rewritten, such as another build's finished
  job. A pure version would need two rounds of evidence. It was moved unchanged, and only system tests cover it.
- *The hint on a line of its own,* as PostgreSQL prints it. The reasons that come from nodes are single lines, and so are those that a host
  sends to the launching command. One line was kept, so that all look alike. Only `Refusal`'s `Display` would have to change.

**What changed on the way.** The checks that `--from` makes of an older snapshot now follow the check for a stale journal, and no longer precede it.
Both end with 65. The journal of a job that is over is not read at all. `--from` for a job with no snapshot used to end in an empty list.

**What is left.** The protocol's refusals, such as that of another directory, are still single strings. The command passes them on and does not parse them.
