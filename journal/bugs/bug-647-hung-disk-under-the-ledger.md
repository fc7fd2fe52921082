# B647: A disk that hung under the ledger was not named

**How it showed.** In the promise check (seed 51017), the disk under `--dir` hung beneath local nodes with `--ledger etcd`. Until it thawed, the user was
only told that the job was waiting for etcd to elect a leader.

**Cause.** A node reports what hangs to the coordinator, which warns of it. With the ledger on that disk there is no coordinator.

**Fix.** A node that has no coordinator begins its own complaint with what hangs on it.

**Test.** `hangs::a_disk_that_hangs_under_the_ledger_is_named`. Without the fix it waited in vain.

**Cost.** None.

**Found by** the check of the promises.
