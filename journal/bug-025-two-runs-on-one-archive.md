# B25: Two allocations ran on one archive, and doubled the output

**How it showed.** Two allocations that resumed one suspension at the same moment both ran to the end, and both returned 0. A run whose
archive was full could not renew its note; a second took it for dead, and rolled the files back while the first was appending.

**Cause.** Nothing claimed the archive. A command only watched the note, and not at all after a suspension. Both runs got the same
allocation number, so neither saw the other as its successor. And no lease of the last run was outwaited.

**Fix.** Each ledger's record carries a claim, one higher than the last that its founder saw. Before its first note, the coordinator takes it
by a rename that only one can win (`node/claim.rs`). No rank starts before that. A run stops with 65 if the highest claim is not its own,
or if the job has gone on since the note that it resumes. Unless the last owner has said that it stopped, the new one waits 8 s, by when
that one has seen the claim and its lease has ended. A run that cannot write its note touches its claim, which needs no room. `--fresh` on one
machine and by ssh now watches for a running job too. A claim whose owner died before its first note is watched for 10 s, and passed.

**Tests.** In `tests/tests/identity.rs`: `of_two_allocations_that_have_read_the_same_suspension_one_is_refused`,
`fresh_on_one_machine_does_not_take_the_archive_from_a_running_job`, and the guard
`a_claim_whose_owner_died_before_its_first_note_holds_nobody_out`. The unit tests in `node/claim.rs` have the other orders of events.

**Cost.** 8 s more to resume from the archive after an allocation that was killed.

**Left open.** A run whose coordinator can neither read nor write the archive for more than 10 s goes on, since a hung archive must not stop a
job. A second run that does reach the archive in that time takes it over, and the first stops only when it can read again.
