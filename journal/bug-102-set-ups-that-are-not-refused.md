# B102: Some set-ups can give wrong files, and are not refused (open)

**How it showed.** A line was doubled, with exit code 0, in three ways: undo records were purged together with the notes that list them; a machine whose disk has no
extended attributes came back with the job's files, but without its journal and `--dir`; and the power was cut under an ext4 without a journal. Kernels before 5.11 are now
[B113](bug-113-raw-calls-on-old-kernels.md).

**The cause.** In each, the rollback had no way to notice what was missing.

**The fix.** A process that makes its notes also makes an empty directory for them, outside the epoch's own. A purge deletes files and leaves directories, so a rollback
now misses the notes, and stops with 65.

Before the first commit, a disk that cannot keep the attribute of its first use is searched. If it has a file that was written between the job's founding and this
agent's start, the machine is left out.

**The tests.** `records_that_are_purged_together_with_their_notes_are_missed` in `crates/undo/tests/interruptions.rs`, and
`so_is_one_without_extended_attributes_and_a_spare_with_only_its_inputs_is_not` in `crates/files/tests/disks`.

**What it cost.** One `mkdir` for each process that writes, in each epoch. Before the first commit, a replacement without extended attributes needs inputs that have
kept their old times (`cp -p`).

**Left open.**

- A power cut under an ext4 without a journal, which the case in `tests/known-issues` reproduces. No fix has been tried in code. Such a file system is the root of many
  virtual machines, so refusing it, or stopping after each reboot, would stop ordinary runs. Syncing a record's directory, as on other file systems, does not write the link's own inode
  there, so each record would need a sync of the whole disk.
- The wiped machine without extended attributes, once there is a commit. Its files cannot be told from inputs that were copied for a resume.
- Somebody who removes an epoch's records, notes and those directories, and leaves the rest of the journal.
