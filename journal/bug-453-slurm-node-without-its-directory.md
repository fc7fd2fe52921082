# B453: A Slurm node that has lost its directory does not join the resumed step (open)

**How it showed.** A step on three nodes, with a spare and no archive, was killed, and one node's directory was removed. In the next step the other two finished the job
correctly, and the third returned 69 after `--wait`, which `srun` would pass on. Without a spare all return 69.

**The cause.** Each node finds the old step's name, and so its key and port, in its own old directory ([B44](bug-044-promises-that-cannot-be-kept.md)). One that has none uses the new step's.

**Left open.** No fix has been tried. The name would have to be kept where every node can read it, such as the job's shared journal. With `--archive` no
directory is taken over. The case is `b453_slurm_node_without_its_directory_is_left_out.py`.
