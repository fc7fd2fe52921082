# The open bugs, and how far a fix has got

This table has every bug of the [known issues](../docs/known-issues.md) that has a page here. The others were not reached. Many are partly fixed, and the row is then about what is left.
It goes strictly by what the bug's page shows:

- **Shown impossible:** the page has an argument that no fix can exist, and it should convince a sceptic.
- **Tried and failed:** a fix for what is left was built, and did not work or did more harm.
- **Not reached:** anything else. That includes a fix that was only thought through and rejected, one that would cost speed or stop some sound runs, and a weaker argument.

| Bug | What is left is | Why |
|---|---|---|
| [B3](bugs/bug-003-model-writes-into-converted-file.md) | not reached | Three narrow cases in logs; [receipts](receipts.md) check all else that is made again. |
| [B4](bugs/bug-004-directory-archived-twice.md) | not reached | Only emptying is left. Receipts cannot be believed after a power cut, and no other proof was built. |
| [B11](bugs/bug-011-job-walks-into-its-journal.md) | not reached | Argued only: the removal could be pretended, at a price. |
| [B12](bugs/bug-012-tar-sees-its-file-change.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B20](bugs/bug-020-settled-list-missing.md) | not reached | Argued only. The list could be kept where a slow host still finds it. |
| [B21](bugs/bug-021-redone-work-reads-other-inputs.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B29](bugs/bug-029-commit-in-memory.md) | not reached | Hidden overlays are fixed from Linux 6.10 on. Nothing was tried for a hidden loop device. |
| [B44](bugs/bug-044-promises-that-cannot-be-kept.md) | **shown impossible** | For one machine with one spare: if the survivor of two could go on, both would after a cut, and would write the same files. |
| [B44](bugs/bug-044-promises-that-cannot-be-kept.md) | not reached | For a step with no archive on other nodes. |
| [B52](bugs/bug-052-restore-needs-more-memory.md) | not reached | Nothing was tried. |
| [B67](bugs/bug-067-forged-record-in-site-etcd.md) | **shown impossible** | Whoever can delete the ledger's record again and again lets no commit through, whatever the nodes do. |
| [B70](bugs/bug-070-cheap-denials.md) | not reached | Argued only, and not for every place in which the link could lie. |
| [B72](bugs/bug-072-moved-directory-false-alarm.md) | not reached | Found by reading. Nothing was tried. |
| [B79](bugs/bug-079-hung-archive.md) | not reached | No program can end such a thread, but the command could return if another process wrote the archive. That was not built. |
| [B81](bugs/bug-081-deleted-files-fill-the-disk.md) | not reached | Partly fixed. Its page has the rest. |
| [B84](bugs/bug-084-touched-large-input.md) | not reached | Argued only. Waiting for the hash would do, and delay the first commit. |
| [B88](bugs/bug-088-rank-kills-its-group.md) | not reached | Its page has an experiment, but no fix was built. |
| [B92](bugs/bug-092-never-saved.md) | not reached | Nobody can know whether a child will end, but saving a rank together with its child was not tried. |
| [B95](bugs/bug-095-pause-of-large-ranks.md) | **tried and failed** | Priorities, rests and other stores all left the pace at 27 to 51%. Binding to cores was not tried, and the one long pause was not traced. |
| [B96](bugs/bug-096-first-write-on-a-file-server.md) | **tried and failed** | Six changes were built. The tests still failed, and one change brought B664, so all were taken out. |
| [B102](bugs/bug-102-set-ups-that-are-not-refused.md) | not reached | Its page has an experiment, but no fix was built. |
| [B136](bugs/bug-136-own-rotated-files-stop-the-run.md) | not reached | Argued only, in one sentence. |
| [B138](bugs/bug-138-answer-to-a-repeated-request.md) | not reached | Partly fixed. Its page has the rest. |
| [B139](bugs/bug-139-rmtree-across-a-cut.md) | not reached | Only the last 32 directories are covered. Nothing was tried for more. |
| [B420](bugs/bug-420-loop-one-segment-behind.md) | not reached | Argued only: such a command looks like a replacement's. |
| [B422](bugs/bug-422-launcher-is-lost.md) | not reached | No fix has been tried. It would be a new feature. |
| [B423](bugs/bug-423-open-input-edited.md) | not reached | Its page has an experiment, but no fix was built. |
| [B424](bugs/bug-424-edit-before-the-large-copy.md) | not reached | Partly fixed. Its page has the rest. |
| [B453](bugs/bug-453-slurm-node-without-its-directory.md) | not reached | Partly fixed. Its page has the rest. |
| [B493](bugs/bug-493-needless-copies-and-warnings.md) | not reached | Only one way to it has been traced, and no fix was built. |
| [B494](bugs/bug-494-snapshots-stay-in-a-hung-archive.md) | not reached | Argued only: it takes a process that outlives the command. |
| [B499](bugs/bug-499-full-disk-names-no-path.md) | not reached | Partly fixed. Its page has the rest. |
| [B600](bugs/bug-600-spare-left-out-for-a-flag.md) | **tried and failed** | A survey in advance grew stale and gave a wrong result, and was taken out. |
| [B665](bugs/bug-665-rank-waits-for-others-notes.md) | not reached | Partly fixed. Its page has the rest. |
| [B668](bugs/bug-668-line-inside-another-on-a-full-disk.md) | not reached | Nothing was tried for excluded files, or for appends of over 2 GiB. |
| [B674](bugs/bug-674-same-delivery-twice-beside-an-archiver.md) | not reached | B670 narrowed it. Sparing more names would bring B138 back, and was not built. |
| [B675](bugs/bug-675-true-copy-that-nobody-had-read.md) | **tried and failed** | As for B600. |
| [B722](bugs/bug-722-killed-for-memory-beside-a-reserve.md) | **tried and failed** | A reserve that the kernel could take back refused sound jobs, and was taken out. |
| [B741](bugs/bug-741-input-on-another-file-system-has-no-pin.md) | not reached | Its page has an experiment, but no fix was built. |
| [B765](bugs/bug-765-greedy-script-stops-the-run.md) | not reached | Seen once, and not traced. |
| [B831](bugs/bug-831-ranks-in-turns-are-taken-for-a-farm.md) | not reached | Argued only: dropping the stop would let a task farm read the wrong input. |
| [B833](bugs/bug-833-waiting-delivery-stops-the-run.md) | not reached | Partly fixed. Its page has the rest. |
| [B835](bugs/bug-835-closed-input-counts-as-open.md) | not reached | A sync at each close would do, and is judged too dear. It was not built. |
| [B846](bugs/bug-846-window-is-not-served-outside-mpi.md) | not reached | It takes a thread inside the MPI, which was not built. |
| [B971](bugs/bug-971-cluster-killed-at-its-end.md) | not reached | Partly fixed. Its page has the rest. |
| [B972](bugs/bug-972-node-dies-while-it-removes-the-journal.md) | not reached | Partly fixed. Its page has the rest. |
| [B980](bugs/bug-980-listing-of-tmp-stops-the-run.md) | not reached | Partly fixed. Its page has the rest. |
| [B982](bugs/bug-982-open-input-grows.md) | **tried and failed** | Two rules for a file that the job writes too stopped sound runs. A third is in the history, and awaits its tests. |
| [B984](bugs/bug-984-tidying-harms-the-journal.md) | not reached | Partly fixed. Its page has the rest. |
| [B985](bugs/bug-985-returning-machine-is-left-out.md) | not reached | Seen once, and not traced. |
| [B990](bugs/bug-990-exchanged-directory-is-listed.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1015](bugs/bug-1015-variable-of-a-machine.md) | not reached | No fix has been built. |
| [B1030](bugs/bug-1030-correction-in-place.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1031](bugs/bug-1031-delivery-into-a-removed-directory.md) | not reached | No fix has been built. |
| [B1104](bugs/bug-1104-going-back-to-a-deleted-input.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1130](bugs/bug-1130-commands-share-a-directory.md) | **tried and failed** | Two forms of a directory for each command brought wrong results, and were taken out. |
| [B1168](bugs/bug-1168-temporary-files-stay-behind.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1169](bugs/bug-1169-oldest-restart-looks-the-newest.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1180](bugs/bug-1180-old-output-passes-for-the-jobs.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1183](bugs/bug-1183-failed-calls-are-not-noted.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1186](bugs/bug-1186-staged-input-stops-a-restore.md) | not reached | No fix has been built. |
| [B1202](bugs/bug-1202-packing-before-the-first-commit.md) | **tried and failed** | Packing on trial printed a result from the wrong input, and was taken out. |
| [B1220](bugs/bug-1220-short-memory-gives-snapshots-up.md) | not reached | Partly fixed. Its page has the rest. |
| [B1324](bugs/bug-1324-frozen-rank-keeps-its-lock.md) | not reached | No fix has been built. |
| [B1343](bugs/bug-1130-commands-share-a-directory.md) | **tried and failed** | A directory for each command brought wrong results, and was taken out. |
| [B1450](bugs/bug-1450-cut-overruns-a-nearly-full-stack.md) | not reached | No fix has been built. |
| [B1473](bugs/bug-1473-lock-wait-never-gets-edeadlk.md) | not reached | No fix has been built. |
| [B1485](bugs/bug-1485-array-tasks-share-a-directory.md) | **tried and failed** | As for B1130. |
| [B1487](bugs/bug-1487-announced-commit-is-dropped-under-slurm.md) | not reached | No fix has been built. |
| [B1511](bugs/bug-1511-one-node-and-several.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1552](bugs/bug-1552-sparse-temporary-file.md) | not reached | No fix has been built. |
| [B1571](bugs/bug-1571-cleaned-tmpdir-is-not-refilled.md) | not reached | No fix has been built. |
| [B1610](bugs/bug-1610-look-shows-the-next-opens-version.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1611](bugs/bug-1611-edit-within-a-second.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1612](bugs/bug-1612-directory-time-shows-the-future.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1613](bugs/bug-1613-damaged-log-of-reads.md) | not reached | Only the last sync before a power cut is left. Nothing was built for that. |
| [B1614](bugs/bug-1614-clients-remember-absent-names.md) | not reached | No fix has been built. |
| [B1660](bugs/bug-1660-input-is-staged-over-the-jobs-file.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1665](bugs/bug-1665-link-between-two-own-directories.md) | not reached | No fix has been built. |
| [B1668](bugs/bug-1668-commit-in-redone-work-ends-the-watch.md) | not reached | Partly fixed. Its page has the rest. |
| [B1669](bugs/bug-1669-power-cut-hides-a-scripts-change.md) | not reached | Partly fixed. Its page has the rest. |
| [B1731](bugs/bug-1731-confirmed-answers-stop-the-run.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1733](bugs/bug-1733-another-order-passes-for-a-farm.md) | not reached | No fix has been built. |
| [B1743](bugs/bug-1743-stale-open-file-stops-all-commits.md) | **tried and failed** | The fix gave wrong results on NFS 4, and was taken out. |
| [B1789](bugs/bug-1789-verify-passes-what-no-resume-accepts.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1883](bugs/bug-1883-slow-host-waits-for-an-avoided-spare.md) | not reached | No fix has been built. |
| [B1953](bugs/bug-1953-touch-of-a-mapped-file.md) | not reached | No fix has been built. |
| [B2002](bugs/bug-2002-write-of-left-out-memory-is-lost.md) | not reached | No fix has been built. |
| [B2011](bugs/bug-2011-cluster-appends-to-an-old-job.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B2012](bugs/bug-2012-machine-with-an-old-job-never-joins.md) | not reached | No fix has been built. |
| [B2013](bugs/bug-2013-stand-in-is-missing-on-ssh-hosts.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1990](bugs/bug-1990-refused-from-gives-up-commits.md) | not reached | Partly fixed. Its page has the rest. |
| [B1993](bugs/bug-1993-notice-on-a-lagging-machine.md) | not reached | No fix has been built. |
| [B2015](bugs/bug-2015-settled-hangs-with-the-archive.md) | **tried and failed** | A line of progress came after the call that hangs, and was taken out. |
| [B2016](bugs/bug-2016-no-list-after-a-run-by-ssh.md) | not reached | No fix has been built. |
| [B2020](bugs/bug-2020-first-node-is-shut-down.md) | not reached | No fix has been built. |
| [B2031](bugs/bug-2031-journal-grows-with-each-name.md) | not reached | No fix has been built. |
| [B2040](bugs/bug-2040-leak-check-that-is-off-is-refused.md) | not reached | No fix has been built. |
| [B2050](bugs/bug-2050-snapshots-fail-on-slow-nfs.md) | not reached | No fix has been built. |
| [B2051](bugs/bug-2051-nfs-names-pass-for-taken-files.md) | not reached | No fix has been built. |
| [B2060](bugs/bug-2060-fresh-stops-another-member.md) | not reached | No fix has been built. |
| [B2032](bugs/bug-2032-ranks-stay-on-a-host-without-holders.md) | not reached | It has not been traced. |
