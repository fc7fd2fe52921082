# B831: Ranks that read a staged input in fixed turns are stopped if their messages hold a timer (open)

**How it shows.** Each month another rank, always the same one, reads the forcing, which a script stages under one name. Before that the ranks exchange something that differs from run to run, such as their timers.
A rank is killed after the next month has been staged. The run stops with 65 and advises `--fresh`, although the work is shared out just as before. A resume may stop again.

**Cause.** `check_context` takes an open to be for another task if the checksum of the starts of the messages that the rank has received differs from the lost work's.

**Left open.** In a task farm only the contents of a message tell the task, so no small change would keep that stop ([B21](bug-021-redone-work-reads-other-inputs.md)) and drop this one. None was built.
Give each month's input a name of its own. The case is `b831_ranks_that_take_turns_are_stopped.py`.

**Found by** the check of the promises, with seeds 91105 and 91109.
