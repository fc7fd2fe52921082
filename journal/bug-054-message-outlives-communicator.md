# B54: An unreceived message was delivered on the next communicator

**How it showed.** A program that sent one value ahead got 0 1 2 100 101 102, where `mpirun` gives 0 1 100 101 200 201.

**Cause.** A plain run drops a communicator's queue with it. We have one queue, and Open MPI gives the number to the
next communicator.

**Fix.** Messages with a communicator's number are dropped when it is freed, and again when the number is given out,
which is before any rank can send on the new one. Their senders get their credit back.

**Test.** `an_unreceived_message_is_dropped_with_its_communicator` in `mpis.rs`, on both versions of Open MPI. Plain
MPICH aborts.

**Cost.** One poll and one search for each communicator that is made or freed. Nothing for a message.

**Left open.** A message that is still on its way when its receiver makes the next communicator is delivered on that
one. A plain run can do so too, but after a restore a message may be later than it ever is there. MPI calls such a
program erroneous. Eight ranks on two nodes did not show this in three runs. An exact cure would mark each tag with a
count of the communicators that have had the same number and the same members.
