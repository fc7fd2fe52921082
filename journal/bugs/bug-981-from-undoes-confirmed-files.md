# B981: Going back to a stall's older commit undoes confirmed files

**How it showed.** By reading the code.

**Cause.** While a wait might be a stall, the last commit before it is kept. That commit does not hold up `cutline confirm`,
since a model that waits for its script would otherwise wait for ever. Only `--from N` goes back to it.

**Fix.** Nothing is confirmed or settled past a commit that `--from` would accept. If only the stall's commit is in the way, the command asks the coordinator
to note in the ledger that it is given up, and answers once that is recorded. `--from` to it then stops with 65, before anything is touched. `--settled` asks only if that adds a file to its list.
A job that is not running grants nothing, so its list ends at the older commit.

A later allocation has only the archive's note, which lags behind the ledger. So unless that note offers no older commit, the command first puts an empty
`logs/JOB/.vouched-N` into the archive, which every `--from` reads.

**Options that lost.** Dropping the commit, as `prune` does: the archive lets go of it only with the next commit, which `--interval off` never makes. Refusing every such `--from`: the commit would be kept for nothing.

**Test.** `going_back_to_before_a_wait_never_undoes_what_was_vouched_for`, in `tests/tests/mpi/stalls.rs`.
