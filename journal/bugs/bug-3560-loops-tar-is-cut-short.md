# B3560: A `tar` in a loop on the line of `--beside` was killed at the job's end (fixed)

Independent testing of the fix of B3023, by a model, found this. The job returned 0 with a short file, unless the line ended in a bare `done`. With that, the job had always ended while `tar` was still writing.

**Cause.** The shell's children got SIGTERM unless the line's last command was `done`, and then nothing waited for them.

**Fix.** They are always adopted and waited for. If the line has a loop or sources a file, only a program that it names outside the loop gets the signal, or `sleep`.

**Test.** The table in `protocol/src/beside.rs`, and `the_line_is_the_shells_and_the_signal_reaches_what_that_has_started`.
