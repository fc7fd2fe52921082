# B1602: A node that thaws damages the list of originals (fixed)

**Found by** the project's own tests, once, on a busy machine.

**How it showed.** Within a second of a machine's thawing, every snapshot aborted with "disk/originals is damaged". The machines that shared the directory were left out, and the job waited for ever.

**Cause, by reading.** All nodes wrote that list through one draft. One that was frozen in its sync went on to rename the draft, which by then was the next node's blank one.

**Fix.** A node first gives the draft a name of its own, and removes those of others. So a late rename fails.

**Cost.** A rename and a listing for each change of the list.

**Left as it is.** A node that is frozen between opening the next draft and filling it with zeros could still write into a later list.

**Test.** `a_node_that_thaws_while_it_saves_leaves_a_later_list_alone`.
