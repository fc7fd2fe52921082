# B1661: After two rollbacks, an input that the job had written passes for changed by somebody else (fixed)

**Found by** the random program of `tests/generated/wander.py`, seed 334.

**How it showed.** The job extended a file on another file system than the journal, and removed it after a commit. After one loss and a kill, the command was refused with 2: "computed from other inputs".

**Cause.** The lists of outputs know the file by its identity. Each rollback made it again as another file, and the second removed the record that led from the first identity to the next.

**Fix.** Before each rollback, what the listed files have become so far is noted beside the lists.

**Cost.** A rollback reads the lists once more, and makes two syncs if an earlier one has made a listed file again. Neither was measured.

**Test.** `b1661_twice_rebuilt_file_passes_for_an_input.py`.
