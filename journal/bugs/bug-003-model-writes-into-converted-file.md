# B3: The model wrote into a file that a script had converted

**How it showed.** `nccopy` began before a loss, and its `mv` came after the rollback. The model put its last records into the converted file, or, through
a symbolic link, into the archive's copy. It ended with 0, and neither version was left.

**Cause.** The watch asked only whether something had the name.

**Fix.** That of [B1](bug-001-archiver-takes-half-a-file.md): a mark knows which file is the job's. Any other is renamed to `NAME.set-aside-N-ID`, and the job's is put back.

**Test.** `a_converted_file_that_takes_the_name_is_set_aside`, in `late_archiver`.

**Cost.** As for B1.

**An edit in place** (`cat converted > hist.nc`) kept the inode, and was not seen either. Now the mark counts the job's writers, and has the size and time at which the last
has left the file. If those differ when the job next changes it, or at a snapshot, a restore follows. That sets the edited file aside, and builds the job's from a copy that
the last rollback has made. With no copy, as after a commit or for a large file, the run stops with 65, and the script's version is as it left it. Lines that are appended to a log
do not count, nor do edits of a file in which the lost work had met them too.

The tests are `an_edit_in_place_is_set_aside_by_another_restore_before_the_job_writes_or_commits` and the two after it, in `crates/node/files/tests/scripts`.
A `touch` counts as an edit.

**In a file that the job has open.** A process that finds another's write after its own last one ([B101](bug-101-others-bytes-in-an-open-file.md)) asks the mark. If no other process of the job has the file open,
and none has left it as it is, that was a script. The notes then say so, and a restore follows as above. The process looks before its next write, at its close, and at a snapshot.

**In a file that the job has renamed.** Who has it open under its old name is not known. But if one process had made all the changes in the lost work, the rename too, counting begins at the rename.

**On FUSE and SMB** a time can be out of date ([B480](bug-480-own-writes-pass-for-an-edit.md)), but a process that alone writes a file knows how long it has left it. So there the size is compared.

The tests are `an_edit_is_noticed_in_a_file_that_the_job_has_open_or_has_renamed` and the three after it. Two more faults came out on the way: [B540](bug-540-scripts-bytes-are-saved.md) and
[B541](bug-541-finished-file-is-edited.md).

**What times and sizes missed** was a file open on a file server, an edit that keeps the size on FUSE, one within a tick of the clock (8 of 36 at random times), and files with several writers.
[Receipts](../receipts.md) now find those before a commit and at the end, and have replaced the look at an open file's time. The tests are in `crates/node/files/tests/receipts`.

An open log, and under `--if-taken redo` any file that the lost work had not closed, are compared too. The test is `so_does_one_of_a_file_or_a_log_that_the_lost_work_had_not_closed`.

So are the job's lines beyond a colleague's, and a log of any size, also a shared one (`an_edit_of_a_log_that_is_made_again_is_found_beyond_others_lines_and_in_a_long_or_shared_log`).
A log that the lost work had not lengthened needs no comparison. The rollback leaves it as the script has seen it, so the edit is that of a slow script in a plain run.

Lines that were appended in a race are compared too, since [appends take turns](../taken-output.md#appends-take-turns).

**If the redone job truncates the log**, what is left is still compared. A receipt that straddles the new end is held against a copy of that 4 KiB from just before the call.
An edit of the bytes that go is destroyed in a plain run too. The lost work had only appended, so the script had seen the log before the truncation, and a plain run that is paused there lets the edit come first.
An edit after the truncation is that of a slow script, since the job is then beyond all that was lost. The tests are in `crates/node/files/tests/taken/logs.rs`.

**If it overwrites a part of the log**, the same copy is made, of the 4 KiB at each end of the call, and the job's processes take turns. Each byte of a line must then be the line's, or that of a write
over it. Before, every receipt that a write overlapped was left out. The price is 4 or 8 KiB of receipts for each such call while that log is being made again. The test is `and_beside_bytes_that_the_job_overwrites`.

**Several writers on a file server** may overwrite one another's lines, so those were not compared. But a client that does so has expected an outdated size, and its receipt then lies on another's or is taken back.
So the lines are now compared unless the receipts show such a race (`b003_edit_of_a_log_with_two_writers.py`). A line with a zero in it is excused, since a client may send a whole stale page. That was reasoned, and not run on NFS.

**A log whose mark had gone.** The mark goes when the job has written more than the lost work, and with it went the comparison that was still due. Now a process that opens the log again also minds a new time at the same size.

On FUSE and SMB no time tells, so the process compares the log with its receipts before it ends the mark, and leaves the mark for the next check if they differ (`b003_edit_of_an_unread_log_on_fuse.py`).
That reads the log and all ranks' receipts once after a restore, which was not timed.

**Still open.** On a file server, lines are compared up to the first race between the log's writers, and not beyond. There a receipt may name the wrong place, and one client's line may have replaced a part of another's.
A checksum cannot tell such a mixture from an edit, so a job that is alone leaves the same unexplained bytes: see [two histories](../seals.md#two-histories). Appends would have to take turns across clients, at a flush for each line.
On a local disk, an append by `pwrite` that has raced with another program's does not tell where it has landed. So the process searches what was added during the call, and takes the place if its bytes are there just once
(`and_in_one_whose_call_does_not_tell_where_it_has_landed`). If they are there twice, or over 16 MiB were added, that line is still not compared.

Since [B1030](bug-1030-correction-in-place.md) an edit that is found stops the run. Under `--if-taken redo`, a script that edits or touches the file during every repetition costs a restore and a set-aside version each time, until the run stops with 65 after sixteen.

**Found by** the review of the rollback beside other programs, at 493d1ef.

**The case** for one of the kinds that are left is `open/b003_edit_of_a_log_after_its_writers_have_raced.py`. It is expected to fail.
