# B3257: cutline takes its own log for an outsider's delivery (fixed)

**Found by** independent testing of batch jobs.

**How it showed.** A script ran `ls -t` beside `slurm-N.out`. After a loss the job stopped with 65, and advised `--beside`, which was in use.

**Cause.** Each new size of the log counted as a delivery by another program.

**Fix.** A file that the command prints to is nobody's input (`domain_of_input`). That is safe only because of the fix of [B3258](bug-3258-script-runs-ahead-of-the-model.md), which this stop had often hidden.

**Cost.** None.

**Test.** `scripts_that_follow_the_log_meet_each_line_once_and_only_when_the_surviving_work_has_printed_it`, in `process/own_output.rs`.
