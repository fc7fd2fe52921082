# B2040: A sanitized program whose leak check is off is refused (open)

**Found by** independent testing of the fix of B1937, which brought it.

**How it shows, and why.** The refusal knows only the variables' own text, and `detect_leaks=0` in the program. It misses `detect_leaks=false` there, `__lsan_is_turned_off` and `include=FILE`.

**Fix.** None has been built.

**Test.** None yet.
