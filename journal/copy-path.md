# From the agent's hands to the second disk, and back

**Problem.** With a rank on every core, the job loses what its busiest core loses. The agent copied and hashed each byte again, TLS
copied it several times more, and one thread at each end carried a whole node's second copy. A spare began to load only when it had fetched everything.

## The steps

`cargo run --release -p cutline-store --example throughput -- . 8 256` on a 32-core EPYC virtual machine. The commits took turns, three runs each.
A copy counts both ends. Runs with a star waited for the host's processors.

| Step | Timed | CPU s/GB before | After | GB/s before | After |
|---|---|---|---|---|---|
| Hashed chunks from the caller's memory (both at `28908354`) | Writing | 0.39\*, 0.39, 0.36 | 0.27\*, 0.11, 0.11 | 2.9\*, 3.9, 3.3 | 3.3\*, 5.7, 5.8 |
| AEGIS in place of TLS (`18f3a893`, `68562e70`) | A copy | 2.28, 1.89, 1.81 | 1.26, 1.17, 1.13 | 0.8, 0.9, 1.0 | 1.3, 1.6, 1.6 |
| Reading threads that last (`5fc45033`, `28908354`) | Reading | 0.63\*, 0.71\*, 0.33 | 0.20\*, 0.19, 0.19 | 1.3\*, 1.5\*, 3.3 | 3.4\*, 3.7, 4.1 |
| All together (likewise) | A copy | 2.51\*, 2.39\*, 1.93 | 1.60\*, 1.27, 1.26 | 0.5\*, 0.7\*, 0.9 | 1.4\*, 1.7, 1.9 |

Lanes were not timed alone. By the two sittings they cost about 0.1 s/GB more, and spread the cost over all cores. The peak of memory rose from 57 to 99 MB.
Loading while fetching was not timed, and neither were a job's L and R.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| Where the second copy comes from | The disk, always, [at first](second-copy.md). It costs a read, and checks the first copy on the way. | The last six buffers. A slow peer would hold the rank's ring, which may have two slots. |
| Keys for AEGIS | Exported from the connection's TLS session, one for each direction; the nonce is the record's number. | Keys of the job, whose nonces would have to outlive restores. |
| How lanes share a piece | The fetcher asks for batches. The source keeps nothing about a lane, so any holder can serve one. | Fixed stripes, pushed by the source. They wait for the slowest lane. |
| A further holder that hangs | Whatever it is asked for also goes to the end of the source's queue, and is skipped there if it has come. At most a batch or two for each lane travels twice. | A timeout, or telling the coordinator. A holder with a hung disk still sends beats. |
| Loading while fetching | The loader follows the fetch through the local disk, and waits through failed fetches. So the coordinator's handling of those stays as it was. | Loading from the socket. The fetch has up to 3 s of head start, and every failure would need a second handling. |

None of the alternatives was built.

## What does not gain
- **Loading while fetching gains only where the link is the limit.** If the disks are, the spare writes and reads the piece, and its source reads two,
  so twice the disk's time for one piece remains (derived).
- **With two replicas a spare has one source.** Several holders help with three replicas, a drain, or the move from a slow machine. Spreading each second
  copy over k peers would cure both, and make it k times as likely that a second loss destroys the snapshot. It was not built.
- **The same sealed bytes on disk and wire, sent by `splice`**, was not built. In a profile of the example, the sender's copy into the socket and its fresh pages were 3% of all samples,
  and its cipher 3%, where both ends of the copies took about half. The rest is memory that is not in the cache, and wake-ups. Chunks that are shared between snapshots and patched
  would also need a cipher that allows that.

## Wrong guesses
- On an overloaded machine AEGIS seemed to gain 7%. On a quiet one it gains 38%.
- A connection cannot simply stop speaking TLS: the caller's side may still be reading, and would take a beat for a TLS record. So the caller speaks first.
