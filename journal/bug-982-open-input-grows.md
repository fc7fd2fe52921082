# B982: Redone work reads what was appended to an open input (open)

**How it showed.** A model keeps an input open, and at each step takes all that is there, by reading to the end, `fstat` or `SEEK_END`.
A script appends record 3 once it has seen step 2. That step is lost and redone. The output is `1 3 3` for `1 2 3`, with exit code 0.

**Cause.** A restore proves that the bytes which the file had at the snapshot are unchanged. It says nothing about where the file ended
for each of the lost work's reads, since reads through an open descriptor are not noted.

**Left open.** Two cures, neither built. Stopping at any growth is simple, but ends runs whose forcing file grows far ahead of the model.
Noting each read that meets the end, and each question about the size, would let redone work get the same answers.
