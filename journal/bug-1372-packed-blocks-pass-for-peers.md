# B1372, B1373: Blocks that are packed before the first commit pass for having begun together (fixed)

**Found by** independent testing of the fix of [B1202](bug-1202-packing-before-the-first-commit.md), which brought both. No release has them.

**How it showed.** With the working directory on each machine's own disk, two packed blocks overwrote each other's file, and the job returned 0 with a wrong result (B1372).
If they shared no file, the run stopped with 65 as soon as a later restore gave each a machine again (B1373).

**Cause.** A block learns at its first snapshot who began in the same directory: whoever is there then. That was true only because nothing was packed before a commit.

**Fix.** At first, jobs on own disks were no longer packed before a commit. [B1202](bug-1202-packing-before-the-first-commit.md) says how they are now.

**Test.** `blocks_that_may_have_shared_an_own_directory_are_packed_only_after_the_first_commit`.
