# B3326: Snapshots that fail after the cut never stop the job (fixed)

**Found by** independent testing of commits and restores.

**How it showed.** Every snapshot aborted, and the job ran on unprotected for ever.

**Cause.** Only causes that a rank named before the cut led to any action.

**Fix.** The coordinator watches the outcome; see [the net](../jobs-that-are-never-saved.md).

**Test.** `tools/sim/tests/promises/failures.rs`.
