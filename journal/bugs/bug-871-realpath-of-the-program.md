# B871: `realpath("/proc/self/exe")` could fail after a restore

**How it showed.** In a rank that was restored for the second time, from a cut inside that call, it failed with `ENOENT`.

**Cause.** It reads the link `/proc/self`, which gives the kernel's id ([B60](bug-060-old-ids.md)), and asks for that next. cutline knew the rank's first id and its present one, but none in between.

**Fix.** In a path below `/proc`, the rank's last four ids before the present one mean the rank too, unless a child has one of them now.

**Test.** `a_cut_within_realpath_of_the_programs_own_file_does_not_change_the_answer` in `process_habits.rs`.

**Cost.** A stranger that has been given one of those ids is hidden from the rank in `/proc`, as one with its first id is.

**Found by** an independent tester.
