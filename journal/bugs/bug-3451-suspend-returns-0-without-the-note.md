# B3451: `suspend` returns 0 for a snapshot that the archive does not offer (fixed)

**Found by** independent testing of the operator's commands.

**How it showed.** The archive became full between the pieces and the note. `suspend` returned 0, and `status` showed the snapshot as archived.

**Cause.** Both went by the pieces.

**Fix.** They go by the note.

**Test.** `a_suspension_is_archived_only_with_its_pieces_and_its_note` in `user_requests.rs`. The window itself is a race.
