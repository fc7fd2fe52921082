# B2500: An edit under a child's mapping of an output was missed (fixed)

**Found by** reading, when [process trees](../process-trees.md) were carried over.

**How it showed.** A child had mapped a file of the job's own, and had closed its descriptor. After a loss the redone work wrote the file again, and two snapshots committed. Then a script edited the file,
before the child had read it again. The job ended with 0 and `2 2`, where `3 2` is right. With the mapping in the rank's main process, the job stopped with 65.

**Cause.** Loads have no notes, so a file stays watched for as long as it is mapped at each cut. Only the leader's mappings were counted.

**Fix.** The members already tell the leader what they have mapped, and those files now count too.

**Test.** `an_edit_of_an_output_that_a_child_has_mapped_stops_the_redone_work`.
