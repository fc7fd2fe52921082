# B1937: A program with AddressSanitizer is never saved (open)

**Found by** independent testing of the fixes to the rank's runtime.

**How it shows.** With `-fsanitize=address -static-libasan`, every snapshot is given up with "Operation not permitted". The job was not refused in 45 s.

**Cause.** Not traced. The sanitizer probably ends the clone with 1 when that reads a guarded byte, and 1 is read as an error number.

**Fix.** None has been tried.

**Test.** `open/b1937_sanitized_program_is_never_saved.py` among the known issues.
