# B807: Nodes of one host, each in a directory of its own, read other inputs beside it (open)

**How it shows.** Several nodes run on one host, with different working directories on one mounted file system, and each has its own `../data`. After a commit the ranks move to one
whose copy is stale, read it, and end with 0. With a mount for each node, the same run stops with 65 and names the file, as it must on separate machines.

**Cause.** The check of [B39](bug-039-spare-with-other-inputs.md) takes any path on the same mount of the same boot for the same file (`Machine::shares`). But `..` leads elsewhere from each working directory.
Files that are missing, and runs without a commit, are held to that already.

**Left open.** It was found at the very end, and no fix has been built. Distrusting each path that goes up would also stop the runs whose copies are true. The file could instead be compared with the one
at the same way from the first working directory, which the snapshot would have to remember. Until then, name such a directory with `--local`. The case is `b807_nodes_of_one_host_read_beside_their_directories.py`.
