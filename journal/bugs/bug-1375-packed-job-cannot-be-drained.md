# B1375: A packed job refuses a drain beside an idle, healthy machine, and gives a false reason (fixed)

**Found by** an independent attack on the fixes of recovery.

**The release has it too** (there the drain also costs a restore, and blames "a drained node"). Minor: nothing is lost.

- **Promise:** Q7 (a drain refuses only without a spare), Q4.
- **How it shows:** `--pack`; a machine dies, its block is packed, and it comes back. `cutline drain` of the host with one block returns 2: "there is no spare ..., and a node that hangs or lacks
  its processor's features is none". The idle machine is neither. A drain of the host with two blocks is refused as well.
- **How often:** 2 of 2 on the fixed build, 2 of 2 on 882756b8. **Control:** a spare and no packing: HELD.
- **Cause:** crates/core/protocol/src/coordinator/placement.rs:113-147. A survivor keeps only its first block, so the packed one is homeless in every plan, and takes the spare if its number is lower.
  The drained host's block then falls back on the drained host, and `has_spare_for` (line 54) says no. By reading, the moves of trouble.rs, which ask the same, are refused likewise.

**Fix.** Blocks that were packed are placed last, and are packed again rather than given to a machine that is drained, avoided or hung.

**Cost.** A packed job stays packed beside an idle machine that is being avoided.

**Test.** `any_host_of_a_packed_job_can_be_drained_beside_an_idle_node`. The reproducer held.
