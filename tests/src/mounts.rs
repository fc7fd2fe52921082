//! Mounts that only a test and what it starts can see, and that vanish with them. They need root,
//! or [`crate::in_namespaces`].

use rustix::mount::{
    MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_bind, mount_change, unmount,
};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};
use std::fs::File;
use std::os::fd::AsFd;
use std::path::Path;

/// Gives the calling thread a table of mounts of its own. False, with a notice, where that is not allowed.
pub fn go_private() -> bool {
    let private = unshare()
        .and_then(|()| mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC));
    private.map_or_else(|why| crate::privilege::lacking("a mount namespace", why), |()| true)
}

/// Processes that `work` starts see `folder` at `place`, for good.
pub(crate) fn showing<T>(folder: &Path, place: &Path, work: impl FnOnce() -> T) -> T {
    unshare().and_then(|()| mount_bind(folder, place)).unwrap();
    let outcome = work();
    unshare().and_then(|()| unmount(place, UnmountFlags::DETACH)).unwrap();
    outcome
}

/// Mounts that `work` changes stay so for the processes that it starts, and for nobody else.
pub(crate) fn aside<T>(work: impl FnOnce() -> T) -> T {
    let home = File::open("/proc/thread-self/ns/mnt").unwrap();
    unshare().unwrap();
    let outcome = work();
    move_into_link_name_space(home.as_fd(), None).unwrap();
    outcome
}

/// Gives the processes that `work` starts an empty `/dev/shm`, if that `is_wanted` and allowed, and tells it whether.
pub(crate) fn with_own_shared_memory<T: Send>(is_wanted: bool, work: impl FnOnce(bool) -> T + Send) -> T {
    let isolate = || {
        unshare()?;
        mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        mount("tmpfs", "/dev/shm", "tmpfs", MountFlags::empty(), None)
    };
    // The mounts end with this thread.
    let outcome = std::thread::scope(|scope| scope.spawn(|| work(is_wanted && isolate().is_ok())).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn unshare() -> rustix::io::Result<()> {
    // SAFETY: what is unsafe to unshare is the table of descriptors, and these flags leave it alone.
    unsafe { unshare_unsafe(UnshareFlags::FS | UnshareFlags::NEWNS) }
}
