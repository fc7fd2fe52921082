# B1173: A full disk for kept files ends the run

**Found by** a review of the limits that the documents admit.

**How it showed.** After a loss the job made a file again, and the place for its copy stayed full for over 50 s. The run stopped with 65.

**Cause.** Those copies, and a rollback's, had a time limit that no other wait for room has.

**Fix.** Both wait for as long as it takes, with a warning each minute. A full archive is not waited for; see B1341.

So does a file that has come back beside its name just as its block ends (`room_for_a_file_that_comes_back_beside_its_name_at_the_end_is_waited_for`).

**Cost.** A job whose place stays full keeps its machines, without commits, until somebody makes room or stops it.

**What failed on the way.** That test failed once under load: the job ended with 0 and did not wait. The agent's regular look had taken the news of the file, found no room for its copy, and forgotten it.
The news now stays in the journal until there is room, so each look tries again and the block's end waits.

**Tests.** `copies_that_the_named_place_has_no_room_for_are_waited_for`, and `room_for_a_file_that_has_come_back_beside_its_name_earlier_is_waited_for`, which holds the job until the regular look has had the news.
