# B984: Tidying the working directory harms the journal (open)

**How it showed.** After `chmod -R g+rwX .`, the next loss stopped the run with 65, and the message named no cure. After a restore and
`find . -type d -empty -delete`, every snapshot aborted. `find . -xtype l -delete` removed undo records.

**Cause.** The journal [lies beside the files](../journal-beside-the-files.md), also on one machine. 4b149fb3 kept it in `--dir` there, and was not harmed.

**Left open.** Missing empty directories could be made again, and the message about modes could name `chmod -R go-rwx`. Lost records have to stop the run.
