# B992. A signal that is taken just before a cut names the wrong sender

`sigtimedwait` and a `read` of a `signalfd` translated the sender by the present table of ids, though the kernel's answer could be from the life before. `readv` translated it only beside a notice.

These calls block, so no shield can cover them. Nor does the life before the call tell, since the kernel restarts a `read` in the next. So the instruction after the `syscall` loads the table's address,
and a handler that has come between the two does that in its place, with the table that it found on entry: see [`taken.rs`](../../crates/rank/guest/src/taken.rs). The routine for `wait` would not do,
since it has only five arguments and does not get past a fence.
