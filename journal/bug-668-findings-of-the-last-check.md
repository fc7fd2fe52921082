# B668: Three findings of the third batch's last checks, not yet traced (open)

Each was seen once, under load, too late for a fix. Nothing has been tried.

- **A shared log had one line inside another, with exit code 0.** Extended promise check, seed 71025: ranks append lines of 300,000 bytes to one log, each with one `write`, while the disk fills up. There was no restore.
  Probably a write that the full disk had cut short was finished after another rank's. A plain run would have got the short count.
- **A greedy script ended the run with 65.** `greedy_script_through_commits.py`, seed 437709, after one restore. Fifteen further runs held, nine of them with that seed.
- **A false stop after three power cuts in a row.** Seed 71018: "another file was delivered under that name" for a file of the job's own, as in [B644](bug-644-own-file-in-a-renamed-directory.md).
