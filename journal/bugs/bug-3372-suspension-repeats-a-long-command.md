# B3372, B3375: A suspension waited too briefly or too long for a deferred command (fixed)

Independent testing of the remaining promises, by a model, found this. `cutline suspend` killed a command after a minute and repeated it. On local nodes, SIGTERM waited for 40 s.

**Cause.** The patience depended on how many machines were shutting down, and the local launcher passed SIGTERM on as SIGUSR1.

**Fix.** Each node reports which signal it has had. Without one the job waits for the command, after SIGUSR1 for a minute, and after SIGTERM for ten seconds.

**Test.** `sigterm_cuts_a_command_short_sooner_than_sigusr1`. The wait without a limit would take a test over a minute, so only the reproducer has shown it.
