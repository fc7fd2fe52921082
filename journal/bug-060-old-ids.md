# B60: A restored rank was not in `/proc`, and its children saw another `$PPID`

**How it showed.** `psutil` raised `NoSuchProcess` after every restore. A script's `mv tmp.$PPID result` failed, and the
job ended with 0 and no result.

**Cause.** Only some paths below `/proc/PID` were translated, and no thread ids. The translation was inherited by `fork`
but not across `exec`.

**Fix.** The process's and the thread's part of a path are translated for every call that opens or looks at it. A
restored rank passes its two ids to the programs that it starts, in `CUTLINE_RANK_IDS`.

For those programs, the listing of `/proc` and the rank's `stat` and `status` give the old id too, which is what `ps -p`
needs.

**Test.** `a_restored_rank_and_its_scripts_find_it_under_its_old_ids` in `process_habits.rs`.

**Cost.** One more variable in those programs' environment.

**Left open.** To the rank itself, the contents and the listings of `/proc` still show the kernel's ids.
