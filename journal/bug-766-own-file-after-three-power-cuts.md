# B766: After three power cuts in a row, the job's own file passed for a delivery (open)

**How it showed.** In the check of the promises (seed 71018), the power was cut three times with no commit in between. Every resume then stopped with 65: "another file was delivered under that name after the job had removed one".
Nobody but the job had touched that directory.

**What is known.** The name was absent at the commit. Each life made the file, emptied it and wrote it again two steps later, and read it. The first life also went on to swap its directory with another.
Two resumes got that far without a stop. So it is not the case of [B644](bug-644-own-file-in-a-renamed-directory.md), where the first one stopped.

**Left open.** The cause is not known, and no test shows it. `--exclude` with that path, as the message says, turns the check off for it.
