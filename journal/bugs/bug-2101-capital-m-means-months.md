# B2101: `--interval 10M` means ten months (fixed)

**How it showed.** A user who meant minutes got no snapshot and no warning. `--interval 500000000000y` made coordinators panic.

**Cause.** Every duration took all the units of the humantime crate, with no upper bound.

**Fix.** The one parser of durations refuses the unit `M`, and says to write `m`. It refuses any time over ten years. `1y` and `2months` are still
accepted, since they can mean nothing else.

**Test.** `a_duration_that_is_ambiguous_or_absurd_is_refused`, in `crates/cli/cli/src/arguments.rs`.
