# B984: Tidying the working directory harms the journal (fixed)

**How it showed.** After `chmod -R g+rwX .`, the next loss stopped the run with 65, and the message named no cure. After a restore and
`find . -type d -empty -delete`, every snapshot aborted. `find . -xtype l -delete` removed undo records.

**Cause.** The journal [lies beside the files](../journal-beside-the-files.md), also on one machine. 4b149fb3 kept it in `--dir` there, and was not harmed.

**Fix.** The only empty directory that mattered was the gate, which now holds a link. A rollback first takes others' right to write from each of the journal's directories in which all is the user's own.
The general check had refused them for their pins, which are hard links. The tests are the forms `empty` and `chmod` of `b984_tidying_loses_the_run.py`.

`find . -empty -delete` took the empty files that say which blocks have run, and the lock files. Each now has a length of one byte, which is a hole and takes no block. The test is the form `files`.

**Cost.** Each such file takes two more calls. A rollback lists the journal once more. A colleague who may write to the job's files can also change the journal's copies of them until then.

**The links.** `find -xtype l -delete` removed the records, so the next loss stopped the run. A record is a symbolic link because that alone is made whole, and in order with the job's next change,
without a sync or a free block. Three other forms were tried outside cutline, on ext4 under load and with GNU `find` 4.9:

| A record as | Making one, µs | `find -xtype l` |
|---|---|---|
| A short link, as today | 28 | Takes it |
| A synced file | 813 | Leaves it. A change of a name makes about ten. |
| A link whose target is too long to be a name | 43, and a block each | Leaves it, with a line of error for each, and returns 1 |
| A link through a loop | Not timed | The same |

The last two rest on how one version of one program treats an error, and a test with `-e` takes them all the same. They would also have to reach some thirty kinds of link at once, since a journal that keeps its records
and loses the mark of a rollback is worse than one that is seen to be gone. They would also make the user's `find` fail. So neither was built.

**The links now lead somewhere** (`undo/src/link.rs`). In the root directory the steps `/`, `./` and `../` all stay where they are, so a target can spell any text in them and then end at `/proc/self/auxv`,
which nobody can change through a link. No request is added. We had first dismissed this as too long, without measuring: a byte takes a little over nine, and the longest target in the test's journal had 812 bytes.
A mark with no text has 15. The test is the form `links`.

The cost is one block for each record until the next commit, which made 43 µs of 28 in the trial above. It has not been timed in cutline. A record of more than 340 bytes, and no longer of more than 1,000, goes into a synced file.

**Where the spelling does not fit,** as on XFS, which allows 1,023 bytes, a record leads to a second name: a mark beside it whose name is the text in base64. The marks of the watch always do, since an open and a close
must take no block. At first both were stored bare, which brought the old loss back after an ordinary restore. Such a record takes one more call, and one for each further 96 bytes. A change of a mark takes four more. Neither was timed.

**If that fails too,** or a link other than a record meets a full disk, the bare text is stored. The journal's link `created` is first made bare too, and stays so.
A tidying then takes that link, and the journal is known to be damaged instead of being rolled back wrongly.

**So the heartbeat stays,** for that case and for `find -type l -delete`. The next commit needs none of the deleted links. Each node looks for `created` every ten seconds, and if that has gone it warns and asks for a snapshot
(`agent/tidying.rs`). The test is the form `links-then-saved`.

Two more ways were thought through. A file under the name that each link leads to would double the calls for every record. A journal that cannot be listed would keep `find` out, but also `cp -a`, `tar` and `du`, and not root.

**A second name for each link** was tried outside cutline: a hard link to one file, named like the link's target. `find -xtype l` then found none of 2,000 links, and the cost was lost in the noise of a busy ext4. On NFS it is
one more round trip for each record. That is why only the links above have one.

**Found by** independent testing of the files.

## A job script that clears its links

A review of the known bugs showed that `find . -type l -delete` before `cutline run` lost a suspended run. The first fix copied all links into one file at a suspension, which took a walk through the journal and
did nothing for a job that was running or had been killed.

**The links are now regular files,** and that copy is gone. [links-that-are-files.md](../links-that-are-files.md) has the options and the price. The spelling above remains for the few links that are still symbolic.

**Tests.** Both forms of `b984_relinking_inputs_loses_a_suspended_run.py` and of `b984_links_are_deleted_while_the_job_runs.py`, and `a_rollback_is_right_although_every_symbolic_link_of_the_journal_has_been_deleted`.
