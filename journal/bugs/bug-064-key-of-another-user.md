# B64: Another user's key file was accepted

**How it showed.** A colleague put a key of their own in the place of `job.key`, held the `open` up with a lease, and
closed the mode before it was looked at. They joined the job as a spare and were sent its memory.

**Cause.** Only the mode was checked.

**Fix.** The open descriptor must belong to the user or to root, and must not have been reached through another user's
link. The `open` does not wait for a lease or for another user's pipe. `--key <(...)` still works. The examples keep the
key in the home directory.

**Test.** `a_key_that_another_user_owns_or_has_linked_to_is_refused` in `crates/node/net/tests/keys.rs`.

**Cost.** A path to the key that leads through a colleague's symbolic link is refused, as it is for `--dir`.

**Found by** the review of security, at 493d1ef.
