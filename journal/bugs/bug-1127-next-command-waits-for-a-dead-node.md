# B1127: After a survived loss, a script's next command waits for the dead node (fixed)

Independent testing of launching found it, against a real Slurm 22.05.

**How it showed.** A loop ran two years on four nodes, and one died in the first. The second command printed nothing, and started nothing.

**Cause.** `SLURM_JOB_NUM_NODES` stays as it was, so `srun` waited for four nodes in a job of three.

**Fix.** `run/step_nodes.rs` asks Slurm for the present nodes. That is not enough for the five minutes that Slurm takes to give a node up: it still lists the node, and the last step, which cannot end without it, holds all the others.
So a short step calls the roll, silent nodes are left out, and the job's step may overlap steps whose `srun` is dead. Spares make up for the first losses, and then the ranks share fewer nodes if the job packs. Otherwise the command returns 69.
`srun` waits for ten seconds at a time, and between its tries the command looks again, says what it waits for, and heeds `--wait`.

**Options.** Always overlapping would start all the commands of a script that sends many to the background at once, where `srun` queues them. A fixed bound on the wait would fail those.

**Cost.** Each command starts one more step, and makes two more calls to the controller. Beside a node that hangs, the roll call takes `--rank-timeout`, or 30 s if that is more.

**Left as it is.** A node that dies between the roll call and the step's start ends the command with 69. A dead step beside a live one is waited for until Slurm gives its node up.

**Test.** `a_command_starts_on_the_nodes_that_are_left_and_waits_for_no_dead_step`. A killed node was also tried by hand with its `slurmd` alive, killed and frozen.
