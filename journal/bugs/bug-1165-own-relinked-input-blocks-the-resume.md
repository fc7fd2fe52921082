# B1165: A job that has moved its own link to an input is not resumed (fixed)

**Who found it.** Independent testing of a job that is alone with its files.

**How it showed.** The job reads `forcing.nc`, runs `ln -sf feb.nc forcing.nc`, and is suspended before it reads that. The same command stopped with 2, for an input that had been changed.

**Cause.** A new command asks only whether the job has handled the file that the path leads to now. It has not touched February's.

**Fix.** A snapshot that finds another file at an input's path asks the journal about each link and directory on the way. If the job has put one there since the last cut before the read, that path is no input until it is read again.

**A first idea that fails.** To ask at the resume whether the job has handled a link on the way. The lists have no identity of a new link, and a link that the job makes once at its start would excuse every later edit of its target.

**Cost.** A few lookups at each snapshot, for each input whose path leads to another file.

**Left as it is.** If the job makes a link, reads through it, and somebody replaces the target before the next snapshot, a resume no longer asks about that. The job has by then run on with the old version, as a plain run does.
By reading, a resume is still refused if the job points a link away just before a cut, and back before the snapshot has looked.

**Test.** `the_jobs_own_move_of_a_link_raises_no_alarm_and_what_another_of_its_links_leads_to_is_still_an_input`.
