# B23: Another experiment's command resumed the old job

**How it showed.** `--wdir member1` was suspended; `--wdir member2` finished member 1 and returned 0. On machines' own disks with a
fixed `--dir`, the command in a second experiment's directory resumed the first, and wrote its numbers there.

**Cause.** The description of a job left `--wdir` out. On own disks the record holds no working directory, since each machine may
have another path, and nothing else was compared.

**Fix.** Each `--wdir` is part of the description. On own disks each machine compares its directory with the one in its own
`config.json`. The command that uses ssh does the same before `--once` returns a code.

**Tests.** `a_command_with_another_wdir_does_not_resume_the_job` and `a_job_on_own_disks_is_not_resumed_in_another_directory`, in
`tests/tests/identity.rs`.

**Left open.** A job on own disks that is resumed from its archive by machines with an empty `--dir` may be in any directory, since
node-local paths differ between allocations. There only the check of its inputs tells two experiments apart.

**By another route.** With `--wdir current`, a link that was pointed from `../member1` at `../member2` still resumed member 1, and returned 0. Links that
leave the working directory are not followed in the description, since they may differ between machines. So each machine now keeps in its `config.json`
where each `--wdir` led, and compares that. The test is `nor_does_one_whose_wdir_is_a_link_that_now_leads_to_another_member`. Machines with an empty
`--dir` that resume from the archive still cannot see such a change.
