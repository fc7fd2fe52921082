# B3: The model wrote into a file that a script had converted

**How it showed.** `nccopy` began before a loss, and its `mv` came after the rollback. The model put its last records into the converted file, or, through
a symbolic link, into the archive's copy. It ended with 0, and neither version was left.

**Cause.** The watch asked only whether something had the name.

**Fix.** That of [B1](bug-001-archiver-takes-half-a-file.md): a mark knows which file is the job's. Any other is renamed to `NAME.set-aside-N-ID`, and the job's is put back.

**Test.** `a_converted_file_that_takes_the_name_is_set_aside`, in `late_archiver`.

**Cost.** As for B1.

**Left open.** An edit in place of a file that is being made again is not seen.
