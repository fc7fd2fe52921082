# B3302: A script waited for ever for a model that had ended (fixed)

Independent testing of the public interface, by a model, found this. A script of `--beside` looped while `pgrep` found the model, and the job waited for the script.

**Cause.** A rank's first process stays until the job ends, and did so under its own name.

**Fix.** It takes the heir's name, which hides it from the job's processes, and `kill` answers `ESRCH` for a process of that name. It does so only between cuts. Otherwise a script could be saved as having seen the end of a model that is saved as running.

**Test.** `a_script_may_kill_a_ranks_child_and_sees_the_rank_end` in `tests/tests/process/wrapper_habits.rs`.
