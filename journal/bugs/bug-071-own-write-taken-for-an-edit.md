# B71: The job's own write passed for an edit of an input

## How it showed
A restore stopped with 65, "that file has been edited since", though nobody else had touched the file. `mpi_io_comes_out_the_same` failed 4
times in 94 for it, on Open MPI's file for the shared pointer.

## The cause
One rank cut and wrote to a file that another had open for reading. The other cut later, and noted the version after that write as an open
input's. The rollback rightly undid the write.

## The fix
A rank reports the identity of each open file. The agent leaves out of the inputs any that has a record from the cut on, since the journal
answers for those.

## The test
`a_file_that_one_rank_has_written_after_its_cut_is_no_open_input_of_a_rank_that_cuts_later` in `crates/node/files/tests/rollback.rs`.

## What it cost
A few system calls for each open file in the pause, and a look into the journal for each open input in each snapshot. On a file server the
second is a few requests; they were not measured.

**Found by** the review of the rollback, at 493d1ef.
