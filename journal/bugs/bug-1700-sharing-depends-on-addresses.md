# B1700: Under `ulimit -f`, restored ranks now and then did not share a library (fixed)

**Found by** the project's own tests. `restored_ranks_share_their_program_under_a_limit_on_the_size_of_files_too` failed in CI, and then in one run of about 40.

**How it showed.** Two ranks' code began one page apart in the shared copy.

**Cause.** An image is cut into windows by address, and addresses are random. If a library's first window held only pages that had been patched, it was not marked as the file's.
That rank then asked the shared copy for a shorter stretch. If it came first, the other rank's did not fit in, and the library was stored twice. No result was affected.

**Fix.** A mapping's first window is always marked as the file's.

**Cost.** At most one more record of 32 bytes for each mapping.

**Test.** The same, unchanged.
