# A reader tries the manual

**The problem.** The manual had grown to 79,000 words, written by those who knew the code. It was rewritten as a tutorial, guides, reference and design, in about 47,000.
The aim of 33,000 was missed. Rare cases and old figures moved to this journal.

**The check.** A model that had seen nothing but the README wrote a six-rank program and a Slurm script, and ran them on a private Slurm of five nodes. A node's loss there also killed its `slurmd`.
Through a loss, a suspension and a second submission, the eight files and the output equalled `mpirun`'s. It then followed a message, a snapshot and a write through the code, and found every named function.

It listed eleven findings, and after the corrections judged nine to be put right and two partly; those two were edited again afterwards. The labels are model-labelled. Three findings were in the product, and are only documented:

| Bug | What the reader met | Why it is still open |
|---|---|---|
| B1047 | The script's own node died. The model finished, the allocation stayed idle, and the log ended with an internal token. A second submission ran the model again. | Running again is what `mpirun` does, and what loops rely on. `--once` and `job.sbatch` cover it. |
| B1048 | After any node's death, the command returned 95 s late: `--rank-timeout` for the dead task, and 32 s in `srun`. | A task that is silent may still have lines to print. Knowing which nodes the job has given up would end the wait. |
| B1049 | `cutline files --job` fails under Slurm. | Finding the node's directory unaided could pick a stale one, and `confirm` would then vouch for the next segment. |

**The wrong guess** was that our own Slurm tests showed what a user sees. They had passed throughout.
