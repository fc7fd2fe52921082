# B900: A new command can still miss an edit of an input that the job has renamed, linked or given another mode

**How it shows.** The job renames `staged` to `input` and reads it. The user edits that in place while the job runs, and a snapshot commits. A new command goes on with the old values and ends with 0,
where for any other input it stops with 2. The result is right for the version that was read.

**Cause.** This is what the fix of [B863](bug-863-edit-of-a-renamed-input.md) leaves. The job may have written the file itself, by a hard link that it has removed since, and the lists of outputs go by names.
So a file that a snapshot has found changed in place still counts as the job's. By reading, so does one that the job renames again after the edit, and one that is large or has no hash when a restore finds
its time of change moved, or whose edit has kept its size and its time.

**Fix.** The lists now say by identity which files the job has written; see [the-same-is-proved.md](../the-same-is-proved.md).

**Found by** a developer, while fixing B863.
