# B1972: One `files --settled` lets a second answer pass for the next (open)

**Found by** independent testing of the fixes to redone work.

**How it shows.** The lost work had written a request, and not yet looked for its answer. Somebody lists the settled files once. The job ends wrongly with 0, as at 882756b8.

**Cause.** The fix for B1950 begins no watch at a first wait once any script has asked (`second_answers.rs`).

**Fix.** None has been tried.

**Test.** `open/b1972_second_answer_passes_after_a_listing.py` among the known issues.
