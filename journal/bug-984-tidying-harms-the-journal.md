# B984: Tidying the working directory harms the journal (partly fixed)

**How it showed.** After `chmod -R g+rwX .`, the next loss stopped the run with 65, and the message named no cure. After a restore and
`find . -type d -empty -delete`, every snapshot aborted. `find . -xtype l -delete` removed undo records.

**Cause.** The journal [lies beside the files](journal-beside-the-files.md), also on one machine. 4b149fb3 kept it in `--dir` there, and was not harmed.

**Fix.** The only empty directory that mattered was the gate, which now holds a link. A rollback first takes others' right to write from each of the journal's directories in which all is the user's own.
The general check had refused them for their pins, which are hard links. The tests are the forms `empty` and `chmod` of `b984_tidying_loses_the_run.py`.

`find . -empty -delete` took the empty files that say which blocks have run, and the lock files. Each now has a length of one byte, which is a hole and takes no block. The test is the form `files`.

**Cost.** Each such file takes two more calls. A rollback lists the journal once more. A colleague who may write to the job's files can also change the journal's copies of them until then.

**Left open.** `find -xtype l -delete` still removes the records, so the next loss stops the run. A record is a symbolic link because that alone is made whole, and in order with the job's next change,
without a sync or a free block. In a file it would need a sync for each. A target that leads somewhere has room for one bit in two or three bytes, which is too little.

**Found by** independent testing of the files.
