# Stated identity, seals, and refusing what cannot be seen

Six bugs had one form. cutline lacked a fact, inferred it from something nearby, and was wrong in a case that a tester then built. Each inference is now a proof or a stop. Nothing here was timed.

| Bug | The inference | Now |
|---|---|---|
| B23 | No sibling directory has the job's journal, so this is the job's directory | The record lists the whole paths of its machines. One machine of a new group must have one, or hold a piece. |
| B913 | A machine that missed the end is owed the job's 0 | With a site's etcd and no `--once`, a command that took no part returns 69. The next one runs. |
| B99 | A link that cannot be written has no rival | The survivor waits. A new job also looks for another's signature after it has signed, and an error counts then. |
| B154 | A directory with a file `lock` is ours, and so is a name that is a number | A seal, made only while nothing has a name that cutline removes. |
| B61 | An excluded static program is not given an old path | Before it starts, each former `$TMPDIR` becomes our link to the present one. Otherwise the job stops with 65. |
| B113 | A search of executable memory finds every call | Before Linux 5.11, asking for such memory is refused. |

## Options that lost

**B23: each command checks its own path.** That touches nothing when it refuses. But it also refuses a new machine that is started together with the old ones, or as a replacement
while the job stands still. One listed machine is proof enough, so the coordinator decides. The price is that a refused group has the job's record in its `--dir`, so
such a directory may come back to a listed path. The old comparison also dropped all that came before a machine's name, and so the member's name in `member1/HOST`. Now only the name itself is masked.

**B154: seal only a directory with none of cutline's names.** A user who mounts a disk on `nodes/n1` beforehand would be refused. Empty directories lose nothing, so only files count.
A first version left the seal behind in `$TMPDIR`. We blamed a race with its renewal at each commit, wrongly: `remove_dir_all` removes no regular file, and its error passed for absence.

**B61: leave the machine out if the name is taken.** The name can be taken a moment after the look, and a free name is no better for the program, which then misses its file. The link closes both. It is
made only for a job that starts such a program, so no other job can be held up by taking the name. A link of the job's own that reaches the directory by another spelling than the plain one is refused.

**B113: allow changes to any loaded library.** A program can then write code over its own. Only the C library, which MPI libraries patch, and stacks are left.
