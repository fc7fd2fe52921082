# B952: A second answer with two names passed behind anybody's link

**How it showed.** A script kept a hard link of each answer, and the job reached them through a link of the user's. It took the second answer for the next, and ended with 0.

**Cause.** The fix of [B931](bug-931-pin-looks-like-a-second-answer.md) took any name that the job had removed, behind any link, for a link that the job had made.

**Fix.** The name that the job has changed must itself be a symbolic link.

**Test.** `and_one_with_two_names_behind_a_link_that_the_job_has_not_made`, in `redone_inputs`.

**Cost.** None.

**Found by** an independent tester who attacked the fix of B931.
