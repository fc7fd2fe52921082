# B1025: A dropped notice failed a call with `EINTR` (fixed)

**Found by** testing of the [work that did not land](../work-that-did-not-land.md), from which the fix is taken.

**How it showed.** A batch system's `SIGTERM` reached a program that has a handler for it. The handler never ran, but its `read` failed. The suspension saved that, and the resumed run ended with 0 and another result.

**Cause.** Our handler was installed with the program's flags. The kernel goes by those before any handler runs.

**Fix.** For `SIGTERM` and `SIGUSR1` the kernel always sees `SA_RESTART`, in ranks and in their children. If the signal turns out to be the program's, and its handler lacks that flag, the restart is turned back into `EINTR`.
The calls that no flag restarts, such as `poll` and `nanosleep`, were made again only in a rank. Now they are in a child too.

**Not chosen.** Repeating the call in our own wrappers, since `sem_wait` and other calls go straight to the kernel.

**Cost.** None that shows.

**Tests.** `a_notice_interrupts_no_call_though_the_ranks_own_sigterm_does`, `a_notice_does_not_cut_a_childs_sleep_short` and `a_childs_own_sigterm_interrupts_its_call_too`.
