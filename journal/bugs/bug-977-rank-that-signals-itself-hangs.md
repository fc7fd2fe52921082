# B977: A rank that keeps signalling its own threads hung once after four restores (open)

**How it showed.** `remembered_ids_names_and_limits_stay_good` ran out of time once, in a run of the whole suite. One rank had printed its last line, the other never did, and snapshots went on committing.
The test then passed 104 times running, eight at a time.

**Cause.** Not known. The program waits for each signal that it sends to itself by id, so one that is lost at a cut or a restore would do it.

**Left open.** It was seen once, at the very end, and has no case.

**Found by** the test suite.

**The cause, found later.** A pending SIGUSR1 or SIGTERM whose sender had been reaped had no process group, so it passed for a batch system's notice and was left out of the image. A trial fix kept it unless the agent had had
the notice too. That would still drop it at a suspension, and could save a true notice. Instead a process now notes its id in the rank's page before it sends either signal. The test is `nor_is_one_lost_whose_sender_has_been_reaped`.
