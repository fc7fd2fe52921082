# One description of an input's version, and what little evidence can decide

**The problem.** Redone work must get the answer that the lost work got, or stop. Thirteen listed bugs broke that with exit code 0 or lost the run, and each had a
case of its own. Read side by side, they have four causes.

| Cause | Bugs | Rule now |
|---|---|---|
| Each check compared its own choice of stamps. | B98, B982, B1611, the mode in `gaps.rs` | `undo/src/reads/version.rs` describes a version and compares two. |
| Something that the job had done *later*, or *above*, excused another program's change. | B990, B1612, B2203 | Only what the job has done by then, to that very entry, excuses it. |
| A call depended on something that had no note. | B21, B991, B1183 | It is noted like the use that it resembles. |
| A wait was only recognised at an absent name. | B138 | Three equal answers with no new file in between are a wait. |

## The comparison
`Version` has the identity, size, both times, mode and count of links. One pure function says what must at least have happened between two: nothing, something of
ours, another program's link or mode, a *hidden* change, or a write. A hidden change is a new time of change that nothing accounts for, and counts as an edit.
A table tests it. Four places ask: an input without a hash, an agent's late hash, a mapping in the lost work, and a mapping at the snapshot.

| Option | Result |
|---|---|
| Count every new time of change as an edit. | It was tried for B98 in an earlier round, and stopped at deliveries by `ln` and `rm` (B1952). It would also stop all jobs that map one table, since each pins it. |
| Accept every file that has ever been pinned, as before. | Every open input is pinned, so B982 stayed open for all that are mapped at a snapshot. Only the *last* pin excuses now, where exact notes exist. |
| Let a new mode or count of links account for the time. | Chosen. An edit that is put back *and* comes with such a change is still missed. |

**The price.** `ln` followed by `rm` leaves exactly the trace of `cp -p` over an edit. A test had a script do the first to a mapped input through two losses, and expected
the run to go on. One of the two had to give, and the run now stops there with a cure (`--resume`). A link that stays does not stop it.

**A wrong guess.** The plan was to make the agent's `Fingerprint` this type too. It is stored in every snapshot, and has neither mode nor links, so it only borrows the comparison.

## Options that were weighed and not built
- **B1611: stop at a version whose second was not over.** That stops an untouched delivery on Lustre after any loss. The open waits for the second instead.
- **B991: hand each descriptor's version on through `exec`.** An edit between the `exec` and the program's start would still be missed. The opener of the new version looks for older descriptors instead.
- **B1183: number all creations by name.** That takes a counter for each new file, and the table has 8,192. A refusal stops the run instead, and a removal is redone as a listing.
- **B1031: make the redone look wait for the delivery.** That needs a time-out, and a slower stager would then stop a sound run (B1734).
- **B1610: show the original's number when the copy is opened.** By then the job's own output often has that number, and Fortran refuses to open a second file with it. The rollback reserves it instead.

## What failed on the way
- For B1031, vain looks were also kept out of the log, for fear that a second command would take them for the lost work's answers. The test of that passed without the change, since they get later numbers, so it was taken out.
- The first replay of a refused `rmdir` succeeded early all the same. The rollback had made the directory again, and no check followed it to its new identity.
- A directory's mode was replayed one look too long, since two modes shared one note.
- A durable count closed B1613, and broke the promise of under one sync a step. It was taken out.

## What this does not do
It deletes no guess about scripts, and adds about 800 lines. Those guesses can go only when scripts can join the snapshot. Nothing was timed, and no file server was tried.
