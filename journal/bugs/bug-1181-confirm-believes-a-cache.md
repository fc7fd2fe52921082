# B1181: `confirm` believed its own client's stale cache (fixed)

**Found by** independent testing on a file server.

**How it showed.** Lost work made a marker, and a rollback on another machine removed it. `cutline confirm -- test -e jan.done` looked again, got the marker from its machine's cache of names, and returned 0 at the next commit.

**Cause.** Only a machine that took on ranks was made to forget what a rollback had changed. And that went by a fresh look at each directory, which tells a FUSE client nothing of the names in it.

**Fix.** `confirm` does the same before each look, for every rollback whose list the journal still has (`rollback/caches.rs`). On FUSE the list also has each changed name.
The kernel is made to ask the server about it by an attempt to link the root directory there, which cannot succeed. Restored ranks gain from that too.

**Options.** Waiting until the restore is older than the caches would be a guess at a mount's options.

**What is left.** A list goes at the first commit after the *next* rollback, so two losses and a commit within a cache's life are not covered.
Nor is a cache inside a FUSE client's own process, or a kernel that does not ask again for an exclusive creation. `files --settled` needs nothing: a stale size only keeps a file off its list.

**Cost.** After a restore on a file server, each `confirm` makes a round trip for each path that the rollback has changed. On FUSE a restore makes two more for each name. Neither was timed.

**Test.** `confirm_does_not_take_lost_work_from_its_machines_cache`.
