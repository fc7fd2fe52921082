# B3194: The last calls stopped a job that had once been restored (fixed)

Independent testing of the job's files, by a model, found this. Under `--interval off` their removals passed for another program's, and the job returned 65.

**Cause.** The patrol of redone files went on after all blocks had ended and checked them.

**Fix.** It ends then, if a script has asked.

**Test.** That of B3109.
