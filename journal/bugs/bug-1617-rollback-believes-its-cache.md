# B1617: A rollback believed the names in its client's cache

**Found by** independent testing on a file server.

**How it showed.** On MooseFS with caches of 30 s, each rank kept replacing a file of its own by `rename`. One was killed, and the run stopped with 65 and blamed another program.

**Cause.** A FUSE client keeps each name for as long as it has been told to, even if the directory has changed. The machine that rolled back saw an old file under another machine's name.

**Fix.** Where statuses are not known to be fresh, the client is made to ask for each name that the job has changed, before a rollback or a snapshot's survey looks at it.

**Cost.** One request for each such name, each time. This was not timed.

**Not tried again.** The tester also saw, on such clients, a resume that could not open a file again because it seemed to have been replaced.

**Test.** None in the suite. The tester's case on MooseFS failed four times of four without the fix, and held twice of two with it. A test on `bindfs` passed without the fix too, and was removed.
