# B1500, B1501, B1502: Links, scripts and staged inputs in a `$TMPDIR` that travels (fixed, never released)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md).

| | How it showed | Cause | Fix |
|---|---|---|---|
| B1500 | After a hard link out of `$TMPDIR`, one loss ended the run for good | The file had records in two journals, and each took the other's writes for a stranger's | Such a link failed with `EXDEV`, until [B1168](bug-1168-temporary-files-stay-behind.md) was closed |
| B1501 | A confirmed file that a script had taken came back, and was taken twice | All that was missing came from the snapshot | A finished file stays away, unless a new command misses it and no script has ever asked, or there are signs of wiping |
| B1502 | A corrected input, staged into a `$TMPDIR` of another name, was not noticed | It was looked for at its old path, where it had gone with its directory | It is compared where the ranks are led |

**What failed on the way.** Refusing the link brought [B1570 and B1572](bug-1570-cure-skips-a-rollback.md). The fix of B1501 leaves [B1571](bug-1571-cleaned-tmpdir-is-not-refilled.md).

**Cost.** A program that writes to a file with such links needs `--shared "$TMPDIR"`.

**Tests.** The three in `tests/tests/files/real_temporary.rs`.
