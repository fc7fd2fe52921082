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

**Left open.** The link `/proc/self` gives the kernel's id. That is on purpose: a program that tells an outside watcher
which process it is has no other way, and a path that is built on it works. The ids of groups and sessions, the `NS` lines of
`status`, and a file that is read a few bytes at a time are not translated either. The case is
`limits/b060_proc_self_names_the_kernels_id.py`.
