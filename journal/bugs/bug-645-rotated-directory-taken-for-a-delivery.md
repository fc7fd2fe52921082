# B645: A file in a rotated directory passed for a delivery

**How it showed.** In the check of the promises (seeds 52108 and 52112). A model read and removed `restart/f`, and then put the directory `next` in the place of `restart`. After any loss,
every resume stopped with 65, saying that another file had been delivered. The bug came with the fix of [B21](bug-021-redone-work-reads-other-inputs.md).

**The cause.** The rollback looked for a waiting delivery at each path that the job had emptied. By then that path led into another directory.

**The fix.** A file counts only if it lies in the very directory in which the name was emptied.

**The test** is `a_file_that_comes_to_an_emptied_path_with_its_directory_is_not_taken_for_a_delivery`, in `redone_inputs`.

**Cost.** One more look in the rollback for each such file. A delivery is not recognised by this check if a script has replaced its whole directory.

**Found by** the check of the promises.
