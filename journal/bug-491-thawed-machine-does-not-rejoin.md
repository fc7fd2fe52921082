# B491: A machine that is frozen across a suspension does not rejoin the resumed job (open)

**How it showed.** The extended promise check, seed 43023. The machine thawed after the others had resumed from their archive, and left with 65, saying that another `cutline run` had taken over.
The job ended right, but without that spare.

**Cause.** Not traced. Its command belongs to the run before the suspension, and the resumed run holds a newer claim on the archive. It is what is left of [B122](bug-122-frozen-during-a-suspension.md).

**Left open.** No fix has been tried. Run the command on that machine again.

`tests/known-issues/limits/b491_machine_thaws_after_a_resume.py` shows it, and is expected to fail.
