# A check from the documents alone

It was written without sight of the code: programs that record what they send, receive and read back, and 105 scenarios of
faults under load, each held against a plain run. Our own 609 tests had passed.

## What it found

Sixteen things between 9f15b52 and 3ed29c4, and two more when it was repeated. [journal/early-testing.md](early-testing.md#bugs-that-were-found)
lists those that mattered. At least eight gave a **wrong result with exit code 0**.

| Why we had missed them | Cases |
|---|---|
| Our power cuts kept journal and files on one disk | Names lost or out of order; files that were never synced |
| Our random file operations made no hard links, and used few of the system calls | Links that came apart; `O_TMPFILE`; the flags of `pwritev2` |
| We had tested that an image has the right bytes, and not what the memory was | Dropped pages of a private mapping read zeros |
| The lease was checked in calls, and a store to a mapping is none | A rank that had been given up wrote on |
| They are rare races | A ledger's members parting, one power cut in 25; a rewind overtaking a commit |

For private mappings we weighed watching `madvise` and refilling the pages, which has to follow every `munmap` and `mremap`
as well. Mapping the file again at the restore, and writing only the pages that differ, leaves all that to the kernel.

## The repeat, at 6c5199e

102 of 105 passed with a new seed. Two failures were the scenario's own: it waited for a restore after killing a machine that
had no ranks. The third stands. After a node had returned, **a third copy of a piece was never dropped**, and on a small
disk no later snapshot fitted; the job said so and ran on.

The races were then run with further seeds, 212 times, and none came back. But two of those runs gave wrong files in a new
way: a `pwritev2` that we made in pieces lost `RWF_APPEND`, and a full disk cut `copy_file_range` short. 0c17618 mends both.
Every widening of the random file operations has found something so far, so more is likely to be there.

A second reader found the check too lenient in places. It accepts any refusal from its one-habit programs, ignores what a
fenced rank reads, and does not look at the order of live output on a cluster. It could not judge the pause on a loaded
machine, and its largest group had 22 nodes.
