//! Jobs in emulated machines. `make test-nfs` runs those on a real NFS server, and `make test-rdma` those over verbs.

mod failures;
mod late_requests;
mod many_clients;
mod rdma;
