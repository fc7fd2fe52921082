# B765: A script that takes half-made files stopped the run once (open)

**How it showed.** The reproducer `greedy_script_through_commits.py` of [B1](bug-001-archiver-takes-half-a-file.md) takes files as fast as it can while the job makes them again. With seed 437709, on a loaded machine, the run ended with 65 after 11 commits and one restore.

**The cause** is not known. The reproducer keeps only the end of what cutline said, and that was a warning about a file that had been put back.

**Left open.** Twenty-one further runs held, fifteen of them with that seed, and so did three on later code with `--if-taken redo`. No test shows it.

**Found by** a rerun of B1's reproducer, under load.

With [seals](../seals.md) and `--if-taken redo`, six more runs held on a loaded machine, three of them with that seed. Without that option such a script now stops the run by rule.
