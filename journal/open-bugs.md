# The open bugs, and how far a fix has got

This table has every bug of the [known issues](../docs/reference/known-issues.md), which say what goes wrong. Many are partly fixed, and the row is then about what is left.
It goes strictly by what the bug's page shows:

- **Shown impossible:** the page has an argument that no fix can exist, and it should convince a sceptic.
- **Tried and failed:** a fix for what is left was built, and did not work or did more harm.
- **Not reached:** anything else. That includes a fix that was only thought through and rejected, one that would cost speed or stop some sound runs, and a weaker argument.

| Bug | What is left is | Why |
|---|---|---|
| [B11](bugs/011-job-walks-into-its-journal.md) | not reached | Argued only: the removal could be pretended, at a price. |
| [B20](bugs/020-settled-list-missing.md) | not reached | Argued only. The list could be kept where a slow host still finds it. |
| [B29](bugs/029-commit-in-memory.md) | not reached | Nothing was tried for loop devices and hidden overlays. |
| [B44](bugs/044-promises-that-cannot-be-kept.md) | **shown impossible** | For one machine with one spare: if the survivor of two could go on, both would after a cut, and would write the same files. |
| [B44](bugs/044-promises-that-cannot-be-kept.md) | not reached | For a step with no archive on other nodes. |
| [B46](bugs/046-unreadable-pages.md) | not reached | The pages are gone by then, but keeping a copy beforehand was not tried. |
| [B52](bugs/052-restore-needs-more-memory.md) | not reached | Nothing was tried. |
| [B55](bugs/055-matched-receive-by-hand.md) | not reached | It takes replacing `dlsym`, which was not built. |
| [B67](bugs/067-forged-record-in-site-etcd.md) | **shown impossible** | Whoever can delete the ledger's record again and again lets no commit through, whatever the nodes do. |
| [B70](bugs/070-cheap-denials.md) | not reached | Argued only, and not for every place in which the link could lie. |
| [B72](bugs/072-moved-directory-false-alarm.md) | not reached | Found by reading. Nothing was tried. |
| [B79](bugs/079-hung-archive.md) | not reached | No program can end such a thread, but the command could return if another process wrote the archive. That was not built. |
| [B81](bugs/081-deleted-files-fill-the-disk.md) | not reached | Nothing was tried for many small files, or for ZFS and Btrfs. |
| [B84](bugs/084-touched-large-input.md) | not reached | Argued only. Waiting for the hash would do, and delay the first commit. |
| [B87](bugs/087-zombies-and-threads.md) | not reached | Nothing was tried for a node that is starting. |
| [B88](bugs/088-rank-kills-its-group.md) | not reached | Nothing was tried for excluded programs. |
| [B92](bugs/092-never-saved.md) | not reached | Only a lasting child that cannot be saved is left, such as a static program. |
| [B95](bugs/095-pause-of-large-ranks.md) | **tried and failed** | The ring and its doses leave the pace at about 40%. A virtual machine's cold memory makes it worse. |
| [B96](bugs/096-first-write-on-a-file-server.md) | **tried and failed** | Six changes were built. The tests still failed, and one change brought B664, so all were taken out. |
| [B102](bugs/102-set-ups-that-are-not-refused.md) | not reached | Argued for the wiped machine. Nothing was tried for the rest. |
| [B123](bugs/123-file-removed-during-a-restore.md) | not reached | Nothing was tried. |
| [B136](bugs/136-own-rotated-files-stop-the-run.md) | not reached | Argued only, in one sentence. |
| [B138](bugs/138-answer-to-a-repeated-request.md) | not reached | Only a needless stop is left, for staged inputs that make the calls of a second answer. |
| [B139](bugs/139-rmtree-across-a-cut.md) | not reached | Only the last 32 directories are covered. Nothing was tried for more. |
| [B420](bugs/420-loop-one-segment-behind.md) | not reached | Argued only: such a command looks like a replacement's. |
| [B422](bugs/422-launcher-is-lost.md) | not reached | Only a job without an archive is left. |
| [B423](bugs/423-open-input-edited.md) | not reached | No fix has been tried. Copying the inputs was thought through and rejected. |
| [B424](bugs/424-edit-before-the-large-copy.md) | not reached | No new fix has been tried. Making `close` wait would do, and was rejected for its cost. |
| [B453](bugs/453-slurm-node-without-its-directory.md) | not reached | Nothing was tried for `--key`. |
| [B471](bugs/471-restart-file-replaced-by-another-rank.md) | not reached | A note for every name would do, and cost a sync for each scratch file. It was not built. |
| [B493](bugs/493-needless-copies-and-warnings.md) | not reached | Only one way to it has been traced, and no fix was built. |
| [B494](bugs/494-snapshots-stay-in-a-hung-archive.md) | not reached | Argued only: it takes a process that outlives the command. |
| [B499](bugs/499-full-disk-names-no-path.md) | not reached | No fix has been tried. |
| [B600](bugs/600-spare-left-out-for-a-flag.md) | not reached | Its case shows two ways to it. Nothing was tried for either. |
| [B601](bugs/601-rank-memory-in-the-soak.md) | not reached | A cure is named, and has not been tried. |
| [B665](bugs/665-rank-waits-for-others-notes.md) | not reached | Nothing was tried. |
| [B668](bugs/668-line-inside-another-on-a-full-disk.md) | not reached | Nothing was tried for excluded files, or for appends of over 2 GiB. |
| [B674](bugs/674-same-delivery-twice-beside-an-archiver.md) | not reached | B670 narrowed it. Sparing more names would bring B138 back, and was not built. |
| [B675](bugs/675-true-copy-that-nobody-had-read.md) | not reached | Argued only. Hashing all that the ranks might read is judged too dear. |
| [B710](bugs/710-unwritten-log-emptied.md) | not reached | Nothing was tried for a power cut. |
| [B722](bugs/722-killed-for-memory-beside-a-reserve.md) | **tried and failed** | Freeing the pages first helped, but about half of the hardest runs were still killed. `MADV_FREE` was not tried. |
| [B741](bugs/741-input-on-another-file-system-has-no-pin.md) | not reached | Two cures are named, and neither has been built. |
| [B765](bugs/765-greedy-script-stops-the-run.md) | not reached | Seen once, and not traced. |
| [B831](bugs/831-ranks-in-turns-are-taken-for-a-farm.md) | not reached | Argued only: dropping the stop would let a task farm read the wrong input. |
| [B833](bugs/833-waiting-delivery-stops-the-run.md) | not reached | A cure is named, and has not been built. |
| [B835](bugs/835-closed-input-counts-as-open.md) | not reached | A sync at each close would do, and is judged too dear. It was not built. |
| [B846](bugs/846-window-is-not-served-outside-mpi.md) | not reached | It takes a thread inside the MPI, which was not built. |
| [B902](bugs/902-own-write-on-tmpfs-passes-for-an-edit.md) | not reached | Fixed for a small file. Hashing a large one at every snapshot would do, and is judged too dear. It was not built. |
| [B921](bugs/921-stale-host-after-a-killed-command.md) | not reached | A cure is named, and has not been built. |
| [B932](bugs/932-copied-directory-loses-an-input.md) | not reached | The wrong result is now a stop. Its cause was not traced. |
| [B961](bugs/961-second-restore-doubts-a-delivery.md) | not reached | A cure is named, and has not been built. |
| [B970](bugs/970-sync-makes-a-frozen-disk-pass-for-slow.md) | not reached | Found by the last check. A cure is named, and has not been built. |
| [B971](bugs/971-cluster-killed-at-its-end.md) | not reached | Found by the last check. A cure is named, and has not been built. |
| [B972](bugs/972-node-dies-while-it-removes-the-journal.md) | not reached | Found by the last check. A cure is named, and has not been built. |
| [B980](bugs/980-listing-of-tmp-stops-the-run.md) | not reached | cutline's own names are hidden now. Other programs' new names still stop the run. |
| [B984](bugs/984-tidying-harms-the-journal.md) | not reached | Cures are named, and have not been built. |
| [B985](bugs/985-returning-machine-is-left-out.md) | not reached | Seen once, and not traced. |
| [B994](bugs/991-edit-under-a-closed-open.md) | not reached | A note does not say through which open a read came. |
| [B996, B1006](bugs/995-killed-member.md) | not reached | Only some ways of sending are seen, and nothing says of which signal an unreaped child has died. |
| [B998](bugs/998-what-an-exited-model-holds.md) | not reached | The heir would have to call `exec`. |
| [B1001](bugs/982-open-input-grows.md) | not reached | An edit that has been put back leaves the same stamps. |
| [B1010](final-figures.md) | not reached | The cause is traced. The cure is speed work, which waits for B1030. |
| [B1015](bugs/1015-variable-of-each-machine.md) | not reached | The simple fix could resume in silence with other settings. |
| [B1016](bugs/1016-delayed-link-blames-a-peer.md) | not reached | Nothing was tried. |
| [B1017](separate-machines-again.md) | not reached | The cause was not found. Unpaced copies are suspected. |
| [B1028](promise-checks.md) | not reached | Seen once. The cause is inferred from the names. |
| [B1030](bugs/1030-correction-in-place.md) | not reached | A stop at every outside change of a file of the lost work would miss less, and end some sound runs. |
| [B1032](promise-checks.md) | not reached | Seen once. |
| [B1037](bugs/1037-copy-starves-the-ledger-on-a-slow-disk.md) | not reached | Nothing was tried. |
| [B1040](bugs/1040-ranks-grow-steadily-in-the-soak.md) | not reached | The cause was not found. |
| [B1047, B1048, B1049](a-reader-tries-the-manual.md) | not reached | Only the manual and one message were changed. |
| [B1051](bugs/1050-own-truncation-passes-for-a-read.md) | not reached | A cure is named, and has not been tried. |
| [B1053](bugs/1052-child-misses-a-nameless-file.md) | not reached | Seen once. The cause is not known. |
