# B3222: Mapped inputs used up the descriptors (fixed)

**Found by** independent testing at the system's limits.

**How it showed.** A rank mapped and unmapped 5,000 files with `MAP_SHARED`, got `EMFILE`, and ended with 0 and a wrong sum. With 2,500 lasting private mappings nothing
committed.

**Cause.** We keep a descriptor for each mapped file, and let go of it before the next snapshot only for simple private mappings. The cut then opened each private one a
second time.

**Fix.** `mmap` lets go of the files that are no longer mapped whenever their number has grown by sixteen, or by an eighth. If there is no descriptor even then, the job
stops with 2. The image uses the journal's descriptors.

**Left.** A program that holds nearly all the descriptors that its limit allows can still get `EMFILE` from another call a little earlier than under `mpirun`.

**Test.** `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`.
