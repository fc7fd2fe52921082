# B2207: An input on a GPFS whose times lag only got a warning

**Found by** a reading of IBM's manual: see [what a file system promises](../what-a-file-system-promises.md).
**How it showed.** With `mmchfs -E no`, an edit that keeps a large or open input's size moves no time for minutes, and redone work would miss it. A job was refused only if its command named that place.
**Fix.** Each agent asks `mmlsfs` once (`files/src/lagging_times.rs`), and a rank ends the job with 2 when it first opens an input on such a file system. Programs and libraries are exempt, and so is an excluded path.
**Cost.** On a machine with GPFS, the first rank waits for that answer, for 20 s at most. A GPFS that gives none still only gets a warning.
**Test.** `fixed/b2207_program_opens_an_input_on_a_lagging_gpfs.py`, with a made-up table of mounts and a script for `mmlsfs`. Nothing has run on GPFS.
