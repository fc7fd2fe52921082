# B1167: An input that was refused, and then mended, is replayed stale (fixed)

**Who found it.** Independent testing of the tests that fail now and then.

**How it showed.** A job resumed on new disks whose copy of an input was stale, and rightly stopped with 65. The user mended the copy and ran the same command.
The ranks got the stale bytes once more, with a warning and exit code 0. If their close of the file had not been noted, the run stopped again instead, so
`a_new_disks_stale_copy_stops_the_run_every_time_until_it_is_mended` failed in 16 runs of 246.

**Cause.** A copy is refused only once the ranks have used it. That use was in their log of reads, and the next run took it for lost work that has to be repeated.
The same went for the copy's size, for a missing file, and for the listing of its directory.

**Fix.** Before the ranks run, their agent stores its doubts in the journals of the machine's own disks (`reads/doubts.rs`), and again when a snapshot has settled some.
A rollback voids the reads that have met one. The redone work finds what is there, and the agent judges that anew.

| Option | Why not |
|---|---|
| Forget all reads at the stop | Other inputs would no longer be replayed. |
| Forget the reads of the path that the stop names | It names one path of many, and a crash or another machine's stop may come first. |
| Void the reads that contradict the snapshot's checksum | A steering file that a script has changed since the snapshot does so too. |

**Cost.** One small file and two syncs in each such journal, when a block comes to a machine with differences. While there are any, a snapshot opens each differing file once more.

**Left as it is.** A refusal for a look outside the listed directories is no stored doubt. By reading, the replayed look is refused again, so that needs `--exclude`.

**Tests.** `what_a_refused_run_has_found_in_the_place_of_its_inputs_is_not_replayed_once_they_are_mended`. The older test now also asserts the value that was read.
