# B2012: After an upgrade, a machine that has missed the last job's end stays with the old build (open)

**Found by** independent testing of the operator's tools.

**How it shows.** A `--join` cluster has no archive, and a machine is down when a job ends. All are upgraded. If that machine comes late to the next job, it never joins, so a spare is missing. If it starts with the others, they all take the old build.

**Cause.** Its record says that the old job is unfinished, so its command hands over to that job's build. `standing` in `handover/peers.rs` then tells the others to follow it, and keeps it from following them.

**Options.** The installed command would have to ask the other machines about the job before it hands over, and their frozen answer names no job. No fix has been built. Give that machine `--fresh`, or the cluster an `--archive`.

**Test.** `tests/known-issues/open/b2012_machine_with_an_old_job_never_joins.py` is expected to fail.
