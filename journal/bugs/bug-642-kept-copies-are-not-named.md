# B642: After a power cut, no warning led to the copy of a colleague's lines

**How it showed.** In the extended promise check, seeds 52006 and 52008, a rollback took a colleague's lines out of a log ([B18](bug-018-colleagues-lines.md)) and kept them in `--dir`. Dozens of copies of the job's
own last bytes came first, and only twenty were named. The last line said that the other files had been touched from outside and had `.set-aside-` in their names, and neither was true.

**Fix, of the warning alone.** These copies are counted apart from other notices. Those of logs are named first, and the last line names their directory. Every spare copy of a file that was made again is named.

**Test.** `copies_that_are_too_many_to_name_are_counted_with_their_directory`, in `crates/node/files/tests/power_cuts`.

**Cost.** A longer warning: up to twenty more lines for these copies, and one for each spare copy.

**This does not fix [B18](bug-018-colleagues-lines.md), which is open.** The colleague's lines still leave the log, and the job still ends with 0.

**Found by** the check of the promises.
