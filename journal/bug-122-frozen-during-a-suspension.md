# B122: After a suspension that a frozen machine has missed, the job does not resume (open)

**How it shows.** A machine is frozen while a job with an archive suspends, and thaws after the others have been started again. They then wait for ever, saying that etcd has lost the disks of all members, though none was lost. The archive is whole. The check of the promises found it with seed 27126. Aimed at the moment, it showed in 3 runs of 3, and in 2 of 3 at 493d1ef.

**The cause.** It has not been traced. It looks like [B89](bug-089-old-machine-blocks-a-resume.md): the others have forgotten the old ledger, and the thawed machine brings it back.

**Not fixed. What is left to try:** Trace it. It has no test of its own yet.
