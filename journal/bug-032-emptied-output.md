# B32: The same command with `> run.log` lost all earlier lines

**How it showed.** A job was suspended, and resumed with the same command. The shell emptied the log, the job ended with 0, and 88 of 91 lines were missing.

**Cause.** The snapshot and the transcripts say how far each stream has been printed. Nothing looked at the file.

**Fix.** The command notes the sizes of its standard output and error before it writes anything. If a resumed job's file was empty, or smaller than the
transcripts, the printer forgets those. It then answers any text that starts beyond a transcript's end with the offset that it wants, and the node goes
back in its log. A marker beside the transcripts keeps that rule in force for later restores and commands, whose snapshots may still say "printed".
On a cluster only the resumed job's first coordinator does it, and not for a file that it appends to.

**Tests.** `a_resume_into_an_emptied_file_prints_the_earlier_lines_again`, and its neighbours for ssh and for a file with a heading, in `redone_output.rs`.

**Cost.** Wire version 5. A resume into a new file repeats the old file's lines.

**Left open.** A pipe says nothing of what is behind it, so `| tee run.log` still empties the log. So does `>` on a command that finds the job finished
and runs nothing.
