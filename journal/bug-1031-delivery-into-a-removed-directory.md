# B1031: A delivery into a directory that the lost work made and removed is lost (open)

**Found by** testing of the [work that did not land](work-that-did-not-land.md), and shown again since.

**How it shows.** Lost work makes a directory, a script puts a file there, and the work lists the directory and removes it all. The redone work finds it empty, and the job returns 0.
The case is `open/b1031_delivery_into_a_removed_directory.py`.

**Cause.** The rollback puts a file back only into a directory that the snapshot has.

**Not fixed.** e3d2a988 stopped at any name in a new directory that was first recorded with a file. By reading, that also stops a job whose excluded child has made the file. It was not tried again.
