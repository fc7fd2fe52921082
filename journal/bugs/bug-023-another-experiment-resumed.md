# B23: Another experiment's command resumed the old job

**How it showed.** `--wdir member1` was suspended; `--wdir member2` finished member 1 and returned 0. On machines' own disks with a
fixed `--dir`, the command in a second experiment's directory resumed the first, and wrote its numbers there.

**Cause.** The description of a job left `--wdir` out. On own disks the record holds no working directory, since each machine may
have another path, and nothing else was compared.

**Fix.** Each `--wdir` is part of the description. On own disks each machine compares its directory with the one in its own
`config.json`. The command that uses ssh does the same before `--once` returns a code.

**Tests.** `a_command_with_another_wdir_does_not_resume_the_job` and `a_job_on_own_disks_is_not_resumed_in_another_directory`, in
`tests/tests/cluster/identity.rs`.

**By another route.** With `--wdir current`, a link that was pointed from `../member1` at `../member2` still resumed member 1, and returned 0. Links that
leave the working directory are not followed in the description, since they may differ between machines. So each machine now keeps in its `config.json`
where each `--wdir` led, and compares that. The test is `nor_does_one_whose_wdir_is_a_link_that_now_leads_to_another_member`.

**From an empty `--dir`.** Such a machine has no `config.json`, so it resumed an archive from any directory. Now each machine reports its working
directory and where each `--wdir` leads, and the record keeps the end on which the first machines agree (`protocol/directories.rs`). If they all have one
path, that is the whole path. `$TMPDIR` is left off first, and so is all up to a name that holds the batch job's number or the machine's name. A machine with
an empty `--dir` whose path ends otherwise stops with 2, whether it resumes the archive or joins the running job. `--start-anywhere` lets it in. The tests
are `nor_from_its_archive_by_machines_with_an_empty_dir` and `an_archive_is_not_resumed_through_a_wdir_that_now_leads_to_another_member`.

**With each machine's name last.** Paths such as `member1/node0` and `member1/node1` have no common end. But a machine that has run the job still has its journal in
`member1/node0`. So one with an empty `--dir` looks for that in each path that differs from its own in one of the user's directories above the machine's name, and stops with 2
if it is there. The test is `an_archive_is_not_resumed_in_another_member_whose_name_comes_before_each_machines_own`.

**Left open.** If none of the machines has the first directory any more, nothing is compared but the inputs. All that is left then is `member1/node0` in the
record and `member2/node0` on the machine, and a rule that refuses that refuses `allocation2/node0` after `allocation1/node0`, which is the same job. The case is
`b023_member_above_each_machines_own_name.py`.

**Found by** the review of commits, at 493d1ef.

**Since then.** What was left open has been taken up; see [stated-identity-and-seals.md](../stated-identity-and-seals.md).
