# B3139, B3471: The program's `ulimit -f` ended it for cutline's own writes (B3139 is fixed, and B3471 is refused)

**Found by** independent testing of the inside of a rank. The generator of random programs found B3471.

**How it showed.** Under a wrapper's `ulimit -f 8000` every program died of `SIGXFSZ` at its start, so `$(grep ...)` was silently empty (B3139). A process whose undo
journal grew beyond its limit died likewise, or cost one restore after another (B3471).

**Cause.** The limit applies to every file, also to the memory that a rank shares with its agent, where we write at offsets of 8 MiB and more.

**Fix.** Beyond the limit, that memory is written through a mapping. The journal looks at the limit before it writes, and the job stops with 2 and the limit's name.

**Left.** A job with such a journal does not go on. That would take either a hard limit that is only shown to the program, or journals in several files.

**Test.** `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`, and `a_journal_beyond_the_programs_limit_stops_the_job_and_kills_nothing`.
