# B1615: Redone work lists or enters the directory at which a link points now

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A script stages each month in a directory, and points `current` there. The model lists or enters `current`. After a loss every step got the last month, and the job returned 0.

**Cause.** Listings and relative paths are numbered by the directory's real path. The new directory had no notes, and nothing compared the directory that the link led to.

**Fix.** A look's note has the directory to which a link has led. If somebody has pointed the link elsewhere, the redone `open`, `chdir` or `stat` goes to the old directory, and the run stops if that has gone.

**Cost, counted and not timed.** One `readlink` for each first look at a directory.

**Tests.** `a_look_that_tells_the_model_when_to_reload_does_so_at_the_same_step`, and `fixed/b1615_link_to_a_directory_shows_the_future.py`.
