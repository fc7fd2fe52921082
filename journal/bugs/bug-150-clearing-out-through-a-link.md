# B150: Clearing out a directory of cutline's removed the user's files through a link

**How it showed.** A colleague renamed `--dir` while the job ran, and put a directory there in which `printed` was a link
to the user's home. When the job printed its first line, every directory in that home was removed. It took no race. The
journal's `inputs` and `watched`, and etcd's `data`, were cleared out in the same way.

**Cause.** These four listed a directory by its path, and removed whatever they did not need.
[B68](bug-068-commands-trust-another-user.md) had covered only the directories that are removed as a whole.

**Fix.** Nothing is removed through another user's link. A colleague can also move one of the user's own links there, so
only names that cutline gives are removed (`cutline_private::is_numbered`). An input's pin is made through the checked
directory too; that was only a race, and has no test.

**Test.** The four unit tests whose names have `if_a_link_has_taken_their`.

**Cost.** None.

**Found by:** not recorded.
