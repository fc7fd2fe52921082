# B97: A rank could move between Intel's and AMD's processors

**How it showed.** By reading; we have one make of processor. `rcpps`, `rsqrtps` and the x87 functions are approximate, and the makers' last bits
differ. A rank that moved would end with other numbers than it would have where it began.

**Cause.** Only the sets of instructions were compared.

**Fix.** Each maker counts as a feature that no other has, so placement and the restore both refuse the move.

**Test.** `a_rank_does_not_move_to_another_makers_processor_that_has_all_its_instructions`, in `image/machine.rs`.

**Cost.** A mixed cluster needs a spare of each make.

**Generations of one maker** are not promised to round alike either. So each machine tries the instructions out: `rcpps` and
`rsqrtps` at 32,768 points, which is finer than their tables, and seven x87 functions at 128. A rank moves only where the
digest of the results is the same. The test is `a_rank_does_not_move_to_a_generation_that_rounds_otherwise`, with made-up
digests: no two real generations have been compared. The x87 functions are only sampled.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them listed it as a bug.
