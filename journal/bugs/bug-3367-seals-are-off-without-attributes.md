# B3367: Without `user.` attributes, seals are silently off (fixed)

**Found by** independent testing of the promises that no record had judged.

**How it showed.** On ramfs, a restore undid a script's `chmod`, where tmpfs gave 65.

**Cause.** `EOPNOTSUPP` was taken for success.

**Fix.** There, each attribute of a witness is a small file beside it (`seals/attribute.rs`). Keeping the seal in the witness itself was thought through first, but the watch of mapped files takes a write to the witness for the end of a call.

**Cost.** On such file systems, a seal takes a block, and some five more calls.

**Test.** `a_file_system_without_extended_attributes_has_seals_too`.
