# B673: A pipeline within a Slurm task lost its lines when `srun` had gone

**How it showed.** A task ran `cutline run ... | cat`. Its `srun` had gone, and a machine was lost. From then on the pipeline got nothing, and the job ended with 65. Where Slurm
names the job's own file the lines would have gone there, and the pipeline's would have been short with exit code 0.

**The cause.** The fix of [B34](bug-034-first-slurm-node.md) took any pipe for Slurm's.

**The fix.** A pipe is left alone if any process of this user but `slurmstepd` has it open for reading.

**The test** is `a_pipeline_within_a_task_gets_every_line_although_its_srun_has_gone`, in `redone_output`.

**Cost.** Under Slurm, the printer goes through the descriptors of the user's processes in `/proc` after each loss.

**Found by:** not recorded.
