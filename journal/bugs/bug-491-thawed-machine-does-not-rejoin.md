# B491: A machine that is frozen across a suspension does not rejoin the resumed job

**How it showed.** The extended promise check, seed 43023. The machine thawed after the others had resumed from their archive, and left with 65, saying that another `cutline run` had taken over.
The job ended right, but without that spare.

**Cause.** Its command belongs to the run before the suspension, and the resumed run holds a newer claim on the archive. It is what was left of [B122](bug-122-frozen-during-a-suspension.md).

**Fix.** A node that has been ousted reads the archive's note. If that is its own job, running in a later allocation under a machine of its last roster, it gives up its ledger and starts its
command anew, which joins. A takeover by other machines still gives 65, and so does one under Slurm or ssh, where each run has a key of its own.

**Test.** `a_machine_that_thaws_after_the_others_have_resumed_from_the_archive_joins_them`, in `absence.rs`.

**Found by** the check of the promises.
