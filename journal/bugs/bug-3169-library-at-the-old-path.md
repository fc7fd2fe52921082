# B3169: A moved run loads another user's library (fixed)

**Found by** independent testing of moved runs. A second user made the old directory anew, and their library ran as the job's user.

**Cause.** The loader opens `LD_LIBRARY_PATH` by itself, so it was never translated.

**Fix.** No path is translated any more. The kernel leads [the old name](../old-names.md) to the run, or the resume is refused. The name and the links on the way must be the user's or root's, and so must a directory on the way that anybody could have made.

**Test.** `a_moved_job_is_refused_if_another_user_has_its_old_name_or_the_directory_above` in `tests/tests/launch/security.rs`.
