# B1972: One `files --settled` lets a second answer pass for the next

**Found by** independent testing of the fixes to redone work.

**How it shows.** The lost work had written a request, and not yet looked for its answer. Somebody lists the settled files once. The job ends wrongly with 0, as at 882756b8.

**Cause.** The fix for [B1950](bug-1950-first-wait-stops-the-run.md) began no watch at a first wait once any script had asked.

**Fix.** The watch begins there too, and ends when `confirm` or `--settled` has told a script of a commit that has the redone request. A script that waits for commits has done so before its second answer.
The journal notes the newest such commit.

**Left open.** Nothing says which script has asked. If an archiver hears of that commit between another script's two answers, the calls are those of a sound script. That is listed under [B138](bug-138-answer-to-a-repeated-request.md).

**Cost.** After a restore, two syncs for each commit that a script is told of. Two deliveries under such a name stop the run if scripts have asked only before the loss.

**Tests.** `fixed/b1972_second_answer_passes_after_a_listing.py`, and B1950's for the sound script.
