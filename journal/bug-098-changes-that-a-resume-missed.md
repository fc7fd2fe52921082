# B98: A resume missed another PATH, a file that had appeared, and a large input with its old size and time

**How it showed.** It was found by reading, and each of the three was then reproduced: the new command ended with 0 on the old inputs.

**The cause.** `PATH` was ignored, since it differs between logins. Every file that was younger than the job was taken for output or
for steering. A file over 16 MiB was known by its size and time.

**The fix.** The programs that ranks have found along `PATH` are recorded, and a new `PATH` counts as a change if it leads to other bytes.
A file that appears during the run is an input until it proves to be the job's own, or changes again while the job runs. Large inputs are
hashed whole, and are read again whenever their time of change has moved.

**The tests,** in `changed_inputs`: `a_path_that_leads_to_another_program_is_named_and_one_that_is_only_longer_is_not`,
`a_file_that_appeared_during_the_run_is_named_unless_it_is_meant_to_change` and `a_large_input_that_has_kept_its_size_and_time_is_named`.

**The cost.** A block reads up to its share of 16 GiB of inputs once more, in the background.

**Left open.** A file beyond that allowance, or whose hash was not ready, passes if it is overwritten in place and given its old size and
time. Variables such as `SCRATCH` are still not compared, since batch systems change them.
