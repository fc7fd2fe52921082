# B1787: A lasting read error leaves an output out of `files --settled` (fixed)

**Found by** independent testing of the operator's tools. [Its first fix](bug-1785-wrong-answers-of-four-commands.md) only made the nodes try again.

**How it showed.** While every look at one output gave `EIO`, the command returned 0 without that file. If the nodes had met the errors as the job ended, it was left out for good.

**Cause.** Each look behind the list took any error for absence.

**Fix** (`agent/outputs.rs`). A disk that fails has not said that a file is gone. A snapshot or a restore fails at such a look, as at any other error of the disk, and so does the command while the job runs.
The last list keeps a file that cannot be looked at. A block that cannot list its last outputs, also for want of room, leaves a mark. The job then ends with 0 and no list, and the command says that there is none.

**What failed on the way.** Errors at a snapshot gave no short list in a test even before the fix, so that change rests on reading.

**Cost.** One more look for each block and journal at the job's end. One unreadable output holds an archiver up for all files.

**Test.** `b1787_unreadable_output_is_left_out.py`, in three forms.
