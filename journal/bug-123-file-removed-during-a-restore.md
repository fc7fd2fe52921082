# B123: A script that removes a file during a restore can end the run (open)

**How it shows.** The check of the promises saw it twice, beside scripts that take files before they are settled. With seed 28248 a script removed a history file half a second into a restore that followed a power cut, and every try then stopped with 65. With seed 28229 one resume stopped with 65 and advised `--fresh`, but the next went on and ended right.

**The cause.** It has not been traced. The removal seems to fall inside the rollback, before the file has been pinned again.

**Not fixed. What is left to try:** Reproduce it with a removal at each step of a rollback. It has no test yet.
