# B154: A directory of the user's that a colleague gives the journal's name is removed (open)

**How it showed.** In a working directory that a group could write to, a colleague renamed the user's private `thesis` to
`.cutline-JOB`. The job ended with 0, and removed it with all that it held. The colleague could not have done that.

**Cause.** A journal is known by its name, its owner and its mode, and any private directory of the user's passes.

**Not fixed.** Its identity does not help, since a journal that has been deleted is made anew, and a mark in it would be
made by the job after the exchange. What is left to try is to remove only the names that a journal has. That needs a list
of them which is checked, as `Layout::NAMES` is. The sticky bit on the shared directory prevents the renaming.
