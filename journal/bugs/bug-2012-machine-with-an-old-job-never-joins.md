# B2012: After an upgrade, a machine that has missed the last job's end stays with the old build (fixed where the home folder is shared)

**Found by** independent testing of the operator's tools.

**How it shows.** A `--join` cluster has no archive, and a machine is down when a job ends. All are upgraded. If that machine comes late to the next job, it never joins, so a spare is missing. If it starts with the others, they all take the old build.

**Cause.** Its record says that the old job is unfinished, so its command hands over to that job's build. `standing` in `handover/peers.rs` then tells the others to follow it, and keeps it from following them.

**Fix.** The machines that see a job end leave a note in the home folder. The installed command now reads that before it hands over, as it reads the archive's label. The next run
sets the note aside instead of removing it, so that a machine that comes late finds it too. The machine then rewrites its record as finished, and joins the new job.

**Not taken.** Following an old build only if most machines name it would keep the others on the new build, but would leave the one machine waiting with the old build for ever.

**What is left.** Machines with separate home folders, a site's etcd, a job that failed before any commit, and a note in another format. The installed command would have to ask the other machines about
the job before it hands over, and their frozen answer names no job. Give that machine `--fresh`, or the cluster an `--archive`.

**Test.** `tests/known-issues/fixed/b2012_machine_with_an_old_job_never_joins.py`.
