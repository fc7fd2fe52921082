# B962: A shared input behind two links stopped a job whose first tree had gone

**How it showed.** With `../data` leading to `current`, and that to a shared directory, a job that had moved stopped with 65. So did one with a link straight to a shared file.

**Cause.** Since the fix of [B950](bug-950-link-to-a-dead-mount.md) a link is only read, and one step was taken. That also added a slash to a file's name.

**Fix.** The steps are repeated.

**Test.** `a_shared_input_may_lie_behind_several_links_that_have_gone`, in `spares_inputs`.

**Cost.** None.

**Found by** an independent tester who attacked the fix of B950.
