# B3192, B3103: A file that a command or a script had taken came back on an own disk (fixed)

Independent testing of the job's files and of the core, by a model, found this. After another machine's loss, a settled file was listed and taken a second time.

**Cause.** A restore took every missing file on such a disk for wiped.

**Fix.** What a command has removed stays away. So does any finished file once a script has asked, as on a shared disk.

**Test.** `tests/disks/commands.rs` of the files crate.
