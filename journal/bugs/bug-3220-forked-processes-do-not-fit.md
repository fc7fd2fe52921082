# B3220: Forked children made a commit that no restore fitted into memory (fixed by refusing)

**Found by** independent testing at the system's limits.

**How it showed.** A rank of 300 MB forked eight readers under a limit of 1,500 MB. Its snapshot committed, and each restore needed 2.7 GB and was killed.

**Cause.** Each process has an image of its own, so pages that were shared after a `fork` are separate after a restore.

**Fix.** The leader reports its tree's memory at the cut, and the agent adds up the block. If that and a margin exceed the limit, the snapshot is aborted. After three in
a row a job without a commit stops with 2. The margin counts only where processes could share much, so that a wrapper's shell does not make a full machine too full.

**Left.** Such a job is not saved. Restoring the sharing would need images that refer to each other. Several blocks under one limit, as with `--local-nodes`, are counted
one by one, and pages in swap are not counted.

**Test.** `only_what_forked_processes_may_share_can_be_too_much`.
