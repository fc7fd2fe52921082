# B41: The batch system's SIGTERM got through, and work was missing

**How it showed.** A child that was still loading its libraries died of the signal, the snapshot held that, and the resumed job ended with 0 and without the
child's file. A program that used `sigwait` wound up after 1 step of 100, with 0.

**Cause.** Only handlers and the default action were guarded, and a new program has neither until our constructor has run.

**Fix.** The two signals are blocked across `exec`, if the new program is sure to get our library, and unblocked after its constructor. Whether we or the program
had blocked each is told by two more bits of the mask, those of the C library's own signals. `sigtimedwait` drops a notice and waits again. So does `read`
from a `signalfd`, unless that would block: after a `poll` the program counts on it to return, so the job is restored from its last commit instead.

**Tests.** `a_child_that_is_still_loading_its_libraries_outlives_a_notice` and `a_program_that_asks_for_its_signals_does_not_hear_of_a_notice`, in `notice.rs`.

**Cost.** See [changes.md](../docs/changes.md).

**Left open.** A statically linked child that `--exclude` allows still dies of the notice. A `signalfd` that is read with `readv` is not looked at. If a `read` of one has
lasted through a restore, the first of these signals from outside is dropped even if it was meant for that rank.
