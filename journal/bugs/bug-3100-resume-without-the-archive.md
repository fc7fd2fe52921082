# B3100: One resume without `--archive` strands the run (fixed)

**Found by** independent testing of the record of requests.

**How it showed.** A cluster job of `--store archive` was resumed once without its archive options. That stopped with 65, and no command resumed the job afterwards, though its pieces were intact.

**Cause.** The first coordinator of a command set the record's archive from its own options, and so struck it from the ledger.

**Fix.** No command removes an archive from the record. A machine that has run the job with one is refused without it, before anything is written. One that knows nothing exits
instead of standing for coordinator. It may still join a running job, and resigns if it comes to lead that.

**Cost.** A cluster's job can no longer drop its archive. It can be given another.

**Test.** `a_command_without_the_archive_is_refused_and_leaves_the_ledger_alone`, in the simulator.
