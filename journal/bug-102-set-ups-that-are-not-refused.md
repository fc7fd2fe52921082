# B102: Some set-ups can give wrong files, and are not refused (open)

**How it shows.** It was found by reading: undo records that are purged with their notes, a power cut under ext4 without a journal, and an own disk without extended attributes that loses its journal and `--dir`. Kernels before 5.11 are now [B113](bug-113-raw-calls-on-old-kernels.md).

**The cause.** In each, the rollback has no way to notice what is missing.

**Not fixed. What is left to try:** Ext4 without a journal is too common in virtual machines to refuse. Sync each record there, as on other local file systems.
