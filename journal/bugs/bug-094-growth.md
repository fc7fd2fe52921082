# B94: The journal grew with every commit, and so did an agent's threads

## How it showed
`make soak` failed: over 84 restores and 3,027 commits the shared journal grew from 8,484 to 10,640 KiB, and an agent's threads from 25 to
38.

## The cause
Each snapshot appended all written and open paths to a list of outputs, and each restore began another list for each block. None was ever
shortened. Each restore also left one `undone` link.

Each commit started a thread to trim the journal, whether or not the last had finished. An idle thread of that pool ends after ten seconds,
but idle threads take turns, so with a commit every fraction of a second none ever waits that long. One slow moment of the disk thus raised
the count for good. That is reproduced by delaying the trim. It is the only unbounded source of threads that we found, but the soak's own 38
were not recorded by name: in nine minutes of it on a busy machine an agent had 11 to 14 at rest and up to 25 in a snapshot.

## The fix
When a list has doubled, and at the first snapshot after a restore, its entries up to the journal's floor are folded into one. That has the
last version of each file that exists, or that a rollback could bring back. The new list replaces the old by a rename, and those of earlier
incarnations are removed. An `undone` link goes once a later one covers it.

One thread at a time trims the journal, and one more at most waits to do so with the newest floor.

## The test
`crates/node/files/tests/outputs/mod.rs`, and `commits_that_come_while_the_journal_is_being_trimmed_do_not_each_take_a_thread` in
`tests/tests/files/undo_journal.rs`.

## What it cost
A snapshot that folds a list looks at each file on it once. A finished file that somebody moves away, and later back, may no longer be
listed as output.

**Found by** the review of the rollback, at 493d1ef.
