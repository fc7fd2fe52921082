# B1124: A `--multi-prog` file gives other arguments than under srun (fixed)

Independent testing of launching found it, against a real Slurm 22.05.

**How it showed.** For `0,2-3 ./model ocean.%o`, two ranks used `ocean.0`. `'%time'` became `0ime`, and `"a b" #1` one word in place of three.

**Cause.** The offset began anew in each range, lines were split as by a shell, and `%` was replaced after the quotes had gone. The old test asserted this, since it had never been compared with `srun`.

**Fix.** Lines are split by Slurm's rules. A protected `%` travels as `%%` to the node that numbers the ranks, and the arguments after the file's name are protected whole. An offset other than 0 is part of the job's description.
Slurm 22.05 drops an unknown `%` with the next character, where older versions keep both, so that is refused. So is `%t` in the program's own name.

**What failed on the way.** A continued line was joined with a blank, until the comparison showed that `srun` joins it with nothing.

**Cost.** A file that relied on double quotes, or on a comment after the arguments, now means what it means to `srun`.

**Test.** `ranks_get_what_srun_gives`, which runs the same file under both.
