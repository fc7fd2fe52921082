# A third outside check: a lab's ordinary week

Running again, the table of system calls and the new undo journal were written in one day. Somebody who had read only the promises
and the user documents then wrote new programs and 199 scenarios: chains of segments, edited inputs, archivers, shared logs, other users
and injected errors. Each records what the programs send, receive, print and write while nodes fail, and compares that with a plain
`mpirun`. The checks were first shown to reject forged records, files, output and events. It ran on one machine, with at most 12 ranks,
and its power cuts were `SIGKILL`. Real ones are in [real-machines](real-machines.md#8-the-new-undo-journal-under-real-power-cuts).

## What it found

There were 18 findings. These gave a wrong result with exit code 0.

| What a user did | What happened | Now |
|---|---|---|
| Edited a Fortran namelist in place while the job ran, and resumed | Fortran opens it for writing too, so it was taken for the job's own | Exit code 2 |
| Copied a suspended run's directory, and resumed in the copy | The job ran on in the original | Exit code 2 |
| Ran a chain on machines' own disks, with a loss in one segment | The next segment began on the old machine, without its restart files | It begins where the last one ended |
| Ran two jobs that append to one log, and lost a machine of both | One rollback moved the lines that the other then removed by offset | Lines are found by their contents |
| Replaced an open input by one with the same size and time | The restored ranks read the new one | They read on through the pin |
| Ran `gzip` on a finished file, which was still at work during the loss | It deleted the file that the job was making again, and the model went on in an empty one | A second restore, or exit code 65 |

The first fix of the last row watched only files whose readers could be seen, and only until the next commit. That left out NFS, which is
where a lab would meet it. The second still missed a script that copies a file, closes it and deletes it later, on a local disk. Now every
finished file is watched, unless it travels. Two narrow windows remain, and [docs/reference/files.md](../docs/reference/files.md#other-people-and-their-scripts) names them.

Plain `gzip` refuses a file with a second hard link, so a pin by itself breaks the commonest archiver. We first replaced pins by copies
only up to 32 MiB, which passed our tests and would have failed on nearly every real history file.

## The repeat

A second person ran the unchanged scenarios with a new seed on a9af7fc. 197 of 199 passed. In one of the other two the run stops with 65 where it
should go on (a slow `gzip` and then a commit), and in the other a notice is missing. A further probe found the script that deletes later.
zdtm's counts were unchanged.

Watching on local disks brought the watch under the random tests, which at once found a false alarm that NFS had had all along: two ranks that
create one name together. The name is now marked after the creation, and not before it. With that, at feddc88, a third seed again passed all but
those two scenarios, and the probe was right.

## What the whole suite found when the parts met

- **A machine that was cut off kept its ranks for ever.** It stopped them only if it had no failure to report. The new rollback removes the
  old incarnation's directory, which that machine reports as a lost journal. The lease still kept those ranks from writing.
- **A request to cancel a thread was lost in a restore.** The C library ignores that signal unless it comes from the process itself, and a
  pending one names the process that was saved. A test hung once under load; a new one holds the signal back, and fails without the fix.

## The size of the code was guessed wrong

The redesign of the files was expected to halve their 10,700 lines. `files` and `undo` together now have about 14,900, and neither has an
import cycle. Dropping the shared log and the guesses about other blocks' files removed little. Telling the job's bytes from other
people's, copies in place of pins, the check of inputs and the list of settled files are all new. Several of the fixes above were
also added as single cases (`watch.rs`, `rollback/logs.rs`, `copies.rs`), which is how the first design grew. Hard links with unknown names,
extended attributes, a journal on another file system and writable shared mappings are still emulated, and could be refused.
