# B2569: On MooseFS, a restore can wait 30 s for a file that another client is writing (open)

A cut on FUSE now leaves the logs that ranks are writing unread (eb8f80f4), which ended such waits in the first commits after a restore.
A restore itself can still wait 30 s for a file that another client is writing. That was seen on the journal's `disk/outputs.*`. No fix has been built for it.
