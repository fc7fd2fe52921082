# B977: A rank that keeps signalling its own threads hung once after four restores (open)

**How it showed.** `remembered_ids_names_and_limits_stay_good` ran out of time once, in a run of the whole suite. One rank had printed its last line, the other never did, and snapshots went on committing.
The test then passed 104 times running, eight at a time.

**Cause.** Not known. The program waits for each signal that it sends to itself by id, so one that is lost at a cut or a restore would do it.

**Left open.** It was seen once, at the very end, and has no case.

**Found by** the test suite.
