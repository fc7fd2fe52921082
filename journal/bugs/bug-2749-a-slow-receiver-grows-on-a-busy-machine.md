# B2749: On a busy machine, a slow receiver holds more of a flood than it needs to (fixed)

**Found by** `a_slow_receiver_holds_its_senders_back_instead_of_growing`, which allows 32 MiB and failed with 45 and 44 in two of four runs, at a load of about 90 on 32 cores.

**It is not new.** Under that load the test's receiver grew by 55 and 16 MiB on 40a6da01. With the channel's shortcut it grew by 54 and 32 MiB, and by 60 and 14 without any snapshot.

**The cause.** We logged every raise of credit in six loaded runs. The receiver never waits: each of its probes finds a message. But Open MPI polls in vain twice for each message, once after the probe and once at the end of the
queue of completions, and each such poll counts as a look. The program's own sleep, or the time for which it has no core, lies between two looks with no match in between, and so counted as being stuck.
Of 1,492 raises, 1,485 came from one such gap alone. The other seven came from the slower clock of a rank that gets on with others, since a sender's turn comes only after the others' backlog.

**Fix.** A rank that is working off its backlog is not waiting. The 16 looks after it has taken a message that had come before the stall began do not count on either clock (`Totals::is_working_off`).
Only so many messages had come by then, so a rank that really waits for the starved sender still raises its credit.

| The test's job, three at once beside 12 busy loops and other tests, on 7 cores | Growth | Runs at 32 MiB or more |
|---|---|---|
| Before, with the logging | 28 to 66 MiB | 5 of 6 |
| After | 1 to 3 MiB | 0 of 24 |

**What it cost.** A program that counts on buffering, and that takes older messages of other senders while it waits for the starved one, gets the credit only when it has run out of those or pauses for 16 looks.
A message that has to be held takes 8 bytes more.

**The tests** are `a_rank_that_takes_its_messages_as_they_came_holds_no_more_however_often_it_loses_its_core` and the one after it, in `credit.rs`.

**Tried and taken back.** A busy rank's wait was not counted until it had matched all that it held of other senders, or for 2 s. Beside 36 busy loops on 16 cores, six runs grew by 19 to 46 MiB with that, and by 21 to 43 without.
It had mended only the slower clock.

**Rejected.** A probe that finds a message could count as getting on. But a program may probe for the same message for ever while it waits for another.
