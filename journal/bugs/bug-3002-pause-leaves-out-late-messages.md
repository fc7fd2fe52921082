# B3002: `pause_ms_max` left out the time for which messages were late (fixed)

**Found by** independent timing of snapshots on a model of a network.

**How it showed.** It said 13 ms for a pause of 1,448 ms by the program's own meter, and 824 for one of 4,762.

**Cause.** There were three. A wait of over 250 ms was taken for the program's own. No wait counted if the program had had one of over 50 ms since the last snapshot, as most have at
their start. And each message that trickled into an `MPI_Waitall` ended the gap, so that a long call became many waits of under 10 ms.

**Fix.** All waits in one blocking call are one gap, and each of the program's own waits excuses [just one like it](../honest-meters.md).

**Test.** `late_messages_count_to_within_a_fifth_however_long_they_are` and `messages_that_trickle_into_one_call_are_one_gap`.
