# B1991: A signal that waited for a full archive vanished at the end of the job (fixed)

**Found by** independent testing of the coordinator.

**How it showed.** The archive was full, the command got SIGUSR2, and the program ended 40 s later. The exit code was 0, and no rank had had the signal. 882756b8 passes it on at once.

**Cause.** A signal is held for up to `--rank-timeout`, until the archive has its note. The end of the job did not ask whether one was held.

**Fix.** The end waits for that note, and stops with 65 once the signal has been held for 4 s.

**Cost.** The end can take up to 4 s longer.

**Left.** While a signal is held no snapshot is taken, and nothing names the signal.

**Test.** `tests/known-issues/fixed/b1991_held_signal_vanishes_at_the_end.py`.
