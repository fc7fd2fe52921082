//! Asks Lustre over which of its metadata servers a directory's names are spread.
#![allow(unsafe_code, reason = "only an ioctl tells that to a user")]

use rustix::fd::BorrowedFd;
use rustix::io::{Errno, Result};
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};
use std::collections::BTreeSet;

/// `struct lmv_user_md` of `lustre_user.h`, in words of four bytes. It begins with a magic number and the count of stripes.
const HEAD_WORDS: usize = 12;
/// `struct lmv_user_mds_data`, of which one follows for each stripe. It ends with the server's number.
const STRIPE_WORDS: usize = 6;
const STRIPES_MAX: usize = 2000;
const LAYOUT_WORDS: usize = HEAD_WORDS + STRIPES_MAX * STRIPE_WORDS;
const LMV_MAGIC_V1: u32 = 0x0cd2_0cd0;
const LL_IOC_LMV_GETSTRIPE: Opcode = opcode::read_write::<[u32; HEAD_WORDS]>(b'f', 241);

/// For a directory on Lustre that is open for reading. There are none if it is not striped.
pub(crate) fn servers_of(directory: BorrowedFd) -> Result<BTreeSet<u32>> {
    // A rank's thread may have little room on its stack.
    let mut words = vec![0; LAYOUT_WORDS];
    (words[0], words[1]) = (LMV_MAGIC_V1, STRIPES_MAX as u32);
    let layout: &mut [u32; LAYOUT_WORDS] = words.as_mut_slice().try_into().expect("it has that length");
    // SAFETY: the request reads the head, and writes it and at most as many stripes as the head has room for.
    match unsafe { ioctl(directory, Updater::<LL_IOC_LMV_GETSTRIPE, _>::new(layout)) } {
        Ok(()) => Ok(servers_in(&words)),
        // It has no stripes, or has been removed, or the client is too old to know any.
        Err(Errno::NODATA | Errno::NOENT | Errno::NOTTY) => Ok(BTreeSet::new()),
        Err(errno) => Err(errno),
    }
}

fn servers_in(layout: &[u32]) -> BTreeSet<u32> {
    let stripes = layout[HEAD_WORDS..].chunks_exact(STRIPE_WORDS).take(layout[1] as usize);
    stripes.map(|stripe| stripe[STRIPE_WORDS - 1]).collect()
}
