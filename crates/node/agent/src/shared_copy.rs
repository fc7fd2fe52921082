//! The file in memory in which restored ranks share their programs and libraries. The restorers fill it.

use crate::Config;
use cutline_restorer::{SHARED_COPY_BYTES, SHARED_COPY_NAME};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;

/// One for all local nodes and all their restores. None under a limit on the size of files, where it would fill up.
pub fn for_local_nodes() -> io::Result<Option<OwnedFd>> {
    getrlimit(Resource::Fsize).current.is_none().then(create).transpose()
}

pub(crate) fn for_block(config: &Config) -> io::Result<OwnedFd> {
    let open = |fd| Ok(File::options().read(true).write(true).open(format!("/proc/self/fd/{fd}"))?.into());
    config.local_shared_copy.map_or_else(create, open)
}

fn create() -> io::Result<OwnedFd> {
    let limit_bytes = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
    let copy = memfd_create(SHARED_COPY_NAME, MemfdFlags::CLOEXEC)?;
    ftruncate(&copy, limit_bytes.min(SHARED_COPY_BYTES as u64))?;
    Ok(copy)
}
