# B1161: After a power cut a read ends early (fixed)

**Who found it.** Independent testing of a job that is alone with its files, by a program of random calls.

**How it showed.** The job reads a file of 400,000 bytes, rewrites it with 80, and later reads it under another name. After power cuts the redone first read got 80 of the old bytes, and the run ended with 0.

**Cause.** That of [B1160](bug-1160-power-cut-shows-a-files-future.md). The file passed for an input, so the sighting of its end at 80 bytes was kept. Among the sightings under a file's several names the shortest counts as the next,
since an input only grows. The whole file then passed for one to which somebody had appended.

**Fix.** That of B1160, at no further cost. The job's own files have no sightings in redone work.

**Test.** The second half of `a_file_that_the_job_has_read_and_then_written_is_its_own_after_a_power_cut`.
