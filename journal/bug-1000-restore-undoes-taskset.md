# B1000: A restore undoes a wrapper's `taskset` (open)

**Found by** a search for the bugs of the [work that did not land](work-that-did-not-land.md).

**How it shows.** A model behind `taskset` counts more processors after a restore. The checkpointer's processors stand for the rank's, and the wrapper has narrowed those too, so no thread looks bound.

**Fix.** None has been built.

**Test.** `open/b1000_restore_undoes_taskset.py` among the known issues.
