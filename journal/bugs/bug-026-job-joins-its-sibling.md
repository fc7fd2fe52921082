# B26: A job deleted its snapshots, joined a sibling, and returned its 0

**How it showed.** Two members of an ensemble ran the same command in two directories, with one key. A machine that the first had lost
became a spare of the second. When the first next waited for a machine, its nodes discarded it and joined the second.

**Cause.** "The same programs, founded later" was taken for "my job was started again". Tenders call every address that they have
known, so the two groups met.

**Fix.** `Record::is_run_by` compares the working directory too, wherever a node asks whether a record is its own command's. A job is
given up only for one that has run later in the same shared directory, or whose record names it as `discarded` by `--fresh`. On own
disks only the second counts. The list of ended jobs tells directories apart as well, and a machine that holds an unfinished job on its own disk
does not take a sibling's note of its end for its own.

**Tests.** `a_waiting_job_is_not_given_up_for_the_same_command_in_another_directory`, `nor_for_one_on_other_machines_own_disks` and
`a_waiting_job_on_own_disks_does_not_take_a_siblings_end_for_its_own`, in
`tests/tests/cluster/identity.rs`.

**Cost.** On own disks, a machine that missed a `--fresh` waits until it is given `--fresh` itself, if the new job was founded by a
machine that never held the old one.

**A machine with an empty `--dir`** was still recruited by a sibling that called its address, and returned that job's code. Two rules end that. A
group's call recruits only a node that has no seeds but the caller's (`tender/gossip.rs`); any other calls its own seeds, and so finds its own group. And a
machine whose directory is not the job's stops with 2 ([B23](bug-023-another-experiment-resumed.md)). A command with the same key, seeds, programs and
directory is the same job by every sign. The tests are `but_not_one_that_has_been_given_the_seeds_of_another_job`, in `crates/node/ledger/tests/etcd_supervisor`, and
`a_machine_in_a_siblings_directory_does_not_become_the_jobs_spare`.

**Found by** the review of commits, at 493d1ef.
