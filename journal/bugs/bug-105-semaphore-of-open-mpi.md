# B105: A plain reference run was refused `MPI_File_open`

## How it showed
Once in 77 runs of `mpi_io_comes_out_the_same`, the plain run failed with "Permission denied".

## The cause
For the shared file pointer, Open MPI opens a semaphore that is named after the last part of the file's path, for the whole machine and with
mode 0644. If another user has a file of that name open, or has died with it open, `MPI_File_open` fails. A `/dev/shm/sem.OMPIO_field` that
belongs to root gives that very message every time. Which job held it on that occasion is not known. Jobs under cutline do not use the
semaphore.

## The fix
A plain run in the tests gets an empty `/dev/shm` of its own, and is otherwise as stock as before. Without the right to mount, or if its
files lie in `/dev/shm`, it locks a file for the shared pointer instead.

## The test
`a_plain_run_does_not_meet_another_users_semaphores` in `tests/tests/files/undo_journal.rs`.

## What it cost
Nothing.

**Found by** the test suite.
