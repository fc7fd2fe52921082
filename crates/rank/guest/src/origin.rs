//! What the file journal, which follows files, and the image, which holds bytes, tell each other about mappings.

use rustix::fd::{BorrowedFd, RawFd};
use rustix::mm::ProtFlags;
use std::ops::Range;
use std::sync::atomic::AtomicBool;

/// Some memory has our advice of huge pages, which keeps the kernel from joining it to its neighbours.
pub static HAS_ADVISED_REGIONS: AtomicBool = AtomicBool::new(false);

/// The file that belongs behind `addresses` in a restored process.
pub struct Origin<'a> {
    pub addresses: Range<usize>,
    pub file: BorrowedFd<'a>,
    /// It is the very file that was mapped, as the snapshot has it, and not just one of that name.
    pub is_certain: bool,
}

/// A private mapping at a cut.
#[derive(Clone)]
pub struct PrivateView {
    pub addresses: Range<usize>,
    pub offset: u64,
    pub access: ProtFlags,
    /// The journal's own descriptor for the file, which stays open while the program is frozen.
    pub reader: RawFd,
    /// The program may lock the descriptor through which it has made the mapping.
    pub may_hold_lock: bool,
}

/// Libraries and tables that come with the machine. No job writes to them, and the next machine may have others.
pub fn is_system_file(path: &[u8]) -> bool {
    [&b"/usr/lib"[..], b"/usr/share/"].iter().any(|folder| path.starts_with(folder))
}
