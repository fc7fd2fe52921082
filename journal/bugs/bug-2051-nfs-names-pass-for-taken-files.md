# B2051: On NFS, a loss stops a sound job at its `.nfs` files (open)

**Found by** `make test-nfs` at ca7f08d0. It was not tried on 882756b8, and may be a regression.

**How it shows, and why.** The restore stops with 65, and calls `.nfsXXXX` files taken by another program. Those are a client's own names for deleted files that are still open. The cause has not been traced further.

**Fix.** None has been built.

**Test.** All ten of `nfs_late_requests.rs` that the target runs, which are unchanged.
