# B741: A loss stops the run if an open input on another file system than the journal has been replaced (open)

**How it showed.** The extended promise check, seed 61001. A script replaced an open input during the last snapshot before a power cut. The resume stopped with 2, saying that the job
had the file open and that it had been replaced since. The commit stays usable once the old version is back. Before [B700](bug-700-resume-reads-on-in-another-file.md) this was a wrong result.

**Cause.** A pin is a hard link in the journal. With `--local-nodes` that was in `--dir`, on another disk than the input, so no link could be made, and the old version went with the
last rank that had it open. The power cut is not needed: a killed rank stops the run too, with 65. So syncing the pins would not help. The danger lasts from the replacement to the
next commit, which has a copy of the file.

**Left open.** It was found at the very end, and no fix has been built. It would take a directory of pins on each file system that has inputs, where that can be written, or a copy of such an
input in the snapshot. A copy would lack what is appended between the cut and the replacement, and so could turn this stop into a wrong result. Keep open inputs that get replaced on the journal's file system. The case is `b741_input_on_another_file_system_has_no_pin.py`.

**Found by** the check of the promises.
