# B2745: After a power cut, the job's own new file is replayed as an input (fixed)

**Found by** independent testing with random file calls and faults.

**Cause.** The last call of the lost work was an open with `O_RDWR | O_CREAT`, in a directory that it had just made. Its note had survived, and nothing that said that the job had made the file. The redone open found the name empty, took
the file for a delivery, and got the log's empty copy. Writes then went to that copy, so the result could be wrong too. This was read from the run's trace, since its journal was not kept.

**Fix.** Where the note says that the file was the job's own and empty, and the name is empty now, the open is made as it is.

**Test.** `fixed/b2745_own_new_file_is_replayed_as_an_input.py` puts the later log onto an earlier image of the disk. Without the fix the model does not find its own file.
