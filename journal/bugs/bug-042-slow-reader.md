# B42: A slow reader lost the last lines

**How it showed.** With a reader that paused, a failed program's last 36,000 lines were dropped, its error message among them. After `MPI_Abort` with 0 the
same happened with exit code 0 and no warning.

**Cause.** A job that is ended by one rank skips the usual finish, and its nodes gave the printer three seconds. They could not tell a printer that
waits from one that is dead.

**Fix.** The printer sends heartbeats while a batch waits. A node waits as long as it hears them, and the coordinator and the command stay as long as
they hold a batch. A signal ends that. Lines that are given up turn exit code 0 into 65. After an abort with 0 each host also syncs its file systems.

**Tests.** `a_reader_that_pauses_gets_the_last_lines_of_a_job_that_was_aborted` and the three after it, in `streams.rs`.

**Cost.** A reader that never reads holds the command.

**A second mend.** In a cluster so large that output is relayed, a relaying node could leave first, and the nodes below it returned 65 in place of 0. It now stays for as
long as the printer's answers and heartbeats pass through it. That takes more than 17 machines, and has no test of its own.

**Found by** the review of hangs and the review of the known limits, at 493d1ef.
