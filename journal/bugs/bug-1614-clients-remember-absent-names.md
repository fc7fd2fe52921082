# B1614: On FUSE clients that cache absent names, a job is restored until it stops (open)

**Found by** independent testing on a file server.

**How it shows.** On MooseFS with `mfsnegentrycacheto=1`, which is not its default, two ranks append to files of their own. They fail with "could not journal its use of ...: No such file or directory", and after sixteen
restores the run stops with 65. No wrong result was seen.

**Likely cause.** A rank looks for a directory of the journal, which its client then remembers as absent. Another client makes it, and the first is still told that it is not there. The failing call was not traced.

**Left open.** No fix has been tried. Every part of the journal counts on a look at a directory to make the client forget its absent names, so mending that one call would not be enough. Mount with that cache off.

The case is `b1614_clients_remember_absent_names.py`. Two mounts of bindfs with `negative_timeout` did not show it, in three runs.
