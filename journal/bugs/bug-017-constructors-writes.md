# B17: What a library's constructor wrote was doubled

**How it showed.** A logger that opened its file in a constructor had its first line twice after a rollback. In a child that happened after any loss.

**Cause.** The loader starts a preloaded library last, so those writes came before the interception.

**Fix.** The library is linked with `-z initfirst`. That also puts it ahead of the C library, whose constructors set `environ`. Setting that ourselves is
not enough, since the library would later put the old list back. So we call its constructors, and then `dlopen` it, which makes the loader count it as started.
The loader heeds the flag in one library only, so if `environ` is set already, another has overtaken us and the rank is refused. No thread can now be
older than cutline, and the code that caught up with such threads is gone.

**Tests.** `what_a_librarys_constructor_writes_is_rolled_back_when_the_job_starts_again`, `what_a_librarys_constructor_writes_in_a_child_is_rolled_back` and
`a_library_that_would_start_before_cutline_is_refused`, in `system_calls.rs`.

**Cost.** That refusal.

**Found by** the review of the rollback beside other programs, at 493d1ef.
