# B3522: After a resume, each command's log shows all of the job's lines (fixed)

**Found by** independent testing of the fixes to the job's own log.

**How it showed.** A sum over `cat slurm-*.out` was doubled, with exit code 0.

**Cause.** The files of all commands shared one view.

**Fix.** The first that still exists has the view, and the later ones seem empty, as in a run that has never stopped. Giving each its own stretch was rejected, since a restored script knows only the first name.

**Test.** `fixed/b3522_each_segments_log_shows_all_lines.py`. It expects the sum of a run that has never stopped. The first form expected that of the real logs, which can repeat a line.
