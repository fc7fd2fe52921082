//! Jobs on a real NFS server, in emulated machines. `make test-nfs` runs these.

mod failures;
mod late_requests;
mod many_clients;
