//! What the file journal, which follows files, tells the image, which holds bytes, about a private mapping.

use rustix::fd::BorrowedFd;
use std::ops::Range;

/// The file that belongs behind `addresses` in a restored process.
pub struct Origin<'a> {
    pub addresses: Range<usize>,
    pub file: BorrowedFd<'a>,
    /// It is the very file that was mapped, as the snapshot has it, and not just one of that name.
    pub is_certain: bool,
}

/// Libraries and tables that come with the machine. No job writes to them, and the next machine may have others.
pub fn is_system_file(path: &[u8]) -> bool {
    [&b"/usr/lib"[..], b"/usr/share/"].iter().any(|folder| path.starts_with(folder))
}
