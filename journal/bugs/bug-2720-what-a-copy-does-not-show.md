# B2720: What the check of a copied run does not show (open)

Known from the [design](../moved-runs.md), and not seen in a run.

- A suspension hashes at most 256 MiB of output, for at most two seconds. Other output is known by its size and time, so a copy that has spoilt the bytes and kept both passes.
- An input that the job has not read only has to be there and no shorter, since the members of an ensemble may differ in it.
- A program that has remembered the inode number of a closed file finds another in a copy.

`rsync -c` or `diff -r` after the copying covers the first two.
