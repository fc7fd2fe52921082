# B61: Any user of a node could read and replace the ranks' `$TMPDIR` files

**How it showed.** Another user made `$TMPDIR/cutline-JOB` while the job was suspended. The resumed job kept its files
there, and ended with 0 and a planted result. An empty file in the place of the link `/tmp/cutline-JOB-tmp0` ended the
job with 65, although two spares were idle.

**Cause.** The rollback did refuse the directory, but every failure of the temporary directory's rollback was forgiven.
The link's failure counted as transient.

**Fix.** A node claims the directory when it joins the job, and takes a name with a random part if the usual one is
somebody else's (`cutline_private::claim`). Nodes need not agree on it: the files come from the snapshot, and removal
finds all such directories. It is checked again before a block is begun or loaded. If that fails, or the link's name is
taken, the machine is left out. Removal no longer changes modes through links, and copes with its own interim name being
taken.

**Test.** `temporary_files_get_another_directory_if_the_usual_name_is_taken` and
`a_machine_is_left_out_if_a_temporary_name_is_taken_that_can_no_longer_change`, in `crates/node/files/tests/other_users`.

**Cost.** Spares have an empty directory in `$TMPDIR` too.

**A path that the program has resolved.** A program that remembered where the link led went on using that name after another user had taken it.
A snapshot now lists the places at which its block has had these files, and a rank or child that names one of them is led to the present one
(`rank/former_temporary.rs`). Starting a program by such a path stops the job with 65. The test is
`a_resolved_path_of_a_temporary_file_follows_it_when_the_name_has_been_taken`.

**A symbolic link to such a path.** The kernel follows it, and no call of the job names its target. So the target is now written by way of the link in `/tmp`, which
every machine checks, and `readlink` gives the program back what it had asked for (`rank/temporary_links.rs`). That covers absolute targets and those of `ln -r`. It also
keeps such a link from dangling on a machine with another `$TMPDIR`. The test is `links_to_where_tmpdir_leads_follow_its_files_and_read_as_they_were_made` in `security.rs`.

**Left open.** A program that runs without our library, as a static one under `--exclude` does, is not led on if it is given a resolved path after a restore
(`limits/b061_excluded_program_is_given_a_resolved_path.py`). Nor is a link that such a program makes, or one whose target reaches the directory by a roundabout way. Keeping the name while the job is
suspended would not help on the next allocation's machines. Leaving out every machine on which it is taken would let any user hold up any job, which is
what the substitute is there to prevent. For the link's own name, see [B70](bug-070-cheap-denials.md).

**Found by** the review of security, at 493d1ef.

**Since then.** What was left open has been taken up; see [stated-identity-and-seals.md](../stated-identity-and-seals.md).

**A link that an excluded program has made.** Nothing sees it being made, and the kernel follows it for any process. So a rank remembers, through every snapshot, that it or a descendant has started such a program. When it is restored, each former
`$TMPDIR` becomes our link to the present one before the program goes on, or the job stops with 65. Other jobs still cannot be held up by taking that name. The test is
`a_link_that_an_excluded_static_program_has_made_never_leads_to_a_planted_file`.
