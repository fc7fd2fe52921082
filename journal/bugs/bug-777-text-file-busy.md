# B777: A test could not start a program that it had just copied

**How it showed.** It was found by reading, and then forced. Eight threads each copied a program into a sandbox and ran it, twenty times over. One run in six failed with "Text file busy".

**Cause.** The test rig was wrong. Where no hard link can be made, a sandbox gets copies of cutline and of the programs. A child that another thread had forked during the copy kept
the file open for writing until its `exec`. Some tests start jobs from several threads, and under plain `cargo test` all do.

**Fix.** `cp` makes the copy.

**Test.** `sandbox::tests::a_program_from_another_file_system_can_be_run_while_other_threads_start_processes`, which meets the race only by chance.

**Cost.** None to cutline.

**Found by** reading; who read it is not recorded.
