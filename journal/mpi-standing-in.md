# Getting beneath four MPIs with nothing outside the image

**Problem.** An MPI expects a network library and a launcher to talk to. Whatever they hold outside the rank's private
memory, a snapshot would have to chase. And every rank of a thousand pays for their start-up.

**libfabric.** A provider for the real libfabric was the plan. But merely loading Debian's takes 0.2 s (three runs of
`true` with it preloaded: 0.21, 0.21, 0.20), spent in the constructors of drivers that also take over signal handlers.
Exporting its functions from our library does not stop it being loaded. So our library takes its *soname*, and the loader
looks no further. It has to declare libfabric's symbol versions or the loader warns, and Intel MPI, which asks for exact
versions with `dlvsym`, needs aliases as well (`crates/rank/preload/build.rs`).

**PMI.** A server in the agent would put a socket and a barrier outside the cut. Instead each rank keeps the keys, and the
barrier is a tree of messages on our own channels. For MPICH, which wants a descriptor, the options were a socket pair with
a thread behind it, patching MPICH's import table, or a number that no real descriptor can have and three instructions in
front of `read` and `write`. Only the last was built: it has no state at all. The same trick turns MPICH's named shared
segment into private memory. For Open MPI 5 we answer nine PMIx calls. Leaving the real PMIx library unstarted broke
intercommunicators, which pack names with it, so it now starts beside us with no server.

An empty job on 8 local nodes, from command to exit, on a 32-core machine whose load was about 100 (one run each):

| Ranks | Open MPI 4 | MPICH |
|---|---|---|
| 64 | 1.2 s (34 ms of CPU a rank) | 1.9 s (53 ms) |
| 512 | 3.8 s (38 ms) | 4.5 s (55 ms) |

**Sleeping.** A provider cannot tell `MPI_Wait` from `MPI_Test`. Marking the calls that must *not* sleep would fail badly
for each one that the list forgets: `MPI_Win_flush`, `MPI_Win_sync`, or a new one. Marking those that *may* sleep only
wastes a core. So the list is of blocking calls. Both MPIs hold a lock while they poll, so once a second thread has been
seen, nobody sleeps.

**What could not be had: MPICH's one-machine bits.** Seven kinds of reduction at seven sizes, on 5 and 8 ranks, gave
plain MPICH's bits except for `MPI_Reduce` and `MPI_Allreduce`. Within a node MPICH moves those to a tree in shared memory
after a communicator's first few collectives, counting ones that it makes for itself. No setting gives that order without
shared memory. With `MPIR_CVAR_NOLOCAL=1` the plain run is identical to ours. Intel MPI picks its algorithm by the number
of ranks on a node, with the same effect.

A second look asked whether cutline should do those two reductions itself, in MPICH's one-machine order. These are
digests of one `MPI_Allreduce` of the same 16 numbers on 8 ranks, made eight times in a row:

| | Calls 1-2 | 3-4 | 5-8 |
|---|---|---|---|
| Plain, one node | `60aa` | `60aa` | `896d` |
| Plain, two nodes in blocks (`MPIR_CVAR_NUM_CLIQUES=2`) | `60aa` | `ab29` | `ab29` |
| Plain, two nodes in turn | `0578` | `a96e` | `a96e` |
| Plain, with `MPIR_CVAR_NOLOCAL=1` or `MPIR_CVAR_DEVICE_COLLECTIVES=none` | `60aa` | `60aa` | `60aa` |
| cutline, on one node or two | `60aa` | `60aa` | `60aa` |

So "the plain run" is three different answers, each of which changes in mid-run. Copying one would mean copying one
version's private counters, and would still miss the cluster run that a lab has to compare with. It was not built.

**Wrapper scripts.** A rank that began as a shell and called `exec` was refused a second connection, and the job restarted
for ever. Simply allowing one would have lost what a faster rank had already sent to the shell. Now a rank gets no link
until its program first uses the channels, and messages for it wait in their senders, where a snapshot finds them.

## MPICH's long active messages
MPICH was offered no remote memory, since its own active messages make better windows than our imitation of hardware. Then a check from the documents
found a valid program that died every time: a long `MPI_Put` while a long `MPI_Accumulate` was still on its way. Without remote reads MPICH 5.0 sends such a message
in pieces. If the *first* piece has had to wait, it is packed as if there were no header, and the data takes the header's place. Ordinary providers have remote
reads and never go there. Our test had one long transfer in each epoch.

| Option | Why not |
|---|---|
| Mend the piece as it is sent | The header is then only in MPICH's private structures. |
| Wait in `MPI_Put` until nothing is queued | Replies are queued too, from inside MPICH. |
| Offer remote memory in full | Windows would need writes and counters, and lose their speed. |

Chosen: MPICH is offered remote memory, and fetches long messages as Intel MPI does. Registering a window is refused, on which it falls back on
active messages. Intel MPI does not fall back, so it is treated as before. A counter that read as infinite failed one of MPICH's assertions; it now counts the fetches.

Of 100 one-sided tests from MPICH 5.0.1's own suite, run without faults and with 25 s each on a busy machine, 98 then passed. The other two ran out of time, as both
also did without the change; one of them passed in other tries, in 19 to 25 s either way.
