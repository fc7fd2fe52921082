# B460: After a power cut, threads that made their file again stopped the run

**How it showed.** Four threads open one output with `O_RDWR | O_CREAT`, and each writes its part. After a power cut the resume stopped with 65, in three runs of four: "the job has
put another file there this time". No other program had touched the file.

**The cause.** The cut had taken the note that the job had made the file, and had left the log of its opens. So the redone work compared the file with what the lost work had read,
until this incarnation's notes showed it to be the job's. Two races spoilt that. A thread that had found no file took another thread's later verdict, "the job's own", as a
confirmation of its own. And a thread could judge the file between its creation and the note of that.

**The fix.** Only the same verdict confirms. A file is noted before it is written to, so an empty one is judged again, for up to ten seconds. To take every file under a name that the
job has made for the job's would have been shorter, but a script's answer under such a name would then pass unnoticed.

**The test.** `threads_may_make_their_file_again_together_although_its_notes_are_lost`, in `crates/node/files/tests/power_cuts`.

**What it cost.** If the empty file really is somebody else's, the stop comes ten seconds later.

**Found by:** not recorded.
