# B122: After a suspension that a frozen machine had missed, the job did not resume

**How it showed.** A machine is frozen while a job with an archive suspends, and thaws after the others have been started again. They then waited for ever, saying that etcd had lost the disks of all members. The check of the promises found it with seed 27126.

**The cause.** After a suspension the others forget their ledger, to found a new one on the archive. Until they have, they are blank, and any machine that knows of a ledger converts a blank one. The thawed machine did so in the moment before it left with 75. They then waited for members whose data they had just deleted themselves.

**The fix.** A machine that forgets a ledger keeps its name, and does not join it again while the archive is as it found it (`tender/giving_up.rs`). A machine that learns that its run is over recruits nobody from then on, and it can learn that from the archive too. New machines, which have no name to go by, fall under the rule of [B89](bug-089-old-machine-blocks-a-resume.md), and follow at once if one machine has given the ledger up.

**A second cause.** Under load the new test then failed once with 65, "the ledger has lost writes". The thawed machine's last status had waited at a node of the new run, whose coordinator compared the old ledger's count of writes with its own. A status now says which allocation it speaks of, and one from an earlier allocation is ignored. The test meets this only by chance.

**The test.** `a_machine_that_has_missed_a_suspension_does_not_bring_its_ledger_back_into_the_resume` in `absence.rs`.

**Found by** the check of the promises.
