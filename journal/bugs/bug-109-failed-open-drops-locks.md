# B109: An `open` that failed dropped the program's locks

## How it showed
`open` with `O_RDONLY | O_TRUNC` on a file without write permission failed as it should, but the process's `fcntl` locks on that file were
gone. This was found in the work that was set aside, from which the test is taken.

## The cause
The file is opened first and emptied afterwards, so that the emptying can be journalled. When that failed the file was closed again, and any
close drops those locks.

## The fix
The permission is checked before the file is opened.

## The test
`locks_are_held_again_and_locked_updates_happen_once` in `tests/tests/files/habits.rs`, whose program now makes such a call.

## What it cost
Nothing.

**A later mend.** The check for write access gave `EACCES` for a read-only link in `/proc` under `O_NOFOLLOW`, where the kernel says `ELOOP`. Seed 7001 of
`files_at_random` found that. Links are now left to the open, and `emptying_a_link_that_must_not_be_followed_fails_as_in_a_plain_run_even_if_the_link_is_read_only`
in `files` shows it.

**Found by** a developer, in the work that was set aside.
