//! Keeps other programs from opening a log between a rollback's last look at it and the call that cuts it back.
//!
//! No call shortens a file only if it has not grown. But under a write lease their `open` waits.

use rustix::fd::AsRawFd;
use std::fs::File;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

const PAUSE: Duration = Duration::from_micros(500);

/// How often a rollback may still wait for a lease. One is never granted while a viewer or a writer keeps the log open.
pub(super) struct Patience(AtomicU32);

impl Default for Patience {
    fn default() -> Self {
        Self(400.into())
    }
}

/// The lease ends when this is dropped.
pub(super) struct Alone(File);

impl Alone {
    /// `log` and its duplicates must be this process's only descriptors for the file. None if there is no lease to be had.
    pub(super) fn with(log: &File, patience: &Patience) -> Option<Self> {
        let log = log.try_clone().ok()?;
        while let Err(error) = set_lease(&log, libc::F_WRLCK) {
            let is_held = error.kind() == io::ErrorKind::WouldBlock;
            patience.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1).filter(|_| is_held)).ok()?;
            std::thread::sleep(PAUSE);
        }
        Some(Self(log))
    }
}

impl Drop for Alone {
    fn drop(&mut self) {
        // Otherwise it ends with the last duplicate.
        let _ = set_lease(&self.0, libc::F_UNLCK);
    }
}

pub(crate) fn set_lease(file: &File, lease: i32) -> io::Result<()> {
    const F_SETSIG: i32 = 10;
    // SAFETY: these commands take a number and touch no memory. The signal that announces another opener is one that is ignored.
    let result = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG);
        libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, lease)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
