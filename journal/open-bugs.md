# The open bugs, and how far a fix has got

This table has every bug of the README's [known issues](../README.md#known-issues), which say what goes wrong. Many are partly fixed, and the row is then about what is left.
It goes strictly by what the bug's page shows:

- **Shown impossible:** the page has an argument that no fix can exist, and it should convince a sceptic.
- **Tried and failed:** a fix for what is left was built, and did not work or did more harm.
- **Not reached:** anything else. That includes a fix that was only thought through and rejected, one that would cost speed or stop some sound runs, and a weaker argument.

| Bug | What is left is | Why |
|---|---|---|
| [B1](bug-001-archiver-takes-half-a-file.md) | **tried and failed** | Hiding the files that are made again was built. It gave other programs a wrong result or a hang. |
| [B3](bug-003-model-writes-into-converted-file.md) | not reached | Seeing an edit on a file server would make each write wait for it. That was not built. |
| [B4](bug-004-directory-archived-twice.md) | **tried and failed** | Hidden names kept the archive whole, and broke other programs; see B1. |
| [B7](bug-007-large-appends.md) | not reached | Fixed for local disks only. Nothing was tried for file servers. |
| [B9](bug-009-overlays.md) | not reached | Two cures are named, and neither was built. |
| [B11](bug-011-job-walks-into-its-journal.md) | not reached | Argued only: the removal could be pretended, at a price. |
| [B12](bug-012-tar-sees-its-file-change.md) | not reached | Nothing was tried for restores, file servers or renames. |
| [B18](bug-018-colleagues-lines.md) | not reached | Vouching for every line is judged too dear, and was not built. Nothing was tried for power cuts. |
| [B20](bug-020-settled-list-missing.md) | not reached | Argued only. The list could be kept where a slow host still finds it. |
| [B21](bug-021-redone-work-reads-other-inputs.md) | not reached | Before a power cut, looks are synced within an allowance. Syncing all of them was built, but makes a program that polls crawl, and its pause too long. No code was tried for the rest. |
| [B23](bug-023-another-experiment-resumed.md) | not reached | The two cases look alike, but refusing both until `--start-anywhere` is given was not tried. |
| [B25](bug-025-two-runs-on-one-archive.md) | not reached | Nothing was tried for a run that thaws after the journal has gone. |
| [B29](bug-029-commit-in-memory.md) | not reached | Nothing was tried for loop devices and hidden overlays. |
| [B31](bug-031-piped-input.md) | not reached | Argued only. A stop is possible, and would end runs that have a slow producer. |
| [B32](bug-032-emptied-output.md) | not reached | What lies behind `ssh` cannot be seen, but the page does not show that nothing else would help. Nothing was tried for a finished job on a cluster. |
| [B33](bug-033-unsynced-output.md) | not reached | Argued only: a pipe carries no answer. |
| [B34](bug-034-first-slurm-node.md) | **tried and failed** | Returning 65 after any reader's death was built. It broke the promise that a closed pipe costs only a warning, and did not outlast a suspension. |
| [B38](bug-038-chain-without-its-files.md) | not reached | The page says that no fix is possible. It also names a note in the home directory, which could stop the run, at the price of false stops. |
| [B39](bug-039-spare-with-other-inputs.md) | not reached | A stop is possible, and is judged too dear. It was not built. |
| [B40](bug-040-old-copy-of-dir.md) | not reached | Nothing was tried for a directory that is read-only or has no extended attributes. |
| [B44](bug-044-promises-that-cannot-be-kept.md) | **shown impossible** | For one machine with one spare: if the survivor of two could go on, both would after a cut, and would write the same files. |
| [B44](bug-044-promises-that-cannot-be-kept.md) | not reached | For a step with no archive on other nodes. |
| [B46](bug-046-unreadable-pages.md) | not reached | The pages are gone by then, but keeping a copy beforehand was not tried. |
| [B52](bug-052-restore-needs-more-memory.md) | not reached | Nothing was tried. |
| [B55](bug-055-matched-receive-by-hand.md) | not reached | It takes replacing `dlsym`, which was not built. |
| [B60](bug-060-old-ids.md) | not reached | Translating the link takes one line. It is left because outside watchers need the kernel's id. |
| [B61](bug-061-temporary-directory-taken.md) | not reached | Argued only: each cure that was thought of has another fault. |
| [B67](bug-067-forged-record-in-site-etcd.md) | **shown impossible** | Whoever can delete the ledger's record again and again lets no commit through, whatever the nodes do. |
| [B70](bug-070-cheap-denials.md) | not reached | Argued only, and not for every place in which the link could lie. |
| [B72](bug-072-moved-directory-false-alarm.md) | not reached | Found by reading. Nothing was tried. |
| [B73](bug-073-what-hangs-never-failed.md) | not reached | A write that is stuck in the kernel; see B100. |
| [B79](bug-079-hung-archive.md) | not reached | No program can end such a thread, but the command could return if another process wrote the archive. That was not built. |
| [B81](bug-081-deleted-files-fill-the-disk.md) | not reached | Nothing was tried for many small files, or for ZFS and Btrfs. |
| [B84](bug-084-touched-large-input.md) | not reached | Argued only. Waiting for the hash would do, and delay the first commit. |
| [B87](bug-087-zombies-and-threads.md) | not reached | Nothing was tried for a node that is starting. |
| [B88](bug-088-rank-kills-its-group.md) | not reached | Nothing was tried for excluded programs. |
| [B92](bug-092-never-saved.md) | not reached | Nobody can know whether a child will end, but saving a rank together with its child was not tried. |
| [B93](bug-093-deadlock-is-not-named.md) | not reached | Carrying the report in the statuses has not been tried. |
| [B95](bug-095-pause-of-large-ranks.md) | **tried and failed** | Priorities, rests and other stores all left the pace at 27 to 51%. Binding to cores was not tried, and the one long pause was not traced. |
| [B96](bug-096-first-write-on-a-file-server.md) | **tried and failed** | Six changes were built. The tests still failed, and one change brought B664, so all were taken out. |
| [B97](bug-097-processor-of-another-maker.md) | not reached | The x87 functions are only sampled, and no two real generations have been compared. |
| [B98](bug-098-changes-that-a-resume-missed.md) | not reached | Argued only. Believing every new time of change would do, and refuse ordinary resumes. |
| [B99](bug-099-limits-of-the-ledger.md) | **shown impossible** | For halves that share nothing: each sees just what it would if the other had died, and must then go on. |
| [B99](bug-099-limits-of-the-ledger.md) | not reached | For a journal that cannot be written, and for `--fresh` while the job cannot reach a site's etcd. |
| [B100](bug-100-returning-nfs-client.md) | not reached | Designs for a late rename and for cached appends were thought through and rejected, but not built. Nothing was tried for the name `.cutline.deleted.*`. |
| [B101](bug-101-others-bytes-in-an-open-file.md) | not reached | A checksum of each write could tell, but for mappings. That was not built. |
| [B102](bug-102-set-ups-that-are-not-refused.md) | not reached | Argued for the wiped machine. Nothing was tried for the rest. |
| [B113](bug-113-raw-calls-on-old-kernels.md) | not reached | A seccomp filter was thought through and rejected, but not built. |
| [B114](bug-114-backup-across-a-commit.md) | not reached | A mark on each file would help wherever a backup keeps it. That was not built. |
| [B123](bug-123-file-removed-during-a-restore.md) | not reached | Nothing was tried. |
| [B136](bug-136-own-rotated-files-stop-the-run.md) | not reached | Argued only, in one sentence. |
| [B138](bug-138-answer-to-a-repeated-request.md) | **tried and failed** | Hidden names mended it, and made a model hang that works today; see B1. |
| [B139](bug-139-rmtree-across-a-cut.md) | not reached | Only the last 32 directories are covered. Nothing was tried for more. |
| [B154](bug-154-own-directory-removed-as-journal.md) | not reached | Fixed for journals. Nothing was tried for `--dir` and `$TMPDIR`. |
| [B314](bug-314-deleted-directory-of-several-ranks.md) | not reached | Nothing was tried for a journal on another file system. |
| [B420](bug-420-loop-one-segment-behind.md) | not reached | Argued only: such a command looks like a replacement's. |
| [B422](bug-422-launcher-is-lost.md) | not reached | No fix has been tried. It would be a new feature. |
| [B423](bug-423-open-input-edited.md) | not reached | No fix has been tried. Copying the inputs was thought through and rejected. |
| [B424](bug-424-edit-before-the-large-copy.md) | not reached | No new fix has been tried. Making `close` wait would do, and was rejected for its cost. |
| [B450](bug-450-lines-doubled-behind-a-pipe.md) | not reached | Nothing was tried for a pipeline with two logs. |
| [B451](bug-451-chmod-makes-dir-pass-for-a-copy.md) | not reached | Argued only: the simple cures would let B40 through again. |
| [B452](bug-452-long-heading-hides-an-emptied-log.md) | not reached | Nothing was tried for a heading that grows. |
| [B453](bug-453-slurm-node-without-its-directory.md) | not reached | Nothing was tried for `--key`. |
| [B471](bug-471-restart-file-replaced-by-another-rank.md) | not reached | A note for every name would do, and cost a sync for each scratch file. It was not built. |
| [B473](bug-473-ensemble-member-touches-a-large-input.md) | not reached | Argued only. It is what is left of B84 and B98: a hash that is not ready. |
| [B492](bug-492-ranks-stand-still-in-redone-work.md) | not reached | Not reproduced, and no fix has been tried. |
| [B493](bug-493-needless-copies-and-warnings.md) | not reached | Only one way to it has been traced, and no fix was built. |
| [B494](bug-494-snapshots-stay-in-a-hung-archive.md) | not reached | Argued only: it takes a process that outlives the command. |
| [B499](bug-499-full-disk-names-no-path.md) | not reached | No fix has been tried. |
| [B600](bug-600-spare-left-out-for-a-flag.md) | not reached | Its case shows two ways to it. Nothing was tried for either. |
| [B601](bug-601-rank-memory-in-the-soak.md) | not reached | A cure is named, and has not been tried. |
| [B665](bug-665-rank-waits-for-others-notes.md) | not reached | Nothing was tried. |
| [B668](bug-668-line-inside-another-on-a-full-disk.md) | not reached | Nothing was tried for excluded files, or for appends of over 2 GiB. |
| [B674](bug-674-same-delivery-twice-beside-an-archiver.md) | not reached | B670 narrowed it. Sparing more names would bring B138 back, and was not built. |
| [B675](bug-675-true-copy-that-nobody-had-read.md) | not reached | Argued only. Hashing all that the ranks might read is judged too dear. |
| [B680](bug-680-array-task-resumes-another.md) | not reached | Left so on purpose, since an array is also a way to chain allocations. |
| [B682](bug-682-edit-lost-in-a-copied-directory.md) | not reached | Sizes and times are now compared with the lists of outputs. Comparing the bytes with the snapshot's was not built. |
| [B710](bug-710-unwritten-log-emptied.md) | not reached | Nothing was tried for a power cut. |
| [B722](bug-722-killed-for-memory-beside-a-reserve.md) | **tried and failed** | Freeing the pages first helped, but about half of the hardest runs were still killed. `MADV_FREE` was not tried. |
| [B741](bug-741-input-on-another-file-system-has-no-pin.md) | not reached | Two cures are named, and neither has been built. |
| [B765](bug-765-greedy-script-stops-the-run.md) | not reached | Seen once, and not traced. |
| [B806](bug-806-stale-copy-replaced-at-once.md) | not reached | Its case holds a rank up in that instant. Nothing was tried. |
| [B831](bug-831-ranks-in-turns-are-taken-for-a-farm.md) | not reached | Argued only: dropping the stop would let a task farm read the wrong input. |
| [B832](bug-832-waiting-delivery-taken-for-an-output.md) | not reached | A stop for every such name would do, and widen B471. It was not built. |
| [B833](bug-833-waiting-delivery-stops-the-run.md) | not reached | A cure is named, and has not been built. |
| [B834](bug-834-lines-during-a-rollback.md) | not reached | An instant is left. A lease would close it for some writers, and was not built. |
| [B835](bug-835-closed-input-counts-as-open.md) | not reached | A sync at each close would do, and is judged too dear. It was not built. |
| [B846](bug-846-window-is-not-served-outside-mpi.md) | not reached | It takes a thread inside the MPI, which was not built. |
| [B856](bug-856-requeued-on-another-node-starts-anew.md) | not reached | Stopping those too would stop ensembles that share a directory. It was not built. |
| [B900](bug-900-renamed-input-is-edited-during-the-run.md) | not reached | It would take another format for the lists of outputs. |
| [B901](bug-901-written-file-is-emptied.md) | not reached | Fixed for a local file that is still short at the loss. Nothing was built for one that has grown again. |
| [B902](bug-902-own-write-on-tmpfs-passes-for-an-edit.md) | not reached | Fixed for a small file. Hashing a large one at every snapshot would do, and is judged too dear. It was not built. |
| [B911](bug-911-directories-of-inputs-exchanged.md) | not reached | Fixed for directories, in a job that moves none itself. Nothing was tried for links to them. |
| [B912](bug-912-second-task-with-other-inputs.md) | not reached | Comparing variables would refuse sound steps. It was not built. |
| [B913](bug-913-interrupted-machines-return-anothers-0.md) | not reached | A cure is named, and has not been built. |
| [B916](bug-916-size-of-a-stale-copy.md) | not reached | A cure is named, and has not been built. |
| [B921](bug-921-stale-host-after-a-killed-command.md) | not reached | A cure is named, and has not been built. |
| [B932](bug-932-copied-directory-loses-an-input.md) | not reached | The wrong result is now a stop. Its cause was not traced. |
| [B953](bug-953-running-twin-has-lost-its-lock.md) | not reached | A cure is named, and has not been built. |
| [B961](bug-961-second-restore-doubts-a-delivery.md) | not reached | A cure is named, and has not been built. |
| [B970](bug-970-sync-makes-a-frozen-disk-pass-for-slow.md) | not reached | Found by the last check. A cure is named, and has not been built. |
| [B971](bug-971-cluster-killed-at-its-end.md) | not reached | Found by the last check. A cure is named, and has not been built. |
| [B972](bug-972-node-dies-while-it-removes-the-journal.md) | not reached | Found by the last check. A cure is named, and has not been built. |
| [B973](bug-973-log-comes-after-the-last-copy.md) | not reached | Found by the last check. A cure is named, and has not been built. |
| [B974](bug-974-own-file-comes-back.md) | not reached | Seen three times at the very end. A likely cause and a cure are named. |
| [B975](bug-975-own-file-edited-in-place.md) | not reached | Seen once, and not traced. |
| [B977](bug-977-rank-that-signals-itself-hangs.md) | not reached | Seen once, and not traced. |
