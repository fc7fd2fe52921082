# B2030: Lines that end in a carriage return alone are read as one (fixed)

**Found by** running launch files as different editors save them. 882756b8 reads them in the same way.

**How it showed.** An app file's second line became arguments of its first program, and the job ended with 0. Of a host file, only the first host was used.

**Cause.** Three readers each split their text at line feeds, and took a lone carriage return for a space.

**Fix.** One function reads host files, app files and those of `--multi-prog`, and makes every line end a line feed. Nothing else was tried.

**Cost.** An argument in a `--multi-prog` file can no longer hold a carriage return.

**Tests.** `no_host_is_left_out_however_the_lines_end`, `the_lines_of_an_app_file_are_the_programs` and `a_file_reads_like_a_clean_one_however_its_lines_end`.
