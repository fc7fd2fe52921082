# B541: A short conversion was written over a file that had been finished again

**How it showed.** It was found by reading. A script converts the half-made file, the job finishes it, and the script then writes its result over it in place. Unless the time of access showed
the reading, the journal dropped its copy, and the last records were lost with exit code 0.

**Cause.** Of a finished file, the watch ([B1](bug-001-archiver-takes-half-a-file.md)) asked only whether the name still led to it.

**Fix.** When the watch or the job ends, a finished file that differs from the journal's copy has that given back as `NAME.made-again-N`. On a file server only the size is compared, and a log may have grown.

**Test.** `a_file_that_is_edited_once_it_is_finished_again_comes_back_beside_its_name`, in `crates/node/files/tests/scripts`.

**Cost.** A script that edits or touches such a file in good time causes a copy too, as one that replaces it always has.

**Found by** reading; who read it is not recorded.
