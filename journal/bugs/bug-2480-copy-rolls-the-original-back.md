# B2480: A command in a copy of a job's directory changes the original (fixed)

**Found by** using cutline as a modeller does, who copies a suspended run for a branch or a backup.

**How it showed.** A cluster's job on own disks was suspended and copied with `cp -a`. In the copy, the command was refused, and suggested `--start-anywhere`.
With that it ended with 0, and had rolled the original's finished output back. Two more forms were found while it was mended.

- A spare that was started in a copy of a host's directory cleaned it at the job's end, and so took lines out of the host's results. No option was needed.
- `--fresh` in the copy of a job of one machine removed the original's journal in `$TMPDIR`.

**Cause.** Undo records name their files by whole paths. A journal that has been copied to another path still names the original's files.

**Fix.** A journal that lies among the job's files has a link, `disk/origin.0.0`, that names the directory in which it was written. If that is another
directory than the one that it lies in, three things happen.

- A command that knows the job stops with 2 before any node starts, whatever its options. It says to resume at the original path, or to use `--fresh`.
- A node neither rolls that journal back nor cleans by it.
- `--fresh` removes the copied journal alone, and leaves the job's journals in other directories to the original.

A directory that has been moved is refused likewise. It could not be resumed before either, but the stop was a 65 that advised `--exclude`.
A backup that is put back at its old path is no copy in this sense, and nor is one directory that is mounted at two paths.

**Not built.** The copy could go on as a branch if the rollback translated paths. But the ranks have the old paths in their memory too, and could write through them.

**What is left.** Jobs of earlier releases have no such link, and keep their builds. The link is not made on a full disk, until the next restore.
A copy of the archive alone, resumed with `--start-anywhere` in an empty directory, counts as the job itself, and rolls back what the job has in `--shared` directories.

**Tests.** The three in `tests/tests/cluster/copied_directories.rs`.
