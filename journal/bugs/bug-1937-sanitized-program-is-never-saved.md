# B1937: A program with AddressSanitizer is never saved (fixed)

**Found by** independent testing of the fixes to the rank's runtime.

**How it showed.** With `-fsanitize=address -static-libasan`, every snapshot was given up with "Operation not permitted". The job was not refused in 45 s.

**Cause.** The clone that writes the image looked for blank pages with `memcmp`. The sanitizer has its own, which ends the process with 1 at a guarded byte, and 1 was read as an error number.
With `intercept_memcmp=0` the job was saved.

**Fix.** The clone looks at the pages itself. Such a program is now saved and restored.

**That was not enough.** By default the sanitizer looks for leaks at the program's end, with a tracer whose `clone` is refused. So the job failed when all its work was done. Each of GCC 12's sanitizers was then tried with a loss:

| Sanitizer | Before | Now, in `run` and `doctor` |
|---|---|---|
| address | Never saved; as a shared library it did not start | Refused unless it has the options with which it survives, which the message names |
| leak | Failed at its end | Likewise |
| thread | Refused at the first snapshot; linked in, it died of signal 11 | Refused at the start |
| undefined | Survived | The same |

Behind a wrapper, which may set the options, nothing is refused at the start. A LeakSanitizer that is linked in still does not start, and the job ends with 2 at once.

**Cost.** A snapshot of a tiny program with AddressSanitizer takes about 2 s, against 0.2 s with LeakSanitizer.

**Tests.** `fixed/b1937_sanitized_program_is_never_saved.py` and `fixed/b1937_sanitized_program_survives_a_loss.py` among the known issues, and `a_sanitizer_is_refused_unless_its_options_let_the_job_end` in `crates/cli/inspect/tests`.
