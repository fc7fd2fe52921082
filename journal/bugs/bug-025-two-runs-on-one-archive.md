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

**Tests.** In `tests/tests/cluster/identity.rs`: `of_two_allocations_that_have_read_the_same_suspension_one_is_refused`,
`fresh_on_one_machine_does_not_take_the_archive_from_a_running_job`, and the guard
`a_claim_whose_owner_died_before_its_first_note_holds_nobody_out`. The unit tests in `node/claim.rs` have the other orders of events.

**Cost.** 8 s more to resume from the archive after an allocation that was killed.

**A run that could not reach its archive** for 10 s was taken for dead, and stopped only when it could read again. Two runs do harm only through
files that both can write, and the job's journal lies among those. So a run now also shows there that it is alive, and a second command that sees that is
refused with 65. A run that takes an archive over says so there too, before it waits its 8 s, for a first run that was frozen while it was watched
(`node/fence.rs`). The tests are `nor_does_any_command_from_a_job_that_cannot_reach_its_archive`, in `identity.rs`, and
`a_run_that_cannot_read_its_archive_learns_among_its_files_that_it_is_ousted`, in `node/claim.rs`.

A run that stays frozen for longer than the journal lasts, and then cannot read its archive either, finds its [gate](../fence-without-a-clock.md) gone, and stops with 65.

**Found by** the review of commits, at 493d1ef.
