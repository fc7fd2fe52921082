# B1170: A rollback turns holes into data (fixed)

**Found by** independent testing of the job's files.

**How it showed.** Lost work had written into a hole. The redone `tar --sparse` made 143,360 bytes and not 10,240.

**Cause.** The journal knew only that the old bytes were zeros, and the rollback wrote them.

**Fix.** When old bytes of a sparse file have a page of zeros, their holes get a record of their own (`holes.rs`). The rollback punches them, if it reads zeros there once the bytes are back.

**Options.** Punching all zeros would have turned written ones into holes. A field in the record of the bytes would have changed its format.

**Left as it is.** The holes stay filled on a file system that cannot punch, and if their record found no room or was lost with the power.

**Cost.** Not measured: one `fstat` for each saved range with a page of zeros. In a sparse file also a few `lseek` and one link in the journal.

**Test.** `a_hole_comes_back_as_a_hole_and_written_zeros_as_data`.
