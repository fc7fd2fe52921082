# B68: `doctor` ran a colleague's code, and `status` believed their directory

**How it showed.** Under umask 002 a member of the group replaced the doctor's `trial.c`. A colleague put a finished job
in the place of a running job's `--dir`, and `status --exit-code` returned 0.

**Cause.** Scratch directories followed the umask. The commands that only look checked nothing.

**Fix.** The scratch directories of `doctor` and `bench` have mode 0700. The doctor's goes to `$TMPDIR` or the home
directory if a colleague could exchange it in `--dir`. Every command checks `--dir`, without changing its mode, and
records, locks and sockets are opened through a checked directory.
Nor is anything in a state directory or an archive removed as a whole through another user's link
(`nothing_is_removed_through_a_link_that_has_taken_the_state_directorys_place`).

**Test.** `no_command_believes_another_users_directory` and
`the_doctor_builds_its_program_where_no_colleague_can_exchange_it` in `tests/tests/launch/security.rs`.

**Cost.** Root can no longer look at a user's job, other than as that user.

**`bench`** still measures in `--dir`, but builds its programs and writes its LAMMPS script where the doctor would
(`cutline_private::place_for_programs`). The test is `the_benchmark_builds_its_programs_where_no_colleague_can_exchange_them`.

**Found by** the review of security, at 493d1ef.
