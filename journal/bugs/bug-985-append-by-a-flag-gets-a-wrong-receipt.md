# B985: An append by `RWF_APPEND` gets a wrong receipt (fixed)

**Found by** independent testing of the known bugs, from an aside on the page of B982.

**How it showed.** A model appends to its log with `pwritev2(..., RWF_APPEND)`, and nobody else touches that log. After one loss the log passed for edited, sixteen restores failed, and so did every resume.

**Cause.** `Write::attempt` asked only the descriptor whether a call appends. So this one counted as an overwrite at the offset that it names, which the kernel ignores, and its receipt said that its bytes were there.
If that offset lay beyond the file's end, the rollback found the file shorter than the job had made it, and blamed another program.

**Fix.** A call that appends for either reason goes to `Write::attempt_append`. The file counts as a log, which others may append to, only if the descriptor has `O_APPEND`.
`RWF_NOAPPEND` is the same mistake the other way round, and was refused already.

**Cost.** Such appends take turns among the job's processes, as other appends do.

**Not shown.** That this was also the cause of [the machine that was left out](bug-985-returning-machine-is-left-out.md). Its program makes such calls, but it was seen only once.

**Test.** `an_append_by_a_flag_is_the_jobs_own_wherever_its_offset_points`.
