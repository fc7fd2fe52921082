# B1782: After a handover, cutline ran another user's code from `/tmp/lib/cutline` (fixed)

**Found by** independent testing of upgrades.

**How it showed.** Beside a job of another build, `doctor` preloaded libraries from there, and a resume from the archive ran a program. 882756b8 has it too.

**Cause.** Every build looks in `../lib/cutline`, and a job's runtime was run from a directory straight below `/tmp`.

**Fix.** The copy lies one level deeper, in `bin`, which protects the jobs of 882756b8 too. A stored runtime looks for no other version beside itself, and the doctor's trial is told of the install.

**Cost.** None.

**Test.** `a_runtime_on_a_noexec_mount_is_run_from_a_copy`.
