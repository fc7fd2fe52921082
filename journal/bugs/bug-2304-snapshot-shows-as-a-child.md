# B2304: A snapshot showed in `/proc` as the rank's child (fixed)

**How it showed.** With no failure. A model added up the memory of its family, as `psutil`'s users do. During a snapshot it found its own memory twice, and took a coarser grid. The exit code was 0.

**Cause.** The clone that writes the image was hidden from `wait` only.

**Fix.** The job's processes no longer find such a clone, or an [heir](../process-trees.md), in the listing of `/proc`, under its number there, or in a thread's `children`
(`rank_entry.rs`, `heirs.rs`). That holds for the clones of other ranks too. The ids in `children` are now the ones that the program knows, which they were not after a restore.

**How the clone is known.** Its name is not enough, since it takes that only once it runs. It is also the only process that sends no signal at its end and has never enrolled with the rank.
Naming it before it is made was rejected: a wrapper would have borne that name for as long as the cloning takes.

**A list that is read in pieces.** A shell reads one byte at a time. So `children` is worked out again at each read, and the descriptor's position counts the bytes that the program is shown.

**Cost.** Each `getdents64` asks for its directory's name, and a listing of `/proc` reads each process's `stat`. It was not timed.

**Left as it is.** Programs outside the job see the clone. So does one that reads `children` with `readv`, or waits with `__WALL`. The clone's processor time and memory still count in `getrusage` for children.

**Test.** `a_rank_finds_its_own_family_in_proc_and_no_other`.
