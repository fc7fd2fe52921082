# B499: A command that was started on a full disk named no path and no cure (open)

**How it showed.** The promise check, seed 44028. After a suspension the command was started on a disk that had just been filled. It left with 69 and only
"No space left on device (os error 28)". The next one resumed the job, which ended right. The check counts the 69 itself as a broken promise.

**Cause.** Not traced. Some write at the start lacks the context that B82 gave to the others.

**Left open.** No fix has been tried.
