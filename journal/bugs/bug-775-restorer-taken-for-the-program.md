# B775: A restored rank could take the restorer for its own program

**How it showed.** Once, under load, a rank of `descriptors_keep_their_numbers_flags_offsets_and_contents` exited with 1 as soon as it ran again after its first
restore. Its message was not kept. At each step that program checks what `/proc/self/exe` names.

**Cause.** To the kernel a restored process is the restorer, so cutline answers for that link, but only in a process that has been restored. A cut could fall between
that decision and the call. After the first restore `readlink` then named the restorer, and `open` opened it, without any error.

**Fix.** For `readlink` the decision and the call lie behind one shield. An `open` in the rank's part of `/proc` is closed and made again if a restore has changed what its path
means, as a failed one was already, unless it creates or empties a file.

**Test.** `process_habits::a_cut_within_a_question_about_the_programs_own_file_does_not_change_the_answer`. Without the fix it failed 12 times of 12, for both calls.

**Cost.** None.

**Found by** the test suite under load.
