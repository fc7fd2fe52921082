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

**Left open.** Before the first commit there is no inventory on another machine. A file that is missing from a directory which was never
listed is not noticed. [own-disks.md](../docs/own-disks.md#limits) has both.

**A later mend.** `on_machines_own_disks` in `files_at_random` stopped once in some twenty runs with "had not been hashed yet on that machine". The
likely cause is that the job changed an input just after its first cut, before the hash was ready. A block now waits up to 5 s for the hashes of its own
directories before its ranks start. No test forces that race.
