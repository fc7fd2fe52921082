# A new reader tries the manual under Slurm

**The problem.** The manual had been shortened several times, and nobody who was new to it had used it since. So a model that had not seen the source
followed the README, and then the guides, as a user would. It opened the source only after the first refusal below.

**The set-up.** Slurm 22.05 had five nodes in namespaces of one machine. Each node had its own `/tmp` and its own client of MooseFS, on which all runs worked. A loss cut a node's
link and killed all its processes. The build was a debug one of b41065e5, on five cores of a machine with a load of over 100. LAMMPS ran 10,976 atoms on three ranks, with dumps and restart files.
Each case ran once. Every file was compared with that of plain `mpirun`, except LAMMPS's log, of which only the table of energies was.

| Case | Result |
|---|---|
| LAMMPS, from the README alone, through one loss | The same bits. No link had to be followed. |
| LAMMPS through two losses, one of them the coordinator's, and a quick reboot that killed the step | The same bits |
| The coupled example through two losses | The same bits, and the same standard output |
| The coupled example, when two of etcd's three members were lost at once | It waited, as the manual says, until their reboot ended the step. The next submission gave the same bits. |
| A copied and a moved run, as the guide described them | **Refused**; see below |
| The same with `--shared .`, each through a loss | The same bits. The original was unchanged, and a copy that lacked a file was refused by that file's name. |
| A chain of two segments through a loss | The same bits. `status` and `report` counted both segments and the restore. |
| `files --settled --job` and `confirm --job` from the login node, across that loss | The five dumps that were listed never changed. `confirm` said no to a dump that the rollback had taken back. |
| `cutline plan --failure-every 40s --check 4` | **It predicted 80.5% and measured 50.9%.** The cores were shared, so this neither shows nor refutes [its aim](plan.md). |

## What the manual had wrong

- **MooseFS does not count as shared.** The guide promised a move for any job that was not "on local disks". But cutline takes every FUSE file system for a node's own disk,
  and only a table in the reference said so. The refusal did not name `--shared` either.
- The README said that no real program had been run with this version, although a test runs LAMMPS. It did not mention `status`, `plan` or copied runs, and yet listed a bug of copies.
- Its known issues used "unsettled", `after-commit` and `--if-taken` without saying what they were. The full list gave conditions that only their author could follow, such as "once appends have raced".
- Nothing said that a chain goes back into the queue after a loss, that `status` says `finished` between two segments, or that `confirm` runs its command again after a failure.
- The design pages used "seal" for three things.

## What the runs found

On MooseFS, clients that create one file at the same instant can get `EEXIST` from an `open` without `O_EXCL`. Three clients that raced for 200 names got it 241 times.
One node of five therefore left a job at its start, over the file of `--events`. cutline now opens such a file again. That may also have been the cause of [B2563](bugs/bug-2563-block-cannot-be-loaded-on-moosefs.md).

The last message about kept files came once from each node, word for word.

## The manual's length

| Option | Verdict |
|---|---|
| Shorten the sentences further | Rejected. That is how the list of known issues had become unreadable. |
| Move thresholds and special cases to [a page of the journal](details-behind-the-manual.md), and the simulator and the table of promises beside their code | Chosen. With the missing explanations added, the manual went from 44,600 words to about 42,500. |
| Drop the architecture's walks through the code, the glossary's second table or the methods of the benchmarks | Rejected. Each is the only place for its facts, so the aim of 40,000 words is missed by about 6%. |
