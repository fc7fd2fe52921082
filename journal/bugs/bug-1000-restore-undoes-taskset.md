# B1000: A restore undoes a wrapper's `taskset`

**Found by** a search for the bugs of the [work that did not land](../work-that-did-not-land.md).

**How it shows.** A model behind `taskset` counts more processors after a restore. The checkpointer's processors stand for the rank's, and the wrapper has narrowed those too, so no thread looks bound.

**Fix.** The agent tells the rank which processors it was started on, and threads are compared with those. A thread that had gone beyond them gets the very same again if the machine grants them all.

**Cost.** Ranks that a wrapper has bound to one core number share that core if they come to one machine.

**Test.** `tests/known-issues/fixed/b1000_restore_undoes_taskset.py`.
