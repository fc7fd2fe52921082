# B1741: A look that races with a script's `rm` gets no note

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A script staged inputs by `rm` and `mv` while the model polled by `stat`. At one redone look the model saw the newest version, skipped those in between, and returned 0.

**Cause.** The note is made from a second look. If that found nothing, the first was counted without a note.

**Fix.** The program's call is made again, up to eight times.

**Cost, counted and not timed.** A `stat` that succeeds only by its relative path, as below a directory that the user may not search, is made nine times.

**Test.** `fixed/b1741_look_during_a_removal_has_no_note.py`.
