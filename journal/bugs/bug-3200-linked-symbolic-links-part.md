# B3200: Two names of a symbolic link parted on a spare (fixed)

Independent testing of the job's files, by a model, found this. After `cp -al`, `tar` wrote other bytes than in a plain run.

**Cause.** The list of a piece joined only the names of regular files.

**Fix.** It joins the names of every kind.

**Test.** `two_names_of_a_symbolic_link_are_one_link_on_the_next_disk`.
