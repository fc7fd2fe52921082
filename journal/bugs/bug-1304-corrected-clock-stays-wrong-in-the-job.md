# B1304: A clock that was wrong when an agent started stays wrong in the job: no stale-commit alert, and `--settle-after` settles at once (fixed)

**Found by** independent testing of the core.

- **Promise.** Q4, Q54; with `settle` Q79 and Q76. protocol.md: "The time of day does not matter".
- **How it shows.** The machines start the job with clocks two hours off, and all are corrected seconds later, as NTP does after a boot.
  1. They were ahead: 30 s after the last commit, with every clock right, `status` says "a failure now would lose 0 ms" and "goodput 0.0% of 0 ms", and `cutline_unsaved_seconds` is 0.
     So `CutlineCommitIsStale` is late by the whole error, for as long as that coordinator lives. By reading, a clock that was behind keeps it firing.
  2. `settle`: they were behind. A coordinator without ranks is switched off, and its successor has started since the correction. Its first commit counts two hours of work.
     One minute into a job with `--settle-after 1h`, the settled files go from 3 to 14, and the archive drops snapshots 1 and 2, which the control keeps. `--from` can no longer reach them.
- **How often.** 2 of 2 each. **Controls** (right clocks): HELD, 1 of 1 each. The wrong clock is a preloaded `clock_gettime` for cutline's programs; the binaries are unchanged.
- **Trigger.** 1: one machine's clock is off when its agent starts, or stays off. 2: that, and a change of coordinator with no restore.
- **Cause.** `crates/node/agent/src/driver.rs:155` reads `unix_origin` once, so `Settings::unix_ms` never follows a correction. `crates/cli/cli/src/view/status.rs:214` subtracts that from the asking machine's
  time of day, saturating at 0. `crates/core/protocol/src/coordinator/keeping.rs:14` (`work_ms_at`) subtracts the last coordinator's `unsaved_since_unix_ms` from this one's time.

**Fix.** The job has one clock. A run's first coordinator sets it, every heartbeat carries it, and a successor goes on with it. Commands take the present time from the node that answers them.
A coordinator that has heard no heartbeat, as after a quick reboot, has only its own time of day. So a commit also counts no more work than its coordinator has itself seen passing.

**Cost.** Six bytes in a heartbeat. A change of coordinator leaves up to one interval of work uncounted, so output is settled that much later.

**Left.** Dates in the history keep the first coordinator's error until the run ends. A time between two runs, or across a coordinator that had heard no heartbeat, is still the difference of two clocks. Nothing is settled by those.

**Tests.** `clocks.rs` in the simulator. The reproducer held in both forms.
