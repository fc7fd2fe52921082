# B492: All ranks stood still for seconds at each snapshot of redone work (open)

**How it showed.** Once, in the extended promise check, seed 43012: after a power cut, with a full archive, each snapshot took 2 to 7 s, and the ranks stood still for 3 to 5 s of it.
`pause_ms_max` said 55 to 160. It ended when the archive had room and the watch on remade files was over. The result was right.

**Cause.** Unknown. The machine was heavily loaded, but a job beside it was committing once a second.

**Left open.** It has not been reproduced, and no fix has been tried. Since [B95](bug-095-pause-of-large-ranks.md), `pause_ms_max` counts the time that journalled file calls
spend in cutline, so another occurrence will show whether the ranks were waiting there.

`tests/known-issues/quiet/b492_ranks_stand_still_in_redone_work.py` takes snapshots of redone work after a power cut, with a full archive, and fails if a step is held up for a second.
It judges by the clock, so it is run by hand. In one run on busy cores the longest delay over 53 snapshots was 89 ms, and 90 ms with room in the archive. So those conditions alone are not enough.

**Found by** the check of the promises.
