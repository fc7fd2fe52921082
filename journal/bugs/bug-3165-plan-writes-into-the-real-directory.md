# B3165: `plan` overwrites the real results (fixed)

**Found by** independent testing of the operator's tools, with a symbolic link in `$PWD`.

**Cause.** One spelling of the directory was replaced, and only in arguments.

**Fix.** The trial's copy is mounted over the directory, in a namespace. Without one, `plan` needs `--disposable`.

**Test.** Both tests in `tests/tests/launch/planning.rs`.
