# B2481: A working directory whose name is not UTF-8 is blamed on `--dir` (fixed)

**How it showed.** The command stopped with "cannot write in" `--dir`, and another `--dir` did not help.

**Cause.** `config.json` holds paths as text, and could not be written.

**Fix.** The command looks at the working directory and at every path that an option gives, before it writes anything. It names the one that is not
UTF-8, and stops with 2. The job's own files may have any names, as before.

**Not built.** Such paths could be stored as bytes. But the label that builds exchange is frozen, and holds the working directory as text. Without that
name, a copy of the directory could not be told from the original.

**Test.** `a_path_that_is_not_utf_8_is_named_as_the_cause`, in `tests/tests/launch/starting.rs`.
