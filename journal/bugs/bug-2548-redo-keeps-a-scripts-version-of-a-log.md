# B2548: After a power cut, `--if-taken redo` keeps the start of a script's version of a log (open)

**Found by** independent testing of the cures that stops offer.

**How it shows.** A script overwrites a log in place, and the power is cut. The resume stops, and offers `--if-taken redo`. With that the rollback only cuts the log back, and the run ends with 0 and a log that begins with the script's bytes.

**Cause.** Near a power cut every file counts as the job's own, and the broken [seal](../seals.md) is asked only whether to stop. Without the power cut the script's version is set aside, and the log is rebuilt.

**Fix.** None has been built. A broken seal should make the verdict `Foreign`, unless the log's committed bytes are proved to be intact, as they are after a colleague's line.
