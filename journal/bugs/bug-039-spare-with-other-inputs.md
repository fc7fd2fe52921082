# B39: Ranks that moved to a spare read its different inputs

**How it showed.** On machines with their own disks, the spare had one uncorrected record in a 64 MiB file, lacked an optional file, or
had a stale copy in a hidden directory or beside the working directory. Each gave a wrong result with exit code 0.

**The cause.** Large files were compared by samples, and equal samples counted as equal. A missing file was only remembered. Hidden
directories, and those that do not travel, were not listed.

**The fix.** A file is the same only if it is untouched or its whole hash agrees, and a hash that is not ready means "different". Each
snapshot has an inventory of the block's directories, and of those that it has read from. Differences on a spare are remembered as doubts.
Ranks that have doubts about names list the paths that they look up. Before each commit, at the end, and before a failure of the program is
believed, the doubts are held against what the ranks have used. A local file that is in no inventory stops the run too.

**The tests,** in `replaced_inputs`: `one_changed_byte_in_a_spares_large_copy_in_a_hidden_directory_among_thousands_of_files_stops_the_run`
and the four that use `move_to_a_spare` after it.

**The cost.** Every machine hashes its own directories once, and a snapshot waits up to 5 s for that. A machine that is lost before a very
large input has been hashed stops the run, until that file is named with `--exclude`.

**Before the first commit** no other machine has an inventory. So the ledger keeps a checksum for each path in the block's directories, written before any rank
runs and dropped at the first commit. It has room for 8,192 in all, and beyond that paths share them. One checksum for a whole directory would have been simpler, but
each machine has its own logs and old results. The tests are in `spares_inputs`.

**A file that is missing from a directory which was never listed** now stops the run too, unless the ranks had missed it on their first machine as well, or the look is
a search for software or its settings.

**Outside the directories that travel.** Which directories there hold inputs shows only when the ranks read. So until the first commit, a block's first machine hashes each
directory as it is read from, and the ledger gets the checksums while the ranks run. On another machine a file from there must have the same checksum. One of which the ledger
knows nothing stops the run, as it does after a commit, unless it is software or the very same disk. The tests are
`a_stale_copy_outside_the_directories_that_travel_stops_a_run_that_has_no_commit` and the three after it.

**A limit.** Before the first commit, a file that the spare lacks goes unnoticed if nothing had been read from its directory: the case is `b039_optional_file_is_missing_on_the_spare.py`.
Stopping there would take every look in vain into the ledger, or stop each program that looks for an optional file.
The exemptions for searches and for a full ledger were deleted; see [what-a-moved-rank-may-use.md](../what-a-moved-rank-may-use.md).

**A later mend.** `on_machines_own_disks` in `files_at_random` stopped once in some twenty runs with "had not been hashed yet on that machine". The
likely cause is that the job changed an input just after its first cut, before the hash was ready. A block now waits up to 5 s for the hashes of its own
directories before its ranks start. No test forces that race.

**Found by** the review of the rollback beside other programs, at 493d1ef.

**Tried and undone.** Hashing the small directories beside the job's in advance made the case hold, and gave wrong results: see [B1913](bug-1913-advance-survey-grows-stale.md).
