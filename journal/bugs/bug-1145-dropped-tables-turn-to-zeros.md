# B1145: After a restore, dropped pages of the program's own tables came back as zeros (fixed)

**Found by** independent testing of the ranks.

**How it showed.** After one restore, `madvise(MADV_DONTNEED)` on a constant table of 64 KiB changed its sum from 16384 to 0. The job returned 0.

**Cause.** A restored program is a copy. Its small parts are anonymous memory, and the shared copy behind the large ones lacks what a written page first held.

**Fix.** A restored process remembers which addresses were those of programs and libraries, until something else is mapped there. The advice is ignored for the read-only ones.
Writable ones are read from the file again, if its first page is the same and has the hash of the build. Otherwise the run stops.

**Not chosen.** Asking the loader at each call, since `malloc` gives this advice while it holds locks that the loader may want.

**Cost.** A list of those regions is made in each pause, and after a restore each `mmap` searches it. Neither was timed. Such pages are not freed.
A program that drops its initialised variables after a restore now stops if its file has been replaced, or was linked without `--build-id`.

**Left.** A page keeps its bytes if the program has written to it, and it was read-only at the first cut that was restored.

**Test.** `dropped_pages_of_the_programs_own_tables_come_back_from_its_file_and_from_no_other`.
