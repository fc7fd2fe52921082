# The open bugs, and how far a fix has got

This table has every numbered bug of the [known issues](../docs/known-issues.md). Those that have become [limits](../docs/limits.md) are left out. Many are partly fixed, and the row is then about what is left.
It goes strictly by what the bug's page shows:

- **Shown impossible:** the page has an argument that no fix can exist, and it should convince a sceptic.
- **Tried and failed:** a fix for what is left was built, and did not work or did more harm.
- **Not reached:** anything else. That includes a fix that was only thought through and rejected, one that would cost speed or stop some sound runs, and a weaker argument.

| Bug | What is left is | Why |
|---|---|---|
| [B3](bugs/bug-003-model-writes-into-converted-file.md) | not reached | Logs whose appends have raced, and an unread log on FUSE and SMB. [Receipts](receipts.md) check all else that is made again. |
| [B4](bugs/bug-004-marker-comes-twice.md) | not reached | Removals at a cut, long after a rollback, on own disks and of a block that has ended. Nothing was built for those. |
| [B11](bugs/bug-011-job-walks-into-its-journal.md) | not reached | Argued only: the removal could be pretended, at a price. |
| [B18](bugs/bug-018-colleagues-lines.md) | not reached | Argued only: on a file server a dead client's own last line leaves the same bytes, and a note for each line would cost three requests. |
| [B20](bugs/bug-020-settled-list-missing.md) | not reached | Argued only. The list could be kept where a slow host still finds it. |
| [B21](bugs/bug-021-redone-work-reads-other-inputs.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B44](bugs/bug-044-promises-that-cannot-be-kept.md) | **shown impossible** | For one machine with one spare: if the survivor of two could go on, both would after a cut, and would write the same files. |
| [B44](bugs/bug-044-promises-that-cannot-be-kept.md) | not reached | For a step with no archive on other nodes. |
| [B52](bugs/bug-052-restore-needs-more-memory.md) | not reached | Nothing was tried. |
| [B67](bugs/bug-067-forged-record-in-site-etcd.md) | **shown impossible** | Whoever can delete the ledger's record again and again lets no commit through, whatever the nodes do. |
| [B70](bugs/bug-070-cheap-denials.md) | not reached | Argued only, and not for every place in which the link could lie. |
| [B72](bugs/bug-072-moved-directory-false-alarm.md) | not reached | Found by reading. Nothing was tried. |
| [B79](bugs/bug-079-hung-archive.md) | not reached | No program can end such a thread, but the command could return if another process wrote the archive. That was not built. |
| [B81](bugs/bug-081-deleted-files-fill-the-disk.md) | not reached | Many ranks that each delete little, and file systems that never overwrite in place. Nothing was built for those. |
| [B84](bugs/bug-084-touched-large-input.md) | not reached | Argued only. Waiting for the hash would do, and delay the first commit. |
| [B88](bugs/bug-088-rank-kills-its-group.md) | not reached | Its page has an experiment, but no fix was built. |
| [B95](bugs/bug-095-pause-of-large-ranks.md) | **tried and failed** | Priorities, rests and other stores all left the pace at 27 to 51%. Binding to cores was not tried, and the one long pause was not traced. |
| [B96](bugs/bug-096-first-write-on-a-file-server.md) | **tried and failed** | Six changes were built. The tests still failed, and one change brought B664, so all were taken out. |
| [B100](bugs/bug-100-returning-nfs-client.md) | not reached | Argued only: a late creation names only the job's directory. A shared log with unknown hard links is left too. |
| [B102](bugs/bug-102-set-ups-that-are-not-refused.md) | **tried and failed** | Syncing the records' links does not save them. Other disks are refused, but not the root disk or a container's. Withdrawing the mark after a whole sync is untried. |
| [B138](bugs/bug-138-answer-to-a-repeated-request.md) | not reached | Argued only: each case that is left makes the calls of a job that has to go on. |
| [B139](bugs/bug-139-rmtree-across-a-cut.md) | not reached | A spare's own directories beyond the last 32, of which no journal knows. |
| [B420](bugs/bug-420-loop-one-segment-behind.md) | not reached | Argued only: such a command looks like a replacement's. |
| [B422](bugs/bug-422-launcher-is-lost.md) | not reached | No fix has been tried. It would be a new feature. |
| [B453](bugs/bug-453-slurm-node-without-its-directory.md) | not reached | Partly fixed. Its page has the rest. |
| [B493](bugs/bug-493-needless-copies-and-warnings.md) | not reached | Only one way to it has been traced, and no fix was built. |
| [B494](bugs/bug-494-snapshots-stay-in-a-hung-archive.md) | not reached | Argued only: it takes a process that outlives the command. |
| [B499](bugs/bug-499-full-disk-names-no-path.md) | not reached | Partly fixed. Its page has the rest. |
| [B600](bugs/bug-600-spare-left-out-for-a-flag.md) | **tried and failed** | A survey in advance grew stale and gave a wrong result, and was taken out. |
| [B665](bugs/bug-665-rank-waits-for-others-notes.md) | not reached | Partly fixed. Its page has the rest. |
| [B674](bugs/bug-674-same-delivery-twice-beside-an-archiver.md) | not reached | B670 narrowed it. Sparing more names would bring B138 back, and was not built. |
| [B675](bugs/bug-675-true-copy-that-nobody-had-read.md) | **tried and failed** | As for B600. |
| [B722](bugs/bug-722-killed-for-memory-beside-a-reserve.md) | **tried and failed** | A reserve that the kernel could take back refused sound jobs, and was taken out. |
| [B765](bugs/bug-765-greedy-script-stops-the-run.md) | not reached | Seen once, and not traced. |
| [B831](bugs/bug-831-ranks-in-turns-are-taken-for-a-farm.md) | not reached | Argued only: dropping the stop would let a task farm read the wrong input. |
| [B833](bugs/bug-833-waiting-delivery-stops-the-run.md) | not reached | Partly fixed. Its page has the rest. |
| [B834](bugs/bug-834-lines-during-a-rollback.md) | not reached | Four ways were weighed for a log that another program holds open, and none was built. |
| [B846](bugs/bug-846-window-is-not-served-outside-mpi.md) | not reached | It takes a thread inside the MPI, which was not built. |
| [B971](bugs/bug-971-cluster-killed-at-its-end.md) | not reached | Partly fixed. Its page has the rest. |
| [B972](bugs/bug-972-node-dies-while-it-removes-the-journal.md) | not reached | Partly fixed. Its page has the rest. |
| [B980](bugs/bug-980-listing-of-tmp-stops-the-run.md) | not reached | Partly fixed. Its page has the rest. |
| [B982](bugs/bug-982-open-input-grows.md) | not reached | An edit that is put back with its time, beside a change of mode, links or name, or a later pin. Nothing was built for that. |
| [B984](bugs/bug-984-tidying-harms-the-journal.md) | not reached | The seconds before a running job notices, and a tidying between two commands. Two more ways were thought through. |
| [B985](bugs/bug-985-returning-machine-is-left-out.md) | not reached | Seen once, and not traced. |
| [B990](bugs/bug-990-exchanged-directory-is-listed.md) | not reached | Most of the rest has no record to go by. Following an exchanged directory for opens too was taken out, after a job that was alone had stopped. |
| [B996](bugs/bug-995-killed-member.md) | not reached | Marking a process as soon as it asks for such a signal was rejected, since a kill for want of memory would pass too. |
| B1010 | not reached | It has no page. |
| [B1030](bugs/bug-1030-correction-in-place.md) | not reached | Mapped bytes on file servers and own disks, open files on a file server, and edits that put the time back. [The seals' page](seals.md#what-leaves-no-evidence) argues that two further forms leave no evidence. |
| [B1104](bugs/bug-1104-going-back-to-a-deleted-input.md) | not reached | A file that is taken from an own disk. The rehearsal errs towards going back. |
| [B1130](bugs/bug-1130-commands-share-a-directory.md) | **tried and failed** | Two forms of a directory for each command brought wrong results, and were taken out. |
| [B1168](bugs/bug-1168-temporary-files-stay-behind.md) | not reached | Links and empty directories in a `$TMPDIR` that stays behind. Nothing was built for those. |
| [B1169](bugs/bug-1169-oldest-restart-looks-the-newest.md) | not reached | A full disk, two pins at once on a file server, and the time of birth. The time once moved at one restore in seventy. Thirty held after the last fix, which is too few to prove its cause. |
| [B1180](bugs/bug-1180-old-output-passes-for-the-jobs.md) | not reached | Seals do not reach it. The agent would have to record which file it has brought to each path. |
| [B1183](bugs/bug-1183-failed-calls-are-not-noted.md) | not reached | Refusals other than `EACCES`, and some after a power cut. Syncing the notes of those cost too many syncs. |
| [B1186](bugs/bug-1186-staged-input-stops-a-restore.md) | not reached | No fix has been built. |
| [B1202](bugs/bug-1202-packing-before-the-first-commit.md) | **tried and failed** | Packing on trial printed a result from the wrong input, and was taken out. |
| [B1220](bugs/bug-1220-short-memory-gives-snapshots-up.md) | not reached | Partly fixed. Its page has the rest. |
| [B1324](bugs/bug-1324-frozen-rank-keeps-its-lock.md) | not reached | No fix has been built. |
| [B1343](bugs/bug-1130-commands-share-a-directory.md) | **tried and failed** | A directory for each command brought wrong results, and was taken out. |
| [B1450](bugs/bug-1450-cut-overruns-a-nearly-full-stack.md) | not reached | A cut takes nothing of the stack now. A system call still takes a little. |
| [B1473](bugs/bug-1473-lock-wait-never-gets-edeadlk.md) | not reached | No fix has been built. |
| [B1485](bugs/bug-1485-array-tasks-share-a-directory.md) | **tried and failed** | As for B1130. |
| [B1487](bugs/bug-1487-announced-commit-is-dropped-under-slurm.md) | not reached | A commit is announced without its mark if that fails or takes over 4 s. |
| [B1511](bugs/bug-1511-one-node-and-several.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1610](bugs/bug-1610-look-shows-the-next-opens-version.md) | not reached | Argued only: the job may by then know another file under the old number. |
| [B1611](bugs/bug-1611-edit-within-a-second.md) | not reached | Edits in every second, and clocks that differ. Nothing was built for those. |
| [B1612](bugs/bug-1612-directory-time-shows-the-future.md) | not reached | Argued only: the lost looks say that the time moved, but not who moved it. |
| [B1613](bugs/bug-1613-damaged-log-of-reads.md) | **tried and failed** | Writing the last count through to the disk cost more than one sync a step, and was taken out. |
| [B1614](bugs/bug-1614-clients-remember-absent-names.md) | not reached | No fix has been built. |
| [B1668](bugs/bug-1668-commit-in-redone-work-ends-the-watch.md) | not reached | Own disks, some changes on file servers, and edits of large files that keep the size and time. |
| [B1669](bugs/bug-1669-power-cut-hides-a-scripts-change.md) | not reached | A sync of each receipt before its write would close most of it, and was not built. |
| [B1731](bugs/bug-1731-confirmed-answers-stop-the-run.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1733](bugs/bug-1733-another-order-passes-for-a-farm.md) | not reached | No fix has been built. |
| [B1743](bugs/bug-1743-stale-open-file-stops-all-commits.md) | **tried and failed** | Files that are only read are fixed. The first fix gave wrong results on NFS 4 with others, and was taken out. |
| [B1789](bugs/bug-1789-verify-passes-what-no-resume-accepts.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1953](bugs/bug-1953-touch-of-a-mapped-file.md) | not reached | Argued only: a `touch -m` raises the same events as a write. |
| [B1990](bugs/bug-1990-refused-from-gives-up-commits.md) | not reached | Inputs on own disks, and files that both the job and the user have changed. The rehearsal errs towards going back. |
| [B2012](bugs/bug-2012-machine-with-an-old-job-never-joins.md) | not reached | Separate home folders, or a site's etcd. The command would have to ask the other machines, whose frozen answer names no job. |
| [B2013](bugs/bug-2013-stand-in-is-missing-on-ssh-hosts.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B2015](bugs/bug-2015-settled-hangs-with-the-archive.md) | **tried and failed** | A line of progress came after the call that hangs, and was taken out. |
| [B2016](bugs/bug-2016-no-list-after-a-run-by-ssh.md) | not reached | No fix has been built. |
| [B2031](bugs/bug-2031-journal-grows-with-each-name.md) | not reached | It has been traced by reading, and its page has the options. None was built. |
| [B2040](bugs/bug-2040-leak-check-that-is-off-is-refused.md) | not reached | No fix has been built. |
| [B2060](bugs/bug-2060-fresh-stops-another-member.md) | not reached | Argued only: a signature with `--env` would trade this stop for a wrong result. |
| [B2205](what-a-file-system-promises.md) | not reached | A directory that is striped over several metadata servers. Nothing has run on Lustre. |
| [B2207](what-a-file-system-promises.md) | not reached | Large and open inputs where times lag. Nothing has run on GPFS. |
| [B2460](bugs/bug-2460-own-reads-leave-stale-pages.md) | not reached | Cutline's own reads are mended. The report did not show again, before or after, so no cure is proved. |
| [B2520](bugs/bug-2520-rebooted-node-ends-the-step.md) | not reached | Steps that a script starts itself, and standard input that cannot be read again. |
| [B2522](bugs/bug-2522-many-restores-beside-two-half-cut-machines.md) | not reached | Found by the simulator. No fix has been tried. |
| [B2544](bugs/bug-2544-deleted-open-file-has-another-number.md) | not reached | A process that first looks at a deleted open file after the restore sees a new time of change. |
| [B2545](bugs/bug-2545-taken-open-output-comes-back.md) | not reached | An open output that is replaced by a file of its size, or on an own disk. Nothing was built for those. |
| [B2548](bugs/bug-2548-redo-keeps-a-scripts-version-of-a-log.md) | not reached | An edit of a file of which the journal has no copy. Argued only: a stop for every broken seal would lose runs with a colleague's line. |
| [B2550](bugs/bug-2550-removed-input-that-the-job-has-linked.md) | not reached | Found by independent testing. No fix has been tried. |
| B2551 | not reached | Found by independent testing. It has no page, and no fix has been tried. |
| B2552 | not reached | Found by independent testing. It has no page, and no fix has been tried. |
| B2553 | not reached | Found by independent testing. It has no page, and no fix has been tried. |
| [B2560](bugs/bug-2560-no-node-takes-a-copy-after-a-power-cut.md) | not reached | Seen once, and not traced. |
