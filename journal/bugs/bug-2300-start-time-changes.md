# B2300: A restore changed a process's start time (fixed)

**How it showed.** A model that kept a `psutil.Process()` died with `NoSuchProcess` after any restore, also under `--retry`. `psutil` knows a process by its id and by field 22 of its `stat`.

**Fix.** At each cut the leader notes the start times of the rank's processes and of its agent. After a restore it puts them on the page that the rank's processes share, so a program that is
started later sees them too (`files/src/start_times.rs`).

**The neighbour.** The times count from the machine's boot. On a machine that has been up for less time, a new child would be older than its restored parent, and `psutil` would leave it out of
`children()` without a word. So all other start times are shifted until the restore comes no earlier than the latest kept time. On the same machine the shift is zero.

The process group and the session in `stat` are now translated too.

**Left as it is.** The start times of threads other than the first are new. So are all of them for a program that reads `stat` in pieces of less than about 150 bytes.

**Tests.** `a_rank_finds_its_own_family_in_proc_and_no_other`, and `a_new_child_is_never_older_than_its_restored_parent` for the shift, which no test makes on a real second machine.
