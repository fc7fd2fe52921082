# B1349: `doctor` passes a `--dir` that `run` refuses (fixed)

**Found by** independent testing of the operator's tools.

- **Promise.** Q95: broken if a real run disagrees.
- **How it shows.** `doctor --dir D` gives 0 and "ok disk", and `run --dir D` gives 2. D has mode 1777, as a node's /scratch has, or belongs to another user (`foreign`).
  Also, once, if it has a `logs/` of the user's. In its defence, the option is described as "a folder on the disk that would hold the snapshots".
- **Runs.** 2 of 2 each.
- **Control.** With the user's own directory both give 0 (2 of 2).
- **Cause.** `disk` looks only at room and memory (`crates/cli/cli/src/doctor/machine.rs`), and the trial runs in a private folder of its own (`trial.rs`, `private_folder_in`).

**Fix.** `doctor` makes the checks that `run` makes of a directory that exists, without changing it.

**Cost.** `doctor --dir /scratch` now returns 1. Name the directory that `run` will be given, which need not exist.

**The test** is `tests/known-issues/fixed/b1349_doctor_passes_a_dir_that_run_refuses.py`.
