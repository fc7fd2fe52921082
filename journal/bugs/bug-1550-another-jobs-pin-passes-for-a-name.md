# B1550: An abandoned job's journal in `$TMPDIR` stops another job for good (fixed, never released)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md).

**How it showed.** A job was killed with `$TMPDIR/scratch` open. Another job moved into that directory with a file of the same name, and stopped with 65, again and again: "has other names (hard links)".

**Cause.** The first job's journal still had a pin of the file, and a count of names left out only the pins of the job's own journal.

**Fix.** In the real `$TMPDIR`, the pins in the user's other journals are left out too. The leftover file is then overwritten, as a plain run would overwrite it.

**What failed on the way.** It does not show if the first job has closed the file, since a copy then takes the place of the pin.

**Cost.** `$TMPDIR` is listed whenever the names of a file with several links are counted. That was not measured.

**Test.** `the_pins_of_an_abandoned_job_are_no_names_of_a_file`.
