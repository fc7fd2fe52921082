# B54: An unreceived message was delivered on the next communicator

**How it showed.** A program that sent one value ahead got 0 1 2 100 101 102, where `mpirun` gives 0 1 100 101 200 201.

**Cause.** A plain run drops a communicator's queue with it. We have one queue, and Open MPI gives the number to the
next communicator.

**Fix.** Messages with a communicator's number are dropped when it is freed, and again when the number is given out,
which is before any rank can send on the new one. Their senders get their credit back.

**Test.** `an_unreceived_message_is_dropped_with_its_communicator` in `mpis.rs`, on both versions of Open MPI. Plain
MPICH aborts.

**A message could still come too late for that,** as when it was waiting for credit, or for its link after a restore. Each
message now carries its sender's Lamport clock, in spare bits of its header, and the clock ticks whenever messages are
dropped in this way. Every member has given the old communicator up before it agrees to the number, and none sends on the
new one before a barrier that follows the drop. So the old messages bear an earlier time than the drop, and the new ones
do not. Earlier ones are dropped on arrival, before they can match. The tests are
`a_message_that_comes_after_the_next_communicator_is_made_is_dropped_too`, whose program printed 0 0 1 2 3 on both versions,
and `what_was_sent_before_word_of_a_discard_is_dropped_however_late_it_comes` in the switchboard's `matching.rs`.

**Cost.** One search for each communicator that is made or freed, and two comparisons for each message.

A rank that is no member of the new communicator, and goes on sending on the old one that its peer has freed, is not
covered. Its message is delivered on the new one in a plain run too.

**Found by** the review of the ranks, at 493d1ef.
