# B1112, B1113: A node that sees no note empties its part of the archive, or archives to its own disk (fixed)

**Found by** independent testing of what is called saved.

**How it showed.** One node listed the archive slowly, and deleted all earlier pieces of its block, which `status` went on offering (B1112).
A machine without the archive's mount wrote its piece to its own disk, and `suspend` returned 0 (B1113).

**Cause.** A courier took "no note" for "nothing is offered". Each note has a new name, so a listing that spans a change can miss both the old and the new one.

**Fix.**
- A courier writes and deletes only where it finds a note of its job, from the coordinator's term. It looks for its run's claim again when it has written.
- It keeps what that note offers, and also what the ledger has for archived.
- A listing with a claim and no note counts only if the directory has not changed meanwhile. That serves every reader of notes.
- After a courier has failed, another holder of its piece gets the next order. So one machine without the mount does not keep the job from being archived.

**On the way.** That last rule let a coordinator without the mount take over every piece of a job on two machines, and call its own disk the archive.
So others are replaced only while one courier at least is not the coordinator.

**Left as it is.** If the coordinator itself lacks the mount, no other courier finds its note. Nothing is archived then, a warning names the cure, and `suspend` returns 1.
A job whose only working machine lacks the mount cannot tell.

**Cost.** The first order to a machine without the mount fails after 2 s.

**Tests.** `a_listing_that_a_change_of_notes_has_overtaken_does_not_show_that_there_is_none`, `a_machine_that_does_not_see_the_archive_writes_no_piece_to_its_own_disk`,
and in the simulator `another_holder_archives_the_piece_of_a_machine_that_cannot` and `a_coordinator_that_nobody_shares_its_archive_with_does_not_fill_it_alone`.
