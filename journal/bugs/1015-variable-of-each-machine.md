# B1015. A variable that differs between machines stops a resume

Sixteen machines each ran their own `cutline run --join`, and their start script set a variable to the machine's number. Blocks moved to spares without complaint.
After a power cut of all, the same commands returned 2: "the variable … has another value". The commit was intact, and with `--ignore-env` the job went on to the right end.

A block keeps the environment of the machine on which it started. A new command holds that against the environment of the machine that has the block now.
Values that hold the host's name are exempt, and a bare number is not.

**Not fixed.** A moved block could adopt its spare's environment. But a spare may have been started with another setting of the model. If all machines then get that setting,
the job would resume in silence with results of the old one. The stop is the safe side. Its message names `--resume`, which also works, and should name `--ignore-env` too.
