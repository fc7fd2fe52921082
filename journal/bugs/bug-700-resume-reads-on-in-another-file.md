# B700: `--resume` read on in the file that had replaced an open input

**How it showed.** In the [promise check](../promise-checks.md), seed 56017. An input was open at the snapshot, and lay on another file system than the journal, so it had
no pin. A script replaced it. The resumed job read on in the new file, after a warning, and ended with 0. A pin that a power cut has lost did the same.

**The cause.** `--resume` accepted every change to an open input. But a job whose inputs are staged needs that option at every resume, so it says nothing about this file.

**The fix.** A plain run reads on through an edit in place, and never in a file that has taken an open one's name. So `--resume` accepts the first and not the second, which
stops with 2 and leaves the commit. The job goes on once the old version is back.

**The test.** `resume_does_not_read_on_in_a_file_that_has_replaced_an_open_input_without_a_pin`, in `replaced_inputs`.

**What it does not cover.** A file too large to have been hashed cannot be compared after it has been copied, say to another cluster. If its size and 64 samples are the same, `--resume` is
still taken as the user's word that the copy is true, and the warning remains.

**Found by** the check of the promises.
