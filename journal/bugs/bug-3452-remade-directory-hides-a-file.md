# B3452: After a loss, a rank does not see a file that it has just moved into place (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** The lost work ran `rm -r trial; mkdir trial`. The redone work chose `mv trial best`, was told that `best/state` did not exist, and ended with 0 and a cold start.

**Cause.** The rollback keeps the lost work's new directory in the place of the old one, and puts the old files in it. That directory still counted as made by the lost work, so its files passed for an outsider's deliveries.

**Fix.** A directory that a rollback has adopted counts as the older one (`Owners::is_delivery`), as it already did for awaited files.

**Cost.** None.

**Test.** `fixed/b3452_remade_directory_hides_the_jobs_own_file.py`.
