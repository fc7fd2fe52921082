# B992: After a restore, a rank's own signal named another sender (fixed)

**Found by** a search for the bugs of the [work that did not land](../work-that-did-not-land.md), which had only the race below.

**How it showed.** A restored rank signalled itself, and `si_pid` was not what `getpid` gave. A program that heeds only its own signals would drop them.

**Cause.** The kernel fills in the new process's id, and nothing translated it.

**Fix.** The ids of the rank and its parent are translated for a handler, for `sigwaitinfo`, for a `signalfd`, and in the pending signals that are saved.
So are the rank's last four ids, since a cut may fall between the kernel's answer and the translation.

**Cost.** One more system call for such a signal.

**Test.** `a_restored_rank_is_the_sender_of_its_own_signals`.
