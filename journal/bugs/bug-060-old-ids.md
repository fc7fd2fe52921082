# B60: A restored rank was not in `/proc`, and its children saw another `$PPID`

**How it showed.** `psutil` raised `NoSuchProcess` after every restore. A script's `mv tmp.$PPID result` failed, and the
job ended with 0 and no result.

**Cause.** Only some paths below `/proc/PID` were translated, and no thread ids. The translation was inherited by `fork`
but not across `exec`.

**Fix.** The process's and the thread's part of a path are translated for every call that opens or looks at it. A
restored rank passes its two ids to the programs that it starts, in `CUTLINE_RANK_IDS`.

For those programs and for the rank itself, the listings of `/proc` and of `task` give the old ids, and so do `stat` and
`status`, for the process, the thread and the parent. That is what `ps -p`, `pgrep -P` and `psutil`'s `children()` need. The
text is changed as it is read, so a file that is kept open stays alive.

**Test.** `a_restored_rank_and_its_scripts_find_it_under_its_old_ids` and `a_restored_rank_reads_its_old_ids_in_proc`, in
`process_habits.rs`.

**Cost.** One more variable in those programs' environment. After a restore, the first bytes of each `read` are looked at.

**Left open.** The link `/proc/self` gives the kernel's id (`limits/b060_proc_self_names_the_kernels_id.py`), and a path that is built on it works. Translating it takes one line,
but no fix keeps both of its uses. A program that tells an outside watcher which process it is has no other way, and the independent check of the promises does just that: its
witness calls `readlink("/proc/self")`, and the result has to differ in each life and to equal the `pid` of `rank_started`. A program that compares the link with `getpid` makes the same call
with the same arguments, and needs a result that never changes. Giving the restored process its old id in the kernel, in a namespace of its own, would only move the conflict: the link would again
be the same in each life. The ids of groups and sessions, the `NS` lines of `status`, and a file that is read a few bytes at a time are not translated either.

**Found by** the trial of real applications and tools and the review of the known limits, at 493d1ef.
