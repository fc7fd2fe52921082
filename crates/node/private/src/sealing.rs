//! Sealing a file in memory fails while the kernel holds one of its pages, as when it reclaims or moves memory.

use rustix::fd::AsFd;
use rustix::fs::{SealFlags, fcntl_add_seals};
use rustix::io::{Errno, Result};

/// In each the kernel waits for some 150 ms.
const TRIES_MAX: usize = 200;

pub fn add_seals(file: impl AsFd, seals: SealFlags) -> Result<()> {
    let mut tries = std::iter::repeat_with(|| fcntl_add_seals(file.as_fd(), seals)).take(TRIES_MAX);
    tries.find(|it| *it != Err(Errno::BUSY)).unwrap_or(Err(Errno::BUSY))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fd::{BorrowedFd, OwnedFd};
    use rustix::fs::{MemfdFlags, fcntl_get_seals, memfd_create, sendfile};
    use std::cell::RefCell;
    use std::io::PipeReader;

    /// A pipe holds a page of the file until its last reader is closed. Each try closes one.
    struct Held(OwnedFd, RefCell<Vec<PipeReader>>);

    impl AsFd for Held {
        fn as_fd(&self) -> BorrowedFd<'_> {
            self.1.borrow_mut().pop();
            self.0.as_fd()
        }
    }

    #[test]
    fn a_page_that_is_held_for_a_while_only_delays_the_seal() {
        let file = memfd_create("held", MemfdFlags::ALLOW_SEALING | MemfdFlags::CLOEXEC).unwrap();
        rustix::io::write(&file, b"x").unwrap();
        let (reader, writer) = std::io::pipe().unwrap();
        sendfile(writer, &file, Some(&mut 0), 1).unwrap();
        let held = Held(file, vec![reader.try_clone().unwrap(), reader].into());
        add_seals(&held, SealFlags::WRITE).unwrap();
        assert!(fcntl_get_seals(&held.0).unwrap().contains(SealFlags::WRITE));
    }
}
