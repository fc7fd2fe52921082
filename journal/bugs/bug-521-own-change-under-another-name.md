# B521: A resume was refused for an input that the job had changed under another name

**How it showed.** In `files_at_random`, with seeds 272386 and 983392 and faults at other times, a resume ended with "snapshot 3 was computed from other inputs". Nobody else had touched a file.

**The cause.** The input had two names. The job had read it by one, and changed it by the other without opening it for writing alone, as `truncate`, `touch` and a mapping do.
What the job has changed is no input, but that was looked up by path.

**The fix.** A changed input with several names is also dropped if it is the same file as one in the lists of outputs.

**The test.** `an_input_that_the_job_has_changed_under_another_of_its_names_does_not_stop_a_resume` in `tests/tests/files/redone_inputs.rs`.

**What it cost.** A `stat` of each output at a restore, if such an input has changed.

**Found by** `files_at_random`, run with other seeds or faults than the test suite's.
