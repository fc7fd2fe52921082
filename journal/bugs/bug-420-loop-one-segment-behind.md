# B420: A loop that had fallen one segment behind waited for ever in its last command

**How it showed.** On real machines, and by reading. A spare's script took long between two segments, and the others ran one without it. Its next command joined the segment after that, so its last command found nobody.

**The cause.** A command returned the code of the segment that it had missed only if it started within two minutes of the last one's end. A later one might be a replacement that somebody has typed, and that is meant to join.

**The fix.** `ended.json` notes the process group in which the last command was started, with its leader's start time and the boot. A command in the same group belongs to the same script, however late it is. A typed command has a group of its own.

**The test.** `and_so_it_does_however_long_its_script_has_taken` in `rerun.rs`.

**What it does not cover.** A script that is started anew, or that gives each command a group of its own as `timeout` does, still goes by the two minutes. Nothing tells it from a replacement. Its last command says what it is waiting for, and `--wait` bounds that.
`tests/known-issues/limits/b420_late_machine_under_timeout_waits.py` shows it, and is expected to fail.

**Found by** the runs on real machines, and by reading.
