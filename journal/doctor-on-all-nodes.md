# The doctor on all nodes of an allocation

**Problem.** We cannot run Lustre, GPFS or a Cray, so a site has to try them for us. `srun cutline doctor` printed fifteen lines for each node, and every node tried its
own machine alone. No lock was ever held against another machine, and the node that the trial lost was a process beside the others.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How the nodes are reached | A short step or an ssh to each, as for the choice of a network | As ranks of a job, whose file calls cutline would journal, and whose locks it would stand between. |
| Locks | The command holds both kinds, and each node must fail to take them | A counter that all raise under the lock finds a broken lock only if two nodes happen to race. |
| Writes | Pieces of 1,000 bytes, dealt round the nodes, so that every page has several writers | Appends from all nodes. NFS loses those, and cutline does not need them. |
| The trial | The user's own path: `cutline run` with a spare, an archive and a rank on every other node | |
| The loss | Every node is told the process ids, and only the one that finds the marked rank there kills its node's group | Like nodes have like process ids, so the number alone could kill two. |
| The trial's events | Through the launcher's standard output | A file on a server may show them half a minute late, and their writer may be the node that dies. |
| The page | One line for each check and verdict, with four names at most | |

With two nodes only a rank is killed, since the survivor of two has no majority.

It has been run under Slurm with four nodes on one machine, and once by hand with a PBS node file and a script for ssh. There locks and writes cannot fail. A unit test makes both fail. It kills processes and cuts no
power, so it does not show how a server treats a client that vanishes with its locks and dirty pages.
