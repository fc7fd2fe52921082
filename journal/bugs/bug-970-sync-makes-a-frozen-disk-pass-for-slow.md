# B970: A frozen disk passes for a slow one while any program calls `sync` (fixed)

**How it showed.** The spare took over after ten timeouts in place of one. The reproducer of B73 failed so in 5 of about 100 runs, beside other tests; that `sync` was the cause there is inferred.

**Cause.** A `sync` sends a frozen ext4 an empty flush, which `completed_writes` in the watchdog counted as a write.

**Fix.** It counts written sectors, of which a flush has none. It costs nothing. The case is `b970_sync_makes_a_frozen_disk_pass_for_slow.py`.

**Found by** an independent tester, with the check of the promises.
