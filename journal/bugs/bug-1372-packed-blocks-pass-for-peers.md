# B1372, B1373: Blocks that are packed before the first commit pass for having begun together (fixed)

**Found by** independent testing of the fix of [B1202](bug-1202-packing-before-the-first-commit.md), which brought both. No release has them.

**How it showed.** With the working directory on each machine's own disk, two packed blocks overwrote each other's file, and the job returned 0 with a wrong result (B1372).
If they shared no file, the run stopped with 65 as soon as a later restore gave each a machine again (B1373).

**Cause.** A block learns at its first snapshot who began in the same directory: whoever is there then. That was true only because nothing was packed before a commit.

**Fix.** Before the first commit, blocks are packed only if no machine has the working directory on its own disk, and `--local` names none. Other jobs wait for a machine, as they did.

**Cost.** A job on its machines' own disks cannot be packed before its first commit.

**Not tried.** The record knows each block's first journals until the first commit, and could tell who began together. That needs identities that no two machines' disks share.

**Test.** `blocks_with_directories_of_their_own_are_packed_only_after_the_first_commit`.
