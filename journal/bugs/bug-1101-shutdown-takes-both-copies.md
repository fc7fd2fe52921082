# B1101: Machines that are shut down take both copies of a piece along (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** Two of eight machines got SIGTERM, with no spare. They were partners, so the snapshot that the notice caused had both copies of their blocks
on them. They left after 9 s, and their replacements could not restore.

**Cause.** The coordinator let a machine go as soon as the ranks ran elsewhere or the restore was refused, whatever the machine held.

**Fix.** `coordinator/handover.rs`. A machine that is shut down alone, or drained, is a source but no holder. The repair copies its pieces to machines that stay, and it
is let go when these hold enough by themselves. `cutline drain` waits for the same. After 75 s a warning names what is at risk, and the machine goes, unless it has a last copy.

**Not chosen.** Counting no such copy towards a commit would leave two machines without their last snapshot. Avoiding the machine from its first notice on would change
partners in the middle of a batch system's notice to all, and so turn a small copy into a whole one.

**Cost.** A shutdown and a drain take as much longer as the machine's pieces take to copy. A machine with a last copy that nobody has room for stays until it is killed.

**Left.** Older commits (`--keep`) are not handed over, as they are not repaired.

**Tests.** `tools/sim/tests/promises/handover.rs`. The simulator's oracle now fails any run in which a machine leaves with the last copy.
