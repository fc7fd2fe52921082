# B3365: On FUSE, a power cut just after a commit loses the run (fixed)

**Found by** independent testing of the promises that no record had judged.

**How it showed.** The resume gave 65, since the mark of the commit had gone from the journal.

**Cause.** The mark was made durable only by a sync of its directory. The kernel reports success for that if the FUSE program has no such operation.

**Fix.** In cutline's own directories on FUSE, `sync_names` also syncs a new file, as on Lustre. FUSE has no nameless files, so this is not done in the job's directories, where the name could show. Their names become durable with the commit's mark, if the server writes names in order.

**Cost.** One small file is made, synced and removed for each sync of a directory of the archive, the store or the marks on FUSE.

**Test.** `a_commits_mark_and_a_deferred_commands_output_are_synced_by_themselves`, in `files/file_servers.rs`.
