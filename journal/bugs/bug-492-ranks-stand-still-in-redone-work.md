# B492: All ranks stood still for seconds at each snapshot of redone work

**How it showed.** Once, in the extended promise check, seed 43012: after a power cut, with a full archive, each snapshot took 2 to 7 s, and the ranks stood still for 3 to 5 s of it.
`pause_ms_max` said 55 to 160. It ended when the archive had room and the watch on remade files was over. The result was right.

**Cause.** A power cut takes the notes that show the job's reads of its own restart files to be harmless, so all of them stay due. At each snapshot the rank read all ranks' notes once for each such read,
under the lock that the program's `open` needs. The first reproducer missed it, since its model read no file back.

**Fix.** The notes are read once, and without that lock. With 600 reads due on each of four ranks, the longest step went from 6,425 ms to 93 ms, each measured once on a busy machine. The test, in `redone_uses`, counts the opens of the notes.

**Found by** the check of the promises.
