//! Locks on whole files that hold between machines, wherever the file system has any such lock.
//!
//! A `flock` stays within one machine on GPFS, where only record locks reach the others. So both kinds are taken. Earlier
//! releases know only the `flock`. Both belong to the open file, and end when that is closed.

use cutline_protocol::is_io_failure;
use std::fs::{File, TryLockError};
use std::io;
use std::os::fd::AsRawFd;

/// Takes the lock without waiting. `file` must be open for writing.
pub fn try_lock(file: &File) -> Result<(), TryLockError> {
    file.try_lock()?;
    let error = match record_lock(file, libc::F_OFD_SETLK, libc::F_WRLCK) {
        Err(error) if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EACCES)) => {
            TryLockError::WouldBlock
        }
        Err(error) if is_io_failure(&error) => TryLockError::Error(error),
        // Some file systems have no record locks.
        _ => return Ok(()),
    };
    let _ = file.unlock();
    Err(error)
}

/// Whether somebody else has the lock. A file system that does not answer counts as that too.
pub fn is_locked(file: &File) -> bool {
    let has_flock = file.try_lock_shared().is_err();
    let _ = file.unlock();
    has_flock
        || record_lock(file, libc::F_OFD_GETLK, libc::F_RDLCK)
            .map_or_else(|error| is_io_failure(&error), |found| found != libc::F_UNLCK)
}

/// Returns the kind of lock that the kernel has answered with.
fn record_lock(file: &File, command: i32, kind: i32) -> io::Result<i32> {
    let mut lock =
        libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: these commands read and write one `flock`, which is what they are given.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut lock) } {
        0 => Ok(lock.l_type.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another machine on GPFS shows only its record lock, and an earlier release only its `flock`.
    #[test]
    fn either_kind_of_lock_keeps_the_next_one_out() {
        let directory = cutline_fuzz::scratch_folder();
        let holders: [fn(&File); 2] =
            [|it| it.lock().unwrap(), |it| _ = record_lock(it, libc::F_OFD_SETLK, libc::F_WRLCK).unwrap()];
        for (name, hold) in ["flock", "record"].into_iter().zip(holders) {
            let open = || {
                File::options()
                    .read(true)
                    .append(true)
                    .create(true)
                    .open(directory.path().join(name))
                    .unwrap()
            };
            let (holder, next) = (open(), open());
            assert!(!is_locked(&next));
            hold(&holder);
            assert!(is_locked(&next) && matches!(try_lock(&next), Err(TryLockError::WouldBlock)), "{name}");
            holder.unlock().and_then(|()| record_lock(&holder, libc::F_OFD_SETLK, libc::F_UNLCK)).unwrap();
            try_lock(&next).unwrap();
            assert!(
                holder.try_lock().is_err() && record_lock(&holder, libc::F_OFD_SETLK, libc::F_WRLCK).is_err()
            );
        }
    }
}
