# A compare-and-swap that a frozen process cannot block

Local nodes stand in for machines, so tests freeze them with SIGSTOP at any instant, the coordinator included. The
ledger that they share must go on answering the others, or no successor could ever be elected.

Three designs were rejected on paper.

- **A file lock, or a database that takes one** (SQLite, redb). A frozen holder keeps its lock. Breaking the lock
  after a timeout lets the holder write when it thaws.
- **One immutable file per sequence number, published by `link`.** Nobody holds anything. But old files must be
  collected, and once file 8 is gone, a writer that froze before linking 8 succeeds, and believes that it has committed.
- **Linking into the predecessor's folder**, so that collection takes the target away. Emptying the folder and
  removing it are two steps, and a stale link fits between them.

What we built turns the question round. Creating a name succeeds when the name is *absent*, and absence comes back.
Renaming succeeds when the old name is *present*, and a name with a sequence number and a nonce in it never comes
back. So there is one empty file, the baton, and a swap renames it from the old entry's name to the new one's.
Collection needs no care at all.

One subtlety remained. A writer may freeze between its rename and its sync, and a reader must not act on what a power
cut could take back. A reader therefore syncs the baton's folder the first time that it sees a new entry.

`crates/node/ledger/tests/embedded.rs` has four processes swap flat out, and sixty times freezes them all, swaps past
them, kills one and thaws the rest. No number was won twice.
