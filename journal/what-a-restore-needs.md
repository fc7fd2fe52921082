# A restore needs nothing that the running job did not hold

**The problem.** Nine kinds of program were told "committed", and no restore could load the commit. No later version can rescue such a commit, since the code that fails is in the image.
The existing tests held none of these states.

**Options.**

- *A check at the cut for each need of a restore.* That is a second restorer, and the one check of this kind, for process groups, had already drifted (B3148, B3324).
- *A rehearsed restore beside the running job.* It cannot work, since reopening needs rewound files and the live ranks' locks.
- *Take the needs away.* This was chosen. Numbers are reserved first, descriptors are placed one at a time, and limits come last. For sessions and groups, the cut makes the plan that the restore follows.

Memory cannot be treated so, because processes share no pages after a restore. There the cut counts (B3220).

**The writer follows a like rule.** It holds nothing of the program's after the thaw (B3145), and needs nothing of it (B3135, B3026). So the check of mapped files has moved into the clone,
which ends the image only if it passes. Reporting to the agent by a new message was not needed: an image without its end was already refused.

**The generator.** `tests/programs/process/random_state.c` makes a tree of up to forty processes with random sessions, groups, zombies, limits, descriptors and mappings. Each seed is suspended, resumed, saved again,
killed and compared with a plain run. Its first seven seeds found B3470 and B3471.

**What it costs.** The pause now includes the clone's first moment, in which it closes descriptors. A `fork` waits for the checkpointer's rest (B3110).
