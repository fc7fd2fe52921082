# B1380, B1381 and B1382: A second default directory hid a job from the next command (fixed)

**Found by** an independent attack on the fix of [B1130](bug-1130-commands-share-a-directory.md). Its reports were lost, but for the fact that B1381 was a wrong result with exit code 0.
The cases below were found again by running the same commands under that fix and under 882756b8, in a PBS allocation of one node that was imitated by its variables.
Which of them had which number is not known. No release had them.

| Commands | 882756b8 | With that fix |
|---|---|---|
| `./model job1` is suspended, and then comes `./model job2` | Stops with 2 | Starts from the beginning and appends to the unfinished output. It warns, and returns 0 |
| An array's task is suspended, and submitted again outside the array | Stops with 2 | Likewise |
| A job is suspended, another command has `--fresh`, and the first comes again | Starts anew | Resumes the job that was to be discarded, and returns 0 |
| `--once` finishes in an allocation, and is repeated outside one | Runs nothing | Runs again and doubles the output, with 0 |
| A job has finished, and another runs with `--once` | Stops with 2 | Runs. `cutline suspend` misses it, and `cutline confirm` answers for the finished job |

Independent testing of launching found two more. A finished command was repeated despite `--once` (B1483), and a script that was submitted twice at once lost sight of its job (B1484).

**Cause.** Every guard between one command and the next relies on both looking in the same directory. The fix chose the directory by the arguments, the array's index, `--once` and what `.cutline` held just then.

**Fix.** It is reverted whole, with its later amendment for `--once`.

**Cost.** B1130 and B1343, which are needless stops, are open again.

**Tests.** Both of `tests/tests/launch/one_node_jobs.rs`.
