# B1745: An input that grows during a repeated open makes the next loss stop the run

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A model read a small list twice, and a script appended during the second open. After a loss the run stopped with 65.

**Cause.** One note stands for both opens, and said that the file had been closed. So both got the short copy.

**Fix.** They get the file itself, with its former ends, if a read of that version has reached beyond the copy. Marking the note as open again would cost a sync at every close.

**Cost, counted and not timed.** The rank's log is read once more for each input that has grown.

**Test.** `fixed/b1745_log_that_grew_while_it_was_read.py`.
