# B2562: After a power cut, all earlier output is printed again into a file that still has it (open)

**How it shows.** `--dir` was on a disk that lost its unsynced writes. Standard output was appended to a file on another, which kept them. After each of two power cuts, cutline said that standard output
lacks the job's earlier lines, and printed them from the first. That gave 276 lines for 200. No line was lost, and the result was right. Kills and suspensions did not show it.

**Cause, by reading only.** A resumed command that finds its log empty leaves the marker `stdout-printed-anew` for good (`transcript_files::review_sink`). With that marker, transcripts that a power cut has shortened
count as lines that the log lacks (`console::print`).

**A fix that has not been built** would sync the transcripts while the marker is there, or remove it once they have caught up.
