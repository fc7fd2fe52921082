# B1025. A dropped notice fails a call with `EINTR` (fixed)

**How it showed.** A batch system's `SIGTERM` reached `sort` in a wrapper's pipeline. Its handler never ran, but its `read` failed, the suspension saved that, and the resumed run ended with 0 and no lines.

**Cause.** Our handler was installed with the program's flags. The kernel goes by those before any handler runs.

**Fix.** For `SIGTERM` and `SIGUSR1` the kernel always sees `SA_RESTART`. If the signal turns out to be the program's, and its handler lacks that flag, the restart is turned back into `EINTR`.
Repeating the call in our own wrappers was rejected, since `sem_wait` and other calls go straight to the kernel.

**Test.** `a_notice_interrupts_no_call_though_the_ranks_own_sigterm_does` in `tests/tests/notice.rs`.
