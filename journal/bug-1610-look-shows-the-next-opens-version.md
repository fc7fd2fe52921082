# B1610: A model that reloads a file when `stat` shows a change gets the new version early

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A model opens its settings only if their time has changed. A script replaced them after step 2. After a loss the model reloaded at step 1, and returned 0.

**Cause.** Every look showed the version of the next open that was still to be redone, however many looks came before that.

**Fix.** That holds only for a look that had found that very version. Any other gets its own size, times and inode number again.

**Left open.** A copy of an old version has an inode number and a time of change of its own. A model that compares those can reload too early if the file was replaced twice in the lost work.

**Cost, counted and not timed.** None without a loss.

**Tests.** `a_look_that_tells_the_model_when_to_reload_does_so_at_the_same_step`, and `fixed/b1610_look_shows_the_next_opens_version.py`.
