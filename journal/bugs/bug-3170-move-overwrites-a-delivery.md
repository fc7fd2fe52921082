# B3170: A move overwrites a script's deliveries (fixed)

**Found by** independent testing of moved runs. Ten inputs were skipped, with exit code 0.

**Cause.** The move took the files back without the rollback's checks, and without the replay of inputs.

**Fix.** The listing makes those checks, and a job that needs the replay is resumed only in place. A file that has come since the listing is never replaced.

**Test.** `a_run_that_was_given_a_delivery_while_it_stopped_goes_on_only_where_it_was` in `tests/tests/lifecycle/moving.rs`.
