# B648: A machine's notice outlived the suspension that it had asked for

**How it showed.** The promise check, seed 50010. All machines got SIGTERM, and one froze at once. The others suspended the job, and were started again. The
frozen one thawed, joined them and got ranks. Then it acted on its old SIGTERM: it left with 69 in place of 75, which cost a rollback. In the simulator an old
SIGUSR1 or `cutline suspend` did worse, and suspended the resumed job.

**Cause.** A node keeps a wish to stop until it hears of the end. Nothing in the resumed run's record said that there had been one.

**Fix.** The record says after which of its writes the job was last resumed. A node that has such a wish, and knows of nothing later, is not taken into the roster. It leaves
with 75 at the first bulletin, as the others did.

**Test.** `a_machine_that_has_slept_through_the_suspension_it_asked_for_leaves_the_resumed_job_alone`, in `tools/sim/tests/promises/ending.rs`. The seed depends on timing.

**Cost.** One more number in the record. If the others stopped without a coordinator, no suspension is recorded, and the machine is taken for one that is shut down alone.

**Found by** the check of the promises.
