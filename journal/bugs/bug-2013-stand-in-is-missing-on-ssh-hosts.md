# B2013: A job of 882756b8 does not resume by ssh while only the launcher is upgraded (partly fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** The launcher had a clean new install, and the hosts had 882756b8 at that path. The command ended with 69: `lib/cutline/882756b8/bin/cutline: not found`.

**Cause.** The fix of [B1630](bug-1630-old-job-finds-no-bundled-mpi.md) names a stand-in as the installed command, so that 882756b8 finds the bundled MPIs. That release runs the same path on the hosts.

**Fix.** `run` names the stand-in only if a program's MPI is swapped, or if that cannot be told, as with `--multi-prog`, whose file may be a pipe.

**What is left.** Those jobs need the new install on every host, since 882756b8 takes both places from one path.

**Cost.** A handover inspects the programs once more.

**Test.** The unit test in `handover/mod.rs`. The whole resume was tried by hand. What is left has no case, since the tests have no build of 882756b8.
