# B3362: Where `syncfs` does nothing, a power cut empties a copied run's output (fixed)

**Found by** independent testing of the promises that no record had judged.

**How it showed.** A run was copied onto FUSE, resumed and committed. After a power cut its earlier output was empty, and the job returned 0.

**Cause.** That of [B3361](bug-3361-deferred-output-dies-in-a-power-cut.md).

**Fix.** The copy is synced with `WholeDisks::sync_below`.

**Cost.** On such servers, the first resume of a copy syncs each of its files.

**Test.** It has none of its own. The lint forbids the old call, and the test of B3361 covers the function.
