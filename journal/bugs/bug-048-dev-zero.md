# B48: A private mapping of `/dev/zero` came back as zeros

**How it showed.** Every cell of such a field was zero after a restore, and the job ended with 0.

**Cause.** The mapping was taken for a data file. The device's size is 0, so an empty file was laid over the restored
bytes.

**Fix.** It is anonymous memory. And only a regular file's size is believed.

**Test.** `a_private_mapping_of_dev_zero_is_ordinary_memory` in `process_habits.rs`.

**Cost.** None.

**Found by** the review of the ranks, at 493d1ef.
