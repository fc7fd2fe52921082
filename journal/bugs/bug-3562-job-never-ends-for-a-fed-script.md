# B3562: The job never ended if a command of `--beside` read a pipe (fixed)

Independent testing of the fixes of scripts and deferred commands, by a model, found this. It took a here-document, `echo y | ./pack.sh`, or a script whose child kept the pipe to `tee`.

**Cause.** A program that read any pipe got no signal, and was waited for.

**Fix.** It counts as fed only while something has the pipe open for writing. One that is still fed when the others have ended is not waited for.

**Test.** `the_line_is_the_shells_and_the_signal_reaches_what_that_has_started`.
