# B3682: On MooseFS, a rank's second descriptor passes for another program's edit (open)

**Found by** independent testing of the job's files, with a random program.

**How it showed.** A rank keeps an output open, and is restored. It then writes beyond the end, appends through a second descriptor which it closes, and writes again. The job stops with 65, in seven runs of seven.
MooseFS puts that append at the old end of the file, also under `mpirun`.

**Likely cause,** by reading. The close notes the client's outdated size. The next session finds the true one, and any difference of sizes counts as another program's.

**Fix.** None has been tried.

**Test.** None in the project, since it takes a MooseFS server.
