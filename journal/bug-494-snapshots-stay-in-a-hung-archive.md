# B494: Snapshots stay in an archive that hangs at the job's end (open)

**How it showed.** The extended promise check, seeds 43011, 43013 and 43030. The job returned 0 with a warning, and its snapshots were still in the archive when that answered again.

**Cause.** Since [B79](bug-079-hung-archive.md) the end no longer waits for such an archive, and nothing clears it later.

**Left open.** No fix has been tried. Remove the archive's directory by hand.
