# B2016: After a run by ssh, `files --settled` has no list (open)

**Found by** independent testing of the operator's tools. 882756b8 has it too.

**How it shows.** The job has ended with 0. The command returns 2, and advises asking on a host, where the default `--dir` is gone. An archiver then leaves the last files where they are.

**Cause.** Each host keeps the list in its own directory, and sends only the record back.

**Not built.** The hosts could send the list too. It would have to tell shared files from those on a host's own disk, or an unrelated file of the same name on the command's machine would be listed.

**Test.** `open/b2016_no_list_of_files_after_a_run_by_ssh.py`, which is expected to fail.
