# B49: Sends from several threads delivered wrong data or crashed

**How it showed.** Under `MPI_THREAD_MULTIPLE` on Open MPI, with no failure, a persistent send of 16 doubles delivered
128, and `MPI_Isend` with `MPI_Test` crashed or leaked.

**Cause.** `pml/cm` wakes a request's owner before it has finished with the request. A restart in between rebuilds it
with its length in bytes as its count. A free in between returns it to the free list twice, or never.

**Fix.** Every send passes the transport's `isend`, where we replace the request's entries for completing, starting and
freeing. They take one lock, which a thread may take again. A buffered send holds it too, since it marks its own request
as complete.

**Test.** `a_thread_may_restart_or_free_a_send_that_another_is_completing` in `mpis.rs`, for each MPI. A fast timer puts
its threads to sleep at random instructions; without the fix it failed five runs in six.

**Cost.** On Open MPI, a send with a request makes three or four more indirect calls and three stores. Under
`MPI_THREAD_MULTIPLE` it also takes a lock twice. A blocking send makes one more call. An Open MPI 5 built with
`--enable-debug`, and any later version, is refused, because its structures are not known.

**Receives had the same race.** `pml/cm` marks a receive as finished with before it marks it as complete. An
`MPI_Request_free` in between gave the request to the next receive, which the second mark then ended without its message.
Under `MPI_THREAD_MULTIPLE` every receive with a request now passes the transport's `irecv` or `imrecv`, where completing
and freeing are put under the same lock. That costs such a receive the lock twice, and other thread levels nothing.
`a_thread_may_free_a_receive_that_another_is_completing` shows it; without the fix its program had wrong data in three runs of four.

**Found by** the review of the ranks, at 493d1ef.
