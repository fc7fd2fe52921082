# B807: Nodes of one host, each in a directory of its own, read other inputs beside it

**How it showed.** Several nodes ran on one host, with different working directories on one mounted file system, and each had its own `../data`. After a commit the ranks moved to one
whose copy was stale, read it, and ended with 0. With a mount for each node, the same run stopped with 65 and named the file, as it must on separate machines.

**Cause.** The check of [B39](bug-039-spare-with-other-inputs.md) took any path on the same mount of the same boot for the same file (`Machine::shares`). But `..` leads elsewhere from each working directory.

**Fix.** A snapshot remembers what the directories that travel were called on the block's first node. A file that the ranks open outside them is compared with the one at the same way from there, or, if that
has gone, with its hash in the snapshot's inventory. So true copies stop no run. A path without `..` may have been resolved by the program, or may name that very file, so it counts only if there is such an original.

**Tests.** `a_stale_copy_beside_the_working_directory_stops_the_run_on_one_host_too` and the four after it, in `spares_inputs`.

**Cost.** After such a move both files are hashed, once. A true copy stops the run if the original has gone and its directory was never listed, or if a script removes the copy before it has been compared, as on separate machines.
So does a file in the spare's tree that the job names by its whole path, if the first node has another at the same place in its own. `--exclude` lets the run go on.

**Found by:** not recorded.
