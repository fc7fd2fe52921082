# B1361: Once the job has moved a link on the way, redone work is shown a script's later delivery (fixed, never released)

**Who found it.** Independent testing of the fix of [B1162](bug-1162-own-link-shows-the-future.md).

**How it showed.** The job points `current` at February, and reaches its inputs by `in -> current`. After a loss it saw a flag that a script had delivered there since, with exit code 0.

**Cause.** That fix had every caller of `Own::has_moved` ask about each link on the way. So all behind such a link passed for the job's own, although the link led where it had led in the lost work.

**Fix.** Looks, listings and opens go by the entry at which the path ends ([B990](bug-990-exchanged-directory-is-listed.md)). Only they ask about the links in between. The sources of renames and links ask as they did before. It costs nothing.

**Test.** `nor_what_lies_behind_a_link_that_it_has_moved`.
