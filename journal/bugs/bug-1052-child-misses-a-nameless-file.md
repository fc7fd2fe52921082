# B1052: A restored child looked for a nameless file that it did not need (changed, and never reproduced)

**How it showed.** `hard_links_and_attributes_come_back_from_a_journal_on_another_file_system` stopped once, at a restore. The cut had fallen while a shell was removing one name of a file that it had inherited.
That shell failed with "cannot open a file without a name again", after its leader had opened everything.

**Cause, by reading.** The shell had noted the file as nameless, and the leader had found it by another name, so the journal held no copy. The shell looks at such a copy only to leave its link out of the count.
Two runs that were built to show this did not.

**Change.** A missing copy is no error at that look. A process that has to open it still fails. There is no test.

It could not have given a wrong result, since the restore stopped. [B1053](bug-1053-journal-stays-after-the-end.md) was found in the same run.
