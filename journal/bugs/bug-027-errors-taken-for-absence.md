# B27: One failed `stat` made a member of etcd delete its data

**How it showed.** One `EIO` on each machine, from a look at the directory of its etcd member. All three members deleted their
data, and the job waited for ever with the advice to start again.

**Cause.** `Path::is_dir` says "no" for any error. A voter that finds no data takes a new seat, and clears out the old one's.

**Fix.** Only `ENOENT` means absent. Any other error makes the tender skip that round. The same mistake was mended elsewhere:

- An ssh host that could not `stat` its key emptied its `--dir`, as for `--fresh`.
- A `nodes/` that could not be listed, or a record or lock that could not be read, made a Slurm step's directory look unused, and it
  was removed with its commit. The same errors made a starting machine forget its job, and skip the checks of a resume.
- `--fresh` took an archive that could not be read for an empty one, and foreign files in `--dir` for absent.

`cutline_private::exists` is the rule, with the usual retries. A command whose `--dir` keeps failing stops with 69.

**Tests.** `etcds_members_keep_their_data_when_a_look_at_it_fails` and
`a_host_that_cannot_look_at_its_key_does_not_discard_the_job`, in `tests/tests/cluster/identity.rs`.

**Cost.** A machine whose record of the job stays unreadable does not start; before, it joined as if it were new.

**A bug of this fix.** A stray file in `nodes/` was taken for a node, and the error of looking into it now stopped the clearing up at the end. Such files are passed over.
`a_node_whose_disk_hangs_is_replaced_and_later_taken_back` showed it, since it keeps a disk's image there.

**Found by** the review of commits, at 493d1ef.
