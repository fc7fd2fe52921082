# B1348: App files, and an `--mca` after a colon, give ranks something else than under Open MPI (fixed)

Independent testing of the operator's tools found it, by comparing with Open MPI 4 and 5.

**How it showed.** An `--mca` after a colon was for that program alone, where Open MPI 5 gives it to all. One in an app file was for all, where Open MPI 4 gives it to none. A colon in such a file began another program, where Open MPI 4 takes it for an argument.

**Cause.** The scopes came from the manuals, and the versions do not agree with those or with each other.

**Fix.** These are refused with 2, and the message names a form on which all agree. An `--mca` that only repeats the first program's is still taken, since drivers write that. A leading `-x` in an app file follows the rule of B1125.

**Cost.** Such lines have to be rewritten.

**Tests.** `what_cannot_be_honoured_is_refused` and `the_lines_of_an_app_file_are_the_programs`.
