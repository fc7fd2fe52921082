# B35: job.sbatch marked unsynced work as done

**How it showed.** `AFTER` copied a result, the power failed in the next segment, and the chain ended with 0 and an empty copy.

**Cause.** The script synced only its own note.

**Fix.** After a hook it runs `sync`, which covers every file system, and `sync -f .`, which reports errors. Then it writes the note.

**Test.** `what_a_hook_has_written_outlives_a_power_cut_once_it_counts_as_done`, in `slurm.rs`. Its hook writes to another disk than the working directory's.

**Cost.** The sync, which also waits for any other file system of that node.

**Found by** the review of Slurm, ssh and other set-ups, at 493d1ef.
