# B2105: Some host files are misread (fixed)

**How it showed.** Hosts after a blank on a line were dropped in silence. A comment in Latin-1 had the whole file refused, and so had `user@host`.

**Cause.** Only the first word of a line was looked at, and the file had to be UTF-8 throughout.

**Fix.** What follows a host must be a count, a `key=value`, or the rest of a line of Grid Engine's. Any other word is refused with its line, as Open MPI refuses it.
`user@host`, `username=` and `user=` say as whom ssh logs in, and the last two used to be passed over. An IPv6 address is refused, where it was cut at its first colon.
A comment may be in any encoding, also in the files of `--multi-prog` and `--app`. Any other word that is not UTF-8 is refused with that reason. No such file is read beyond 64 MB.

Of eleven ways in which editors save one host file, ten gave the same hosts. The empty file is refused with its cause.

**Tests.** Those in `crates/cli/cli/src/run/ssh/hosts.rs`, and `a_host_file_may_name_the_user_and_have_a_comment_in_latin_1` in `tests/tests/launch/starting.rs`.
