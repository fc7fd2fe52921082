# B1785 to B1788: Wrong answers of `suspend`, `verify`, `files --settled` and `metrics` (fixed)

**Found by** independent testing of the operator's tools.

| Bug | How it showed | Cause | Now |
|---|---|---|---|
| B1785 | Under Slurm, a `suspend` with a node's `--dir` succeeded and returned 2 | The step had removed that directory | It reads the archive's note then |
| B1786 | One `EIO` made `verify` say that an intact job cannot be restored | The check of the journal was not retried | It is |
| B1787 | An `EIO` left a file out of `files --settled`, with 0 | Any error was taken for absence | It is retried, and then reported; [more](bug-1787-unreadable-output-is-left-out.md) |
| B1788 | `metrics --listen` answered 503 for the next job after an upgrade | The build was chosen once | The server is not handed over, and asks the installed command about another build's job |

**Cost.** One process for each such scrape.

**Left.** A journal that gives `EIO` five times running still counts as damaged to `verify`.

**Tests.** `b1786_one_read_error_gives_a_wrong_answer.py` in `tests/known-issues/fixed`, `metrics_are_served_for_a_job_that_a_later_build_has_started`, and `suspend_succeeds_though_the_step_removes_the_directory_that_it_was_given`.
