# B2542: A change of a file's owner or group was not rolled back (fixed)

**Found by** independent testing.

**How it showed.** Lost work had given a file another group, and the redone work saw that too early. If root gave an open file away, the restore stopped, because the file belonged to another user.

**Cause.** `chown` and its kin had no record, though a rollback does put back the owners of a file that has one.

**Fix.** They are journalled like `chmod`.

**Cost.** A `chown` now pins its file, and is refused where a `chmod` would be.

**Test.** `a_change_of_owners_is_rolled_back`, which runs as an ordinary user and so watches the time of change.
