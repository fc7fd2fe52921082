# B145: A rank's `main` began with `errno` set

**How it showed.** `errno` was `ENOENT` on entry to `main`, where C promises zero. A program that reads its arguments
with `strtol` and then looks at `errno` would stop. It came with the changes after 493d1ef to the start of a rank.

**Cause.** Our constructor left behind the error of a call that it had expected to fail.

**Fix.** It sets `errno` to zero at its end. It runs before every other constructor
([B17](bug-017-constructors-writes.md)), so that is what they would have found.

**Test.** `a_program_starts_with_errno_zero` in `process_habits.rs`.

**Cost.** None.

**Found by:** not recorded.
