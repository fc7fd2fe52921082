# B41: The batch system's SIGTERM got through, and work was missing

**How it showed.** A child that was still loading its libraries died of the signal, the snapshot held that, and the resumed job ended with 0 and without the
child's file. A program that used `sigwait` wound up after 1 step of 100, with 0.

**Cause.** Only handlers and the default action were guarded, and a new program has neither until our constructor has run.

**Fix.** The two signals are blocked across `exec`, if the new program is sure to get our library, and unblocked after its constructor. Whether we or the program
had blocked each is told by two more bits of the mask, those of the C library's own signals. `sigtimedwait` drops a notice and waits again. So does `read`
from a `signalfd`, unless that would block: after a `poll` the program counts on it to return, so the job is restored from its last commit instead.

**Tests.** `a_child_that_is_still_loading_its_libraries_outlives_a_notice` and `a_program_that_asks_for_its_signals_does_not_hear_of_a_notice`, in `notice.rs`.

**Cost.** See [changes.md](../changes-before-the-first-release.md).

**Two ways were still open.** A `signalfd` that is read with `readv` or `preadv2` is now treated as with `read`.

A child that runs without our library, such as a static one under `--exclude`, cannot be kept from the signal: blocking it
would keep the job's own signals out too, for good. So such children are noted as they start. If one was there at the
notice, or ended in the second before it, no last snapshot is taken, and the job suspends on its last commit. Whoever
waits for one that has died of such a signal first gives the agent a second to have it too. The tests are
`a_signalfd_that_is_read_in_pieces_gives_the_ranks_own_signal_and_no_notice` and
`the_work_of_a_static_child_that_a_notice_has_ended_is_done_again`.

**Limits.** A signal that reaches only such a child, with no notice following, is the child's own, as in a plain run. If a
`read` of a `signalfd` has lasted through a restore, the first of these signals from outside is dropped even if it was meant for that rank.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them reproduced it.
