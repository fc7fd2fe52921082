# B2301, B2305: A lower limit stayed for good, and a raised one was ignored (fixed)

**How it showed.** One stay under a hard stack limit of 8 MB lowered a rank's limit in silence, and the next commit saved that. Back under the first limit, the model died with 139 (B2301).
And a model that had overflowed its stack died again under `--retry` with a higher `ulimit -s`, because the restore put the old limit back (B2305).

**Fix.** The image keeps, for each soft and hard limit, what is wanted, what was granted, and whether it came from the command (`image/src/process/limits.rs`).

- A limit that is still what the last restore granted keeps what was wanted.
- A limit that equals the agent's counts as the command's. At a restore it rises to the new agent's, if that is higher. It never follows a lower one, unless the hard limit forces that.
- A limit that the program or its wrapper has set to anything else stays.
- If a machine cannot grant the limit on the stack, the address space, data or file size, a warning says so.

**Not chosen.** Noting each `setrlimit` would miss a wrapper's `ulimit` before an `exec`, and `prlimit` from outside. Refusing a machine with a lower hard limit would stop runs that never need the higher one,
and a model that does die there leaves its commit usable.

**Left as it is.** A program that sets a limit to the very value that the command gave it follows a later raise. A program that calls `exec` on the poorer machine forgets a limit that its wrapper had wanted.

**Test.** `a_limit_comes_back_after_a_stay_under_a_lower_one_and_follows_a_higher_one`.
