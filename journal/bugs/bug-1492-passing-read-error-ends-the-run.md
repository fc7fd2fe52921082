# B1492: Read errors of a few seconds in a restore end the run with 65 (partly fixed)

**Found by** independent testing of the fixes. The release has it too.

**How it showed.** A rank was killed, and reads of the packs gave `EIO` for 4 s. The run stopped with "no intact copy", and advised `--fresh` for an intact commit.

**Cause.** A store gives up a piece that it cannot read, until the scrub has read it again. The coordinator did not know why, and gave up at once.

**Fix.** A node reports that it has had such an error. The coordinator then waits 50 s for the piece.

**Cost.** After a read error, real loss is final 50 s later. Wrong checksums alone stop the run as soon as before.

**Left.** The refusal that is announced meanwhile has the same words. `--from` and `verify` still take a failed listing for a missing piece.

**Test.** `a_restore_outwaits_read_errors_on_every_disk_but_not_for_ever`.
