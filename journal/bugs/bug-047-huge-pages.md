# B47: Memory on explicit huge pages came back as zeros

**How it showed.** With `glibc.malloc.hugetlb=2` and a pool too small for a second copy, a snapshot committed and the
restored field was mostly zeros.

**Cause.** When the program writes to such a page and the pool is empty, the kernel takes the page from the clone. The
failed read was then taken for the end of a file, as in [B46](bug-046-unreadable-pages.md).

**Fix.** A snapshot that meets such memory ends the job with 2, and names it. The pause looks in `smaps` only if the
process has such pages or a mapping is named so. The clone always looks, and has the next snapshot refuse.

**Test.** `explicit_huge_pages_are_refused_by_name` in `mapped_memory.rs`. It maps pages without reserving them, and so
needs no pool.

**Cost.** Such a job is refused even if its pool is large enough, since nothing keeps others from using the pool up. The
pause reads one more small file.

**Found by** the review of the ranks, at 493d1ef.
