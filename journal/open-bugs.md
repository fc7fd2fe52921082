# The open bugs, and how far a fix has got

This table has every numbered bug of the [known issues](../docs/known-issues.md). Those that have become [limits](../docs/limits.md) are left out. Many are partly fixed, and the row is then about what is left.
It goes strictly by what the bug's page shows:

- **Shown impossible:** the page has an argument that no fix can exist, and it should convince a sceptic.
- **Tried and failed:** a fix for what is left was built, and did not work or did more harm.
- **Not reached:** anything else. That includes a fix that was only thought through and rejected, one that would cost speed or stop some sound runs, and a weaker argument.

| Bug | What is left is | Why |
|---|---|---|
| [B3](bugs/bug-003-model-writes-into-converted-file.md) | not reached | On a file server, lines from a log's first race on. [Two histories](seals.md#two-histories) shows that a job alone leaves the same bytes, unless appends take turns. Locally, a raced `pwrite` whose bytes came twice. |
| [B4](bugs/bug-004-marker-comes-twice.md) | **tried and failed** | A name that is used again around a cut. Two attempts missed it, the second for a reason that was not traced. |
| [B11](bugs/bug-011-job-walks-into-its-journal.md) | not reached | Argued only: the removal could be pretended, at a price. |
| [B18](bugs/bug-018-colleagues-lines.md) | not reached | Every line is now announced, and other appends are [sealed at rest](files-at-rest.md). What is left is a buffered stream's last two seconds, and the time of a snapshot. Only a sync before each write would close it. |
| [B20](bugs/bug-020-settled-list-missing.md) | not reached | Argued only. The list could be kept where a slow host still finds it. |
| [B21](bugs/bug-021-redone-work-reads-other-inputs.md) | **tried and failed** | Hashing whole messages slowed every run, so only the first KiB is hashed. A stop at every input that two ranks have read [did not close its case](files-at-rest.md#what-is-unknown). Only the first note of a system file in an interval is synced. |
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
| [B95](bugs/bug-095-pause-of-large-ranks.md) | **tried and failed** | Priorities, rests and other stores all left the pace at 27 to 51%. [The ring](ring-and-doses.md) has replaced the reserve since, and still misses half the pace. |
| [B96](bugs/bug-096-first-write-on-a-file-server.md) | **tried and failed** | Six changes were built. The tests still failed, and one change brought B664, so all were taken out. |
| [B100](bugs/bug-100-returning-nfs-client.md) | **tried and failed** | A late creation. A hidden directory was tried by a script, and breaks `mkdir` locks, group inheritance and `rmdir`. The page argues that no design can fence it. |
| [B102](bugs/bug-102-set-ups-that-are-not-refused.md) | **tried and failed** | The root disk and a container's are not refused. Four forms of syncing were built. Amid random changes the best resumed 8 times of 12, and another once gave a wrong result. None was merged. |
| [B138](bugs/bug-138-answer-to-a-repeated-request.md) | not reached | Time no longer excuses a second answer. Another script's `confirm` still does, since no call says which script has asked, and that is the documented cure. |
| [B139](bugs/bug-139-rmtree-across-a-cut.md) | not reached | What the inventory lacks, and a spare with other mount points. To know every number, a snapshot would have to list the whole disk. |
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
| [B722](bugs/bug-722-killed-for-memory-beside-a-reserve.md) | **tried and failed** | A reserve that the kernel could take back refused sound jobs, and was taken out. The ring that has replaced the reserve lasts between snapshots, which widens the bug. |
| [B765](bugs/bug-765-greedy-script-stops-the-run.md) | not reached | Seen once, and not traced. |
| [B831](bugs/bug-831-ranks-in-turns-are-taken-for-a-farm.md) | not reached | Argued only: dropping the stop would let a task farm read the wrong input. |
| [B833](bugs/bug-833-waiting-delivery-stops-the-run.md) | not reached | The known wrong results now stop the run. A waiting delivery can still stop it needlessly. |
| [B834](bugs/bug-834-lines-during-a-rollback.md) | not reached | A line from this machine now stops the run. The kernel reports no write of another client's. |
| [B846](bugs/bug-846-window-is-not-served-outside-mpi.md) | not reached | It takes a thread inside the MPI, which was not built. |
| [B971](bugs/bug-971-cluster-killed-at-its-end.md) | not reached | Partly fixed. Its page has the rest. |
| [B972](bugs/bug-972-node-dies-while-it-removes-the-journal.md) | not reached | Partly fixed. Its page has the rest. |
| [B980](bugs/bug-980-listing-of-tmp-stops-the-run.md) | not reached | Partly fixed. Its page has the rest. |
| [B982](bugs/bug-982-open-input-grows.md) | **tried and failed** | Two stops were built, and both hit sound jobs. Only a private copy of each mapped input would tell. |
| [B985](bugs/bug-985-returning-machine-is-left-out.md) | not reached | Seen once, and not traced. |
| [B990](bugs/bug-990-exchanged-directory-is-listed.md) | not reached | Most of the rest has no record to go by. Keeping one would cost a round trip in each call, and was not built. |
| [B996](bugs/bug-995-killed-member.md) | not reached | Marking a process as soon as it asks for such a signal was rejected, since a kill for want of memory would pass too. |
| [B3231](bugs/bug-3231-pause-grows-with-open-files.md) | not reached | Partly fixed. Each file still takes six calls in the pause. |
| [B1010](polls-and-the-pause.md) | not reached | Partly fixed. Rare polls, listings and a steering file that exists are left. |
| [B1030](bugs/bug-1030-correction-in-place.md) | **tried and failed** | The time of change in the seal was built and taken out. Files on a server are now [sealed at rest](files-at-rest.md). [Two histories](seals.md#two-histories) covers stores, and the last two seconds of a burst. |
| [B1104](bugs/bug-1104-going-back-to-a-deleted-input.md) | not reached | A spare's file that the redone work only looks at or lists. No piece records those, and refusing at every difference would stop most steps back. |
| [B1130](bugs/bug-1130-commands-share-a-directory.md) | **tried and failed** | Two forms of a directory for each command brought wrong results, and were taken out. |
| [B1168](bugs/bug-1168-temporary-files-stay-behind.md) | **tried and failed** | A write to a file that is linked across the edge of `$TMPDIR` ends the job with 2. One rough attempt failed. |
| [B1169](bugs/bug-1169-oldest-restart-looks-the-newest.md) | not reached | More than 512 notes without room, or a file system that cannot set blocks aside. No reserve holds any number. |
| [B1180](bugs/bug-1180-old-output-passes-for-the-jobs.md) | not reached | `$TMPDIR` after a new command, and paths that were brought back. Argued only: a job script that stages again acts just like an outsider. |
| [B1183](bugs/bug-1183-failed-calls-are-not-noted.md) | not reached | The notes are now synced, except during a snapshot, where the wait would be a part of its pause. |
| [B1186](bugs/bug-1186-staged-input-stops-a-restore.md) | not reached | No fix has been built. |
| [B1202](bugs/bug-1202-packing-before-the-first-commit.md) | **tried and failed** | Packing on trial printed a result from the wrong input, and was taken out. |
| [B1220](bugs/bug-1220-short-memory-gives-snapshots-up.md) | not reached | Ranks are now [slowed evenly](short-memory.md), but [one gap](the-ranks-side.md) was still 187 ms. |
| [B1324](bugs/bug-1324-frozen-rank-keeps-its-lock.md) | not reached | No fix has been built. |
| [B1343](bugs/bug-1130-commands-share-a-directory.md) | **tried and failed** | A directory for each command brought wrong results, and was taken out. |
| [B1450](bugs/bug-1450-cut-overruns-a-nearly-full-stack.md) | **tried and failed** | Moving every call to another stack kills a collector that scans from a handler. What a call takes of the stack was not reduced. |
| [B1473](bugs/bug-1473-lock-wait-never-gets-edeadlk.md) | not reached | No fix has been built. |
| [B1485](bugs/bug-1485-array-tasks-share-a-directory.md) | **tried and failed** | As for B1130. |
| [B1511](bugs/bug-1511-one-node-and-several.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1610](bugs/bug-1610-look-shows-the-next-opens-version.md) | not reached | A replacement after the rollback, beyond the first 128 inputs on a local disk. The stop that a file server has would do, and has not been tried there. |
| [B1611](bugs/bug-1611-edit-within-a-second.md) | not reached | An edit that is undone within its second, and clocks that lag by over five minutes or differ between editors. Only a stop at every restless input would close the first. |
| [B1612](bugs/bug-1612-directory-time-shows-the-future.md) | not reached | Two processes that change the directory, a file server, and a power cut. A `stat` after each change would only narrow it. |
| [B1613](bugs/bug-1613-damaged-log-of-reads.md) | not reached | Likewise for the count of synced notes. |
| [B1614](bugs/bug-1614-clients-remember-absent-names.md) | not reached | No fix has been built. |
| [B1668](bugs/bug-1668-commit-in-redone-work-ends-the-watch.md) | not reached | On a file server, another client's edit of mapped bytes, and an append after a log's first race. [Two histories](seals.md#two-histories) has the argument. |
| [B1669](bugs/bug-1669-power-cut-hides-a-scripts-change.md) | not reached | Seals on other disks [now last](files-at-rest.md), from a file's rest until the next snapshot begins. The rest takes a sync for each write, or one in a snapshot's pause. |
| [B1732](bugs/bug-1732-steering-flag-stops-the-run.md) | **shown impossible** | A second flag and a slow second answer (B138) leave the same traces, so the run stops for both. |
| [B1733](bugs/bug-1733-another-order-passes-for-a-farm.md) | not reached | No fix has been built. |
| [B1743](bugs/bug-1743-stale-open-file-stops-all-commits.md) | not reached | A file that the holder has made since the last snapshot, or that an outsider has removed. |
| [B1789](bugs/bug-1789-verify-passes-what-no-resume-accepts.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B1953](bugs/bug-1953-touch-of-a-mapped-file.md) | not reached | Argued only: a `touch -m` raises the same events as a write. |
| [B1990](bugs/bug-1990-refused-from-gives-up-commits.md) | not reached | As for B1104. Newer commits cannot be restored once the rollback has begun. |
| [B2012](bugs/bug-2012-machine-with-an-old-job-never-joins.md) | not reached | Separate home folders, or a site's etcd. The command would have to ask the other machines, whose frozen answer names no job. |
| [B2013](bugs/bug-2013-stand-in-is-missing-on-ssh-hosts.md) | not reached | Partly fixed. Nothing was built for the rest. |
| [B2015](bugs/bug-2015-settled-hangs-with-the-archive.md) | **tried and failed** | A line of progress came after the call that hangs, and was taken out. |
| [B2016](bugs/bug-2016-no-list-after-a-run-by-ssh.md) | not reached | No fix has been built. |
| [B2031](bugs/bug-2031-journal-grows-with-each-name.md) | **tried and failed** | Forgetting the lost work could turn a stop into a wrong result, and was taken back. |
| [B2040](bugs/bug-2040-leak-check-that-is-off-is-refused.md) | not reached | No fix has been built. |
| [B2060](bugs/bug-2060-fresh-stops-another-member.md) | not reached | Argued only: a signature with `--env` would trade this stop for a wrong result. |
| B2830 | not reached | Each taking during a rollback counts as a failed restore, and sixteen of those stop the run. The same script did not stop 6651ccef. It has no case in `tests/known-issues`. |
| [B2460](bugs/bug-2460-own-reads-leave-stale-pages.md) | not reproduced | Cutline's own reads are mended. Twelve protected runs of XIOS and two of a small program on NFS were right, which proves no cure. |
| [B2520](bugs/bug-2520-rebooted-node-ends-the-step.md) | not reached | Steps that a script starts itself, and standard input that cannot be read again. |
| [B2522](bugs/bug-2522-many-restores-beside-two-half-cut-machines.md) | not reached | Found by the simulator. No fix has been tried. |
| [B2560](bugs/bug-2560-no-node-takes-a-copy-after-a-power-cut.md) | not reached | The aborts are harmless. Why the test ended is not known. |
| [B2561](bugs/bug-2561-linked-program-stops-redone-work.md) | **tried and failed** | A fix let a program pass that had been patched with its old size and time, and was reverted. |
| [B2562](bugs/bug-2562-output-is-printed-again-after-a-power-cut.md) | not reached | The cause was found by reading. No fix has been built. |
| [B2563](bugs/bug-2563-block-cannot-be-loaded-on-moosefs.md) | not reached | Seen twice, and not traced. |
| [B2564](bugs/bug-2564-xios-is-slower-on-moosefs.md) | not reached | Seen in a few runs under load, and not traced. |
| [B2565](bugs/bug-2565-children-slow-snapshots-on-a-busy-disk.md) | not reached | Seen once. No fix has been tried. |
| [B2567](bugs/bug-2567-old-lists-of-outputs-are-missed.md) | not reached | Found by reading. No fix has been built. |
| [B2568](bugs/bug-2568-held-ranks-hardly-advance.md) | not reached | It is the price of the cap on the ring. `pause_ms_max` now counts the holds. |
| [B2569](bugs/bug-2569-restore-waits-on-moosefs.md) | not reached | Only the like wait at a cut has been removed. |
| [B3601](bugs/bug-3601-loose-ranks-wait-for-each-other.md) | **tried and failed** | Larger windows and other senders were timed. |
| [B3002](bugs/bug-3002-pause-leaves-out-late-messages.md) | not reached | Long pauses are told truly now. A rank cannot see that it lacks a core. |
| [B3682](bugs/bug-3682-second-descriptor-on-moosefs.md) | not reached | No fix has been tried. |
| [B3603](bugs/bug-3603-copies-keep-going-to-strangers.md) | not reached | No fix has been tried. It has no case. |
| [B2832](bugs/bug-3683-own-chmod-after-a-cut.md) | **tried and failed** | Judging the first call's mode in every case stopped jobs that nobody touched. |
| [B2810](bugs/bug-2810-late-lines-reach-the-set-aside-log.md) | **tried and failed** | The others' lines from before the restore are copied now. Later ones can still be overwritten. |
| [B3221](bugs/bug-3221-rollback-needs-memory-for-every-write.md) | not reached | Scattered writes are fixed. The notes of lines that ranks append by turns are still held whole. |
| [B3361](bugs/bug-3361-deferred-output-dies-in-a-power-cut.md) | **tried and failed** | The paths in a command's words are synced now. Nothing tells where a script writes. |
| [B2780](bugs/bug-2780-a-large-restart-takes-three-elections.md) | not reached | The logs that would show the cause were not collected. |
| [B2790](bugs/bug-2790-own-change-passes-for-an-answer.md) | not reached | Two narrow races were found by reading, and no run has shown them. |
| [B2746](bugs/bug-2746-a-rollback-fails-with-einval.md) | not reached | Seen once. Reading the rollback's syncs did not find the cause. The error now names the file. |
| B3171, B3195, B3340, B3344, B3345, B3375, B3510 | not reached | Partly fixed. Their pages have the rest, which has no case of its own. |
| B3199, B3220, B3471, B2303 | not reached | The job is refused with its commit usable. Going on was not attempted. |
| B3136, B3223, B3224, B3227, B3228, B3527 | not reached | No fix has been built. Their cases are in `tests/known-issues/quiet`. |
| B3001, B3024, B3363, B3364 | not reached | No fix has been built, and the project has no case for them yet. |
| B3140, B3141, B3142, B3230, B3305, B3370, B3422, B3448, B3544 | not reached | No fix has been built. Their cases are in `tests/known-issues/open`. |
