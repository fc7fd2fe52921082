# B741: A loss stops the run if an open input on another file system than the journal has been replaced (a stop with a cure)

**How it showed.** The extended promise check, seed 61001. A script replaced an open input during the last snapshot before a power cut. The resume stopped with 2, saying that the job
had the file open and that it had been replaced since. The commit stays usable once the old version is back. Before [B700](bug-700-resume-reads-on-in-another-file.md) this was a wrong result.

**Cause.** A pin is a hard link in the journal. With `--local-nodes` that was in `--dir`, on another disk than the input, so no link could be made, and the old version went with the
last rank that had it open. The power cut is not needed: a killed rank stops the run too, with 65. So syncing the pins would not help. The danger lasts from the replacement to the
next commit, which has a copy of the file.

**Tried.** A copy from the cut was put in the input's place by hand, as a restore could do it. Where the lost work had read what was appended since, redone work stopped with 65. Where it had read an edit,
the run ended with 0 and a wrong result, which was [B1800](bug-1800-edited-input-is-replaced-by-its-backup.md), and now stops too.

**Why no copy is made.** A link is the very file, so an edit in place shows under it, and stops the run. A copy would miss an edit that is followed by the replacement, and that the lost work had not read yet. Nothing is left of that edit
afterwards, so the run would go on in bytes that a plain run no longer had. A link beside the input would keep the file itself, but would put cutline's names into directories that the job only reads.

**The cure** is to put the old version back, which `b741_input_on_another_file_system_has_no_pin.py` follows. Open inputs that get replaced are best kept on the journal's file system.

**Found by** the check of the promises.
