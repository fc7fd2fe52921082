//! Reads shared anonymous memory without filling its holes. A page of it becomes real as soon as it is read.

use super::stream::is_blank;
use crate::kernel::File;
use cutline_guest::detour::unfenced_syscall;
use cutline_restorer::{PAGE_BYTES, WINDOW_PAGES, runs};
use rustix::io::{self, Errno};
use rustix::mm::{Advice, madvise};
use std::ops::Range;

/// Fills those pages of `into` that are no holes in `window`, and returns a bit for each. It allocates nothing.
/// The window has no more than [`WINDOW_PAGES`], and nobody may write to it meanwhile.
pub(super) fn read_around(memory: &File, window: Range<usize>, into: &mut [u8]) -> io::Result<u64> {
    let (was_swap_unused, resident) = (is_swap_unused(), resident(&window));
    read_pages(memory, window, into, resident, was_swap_unused && is_swap_unused())
}

fn read_pages(
    memory: &File,
    window: Range<usize>,
    into: &mut [u8],
    resident: u64,
    are_others_holes: bool,
) -> io::Result<u64> {
    let read = |page: usize, bytes: &mut [u8]| {
        let (wanted, address) = (bytes.len(), window.start + page * PAGE_BYTES);
        (io::pread(memory, bytes, address as u64)? == wanted).then_some(()).ok_or(Errno::IO)
    };
    runs(resident)
        .try_for_each(|it| read(it.start, &mut into[it.start * PAGE_BYTES..it.end * PAGE_BYTES]))?;
    if are_others_holes {
        return Ok(resident);
    }
    // A page in swap looks like a hole. Only reading tells, and then the holes are made again.
    let (mut bytes, mut filled, mut blank) = ([0; PAGE_BYTES], resident, 0);
    for page in (0..window.len() / PAGE_BYTES).filter(|page| resident >> page & 1 == 0) {
        read(page, &mut bytes)?;
        if is_blank(&bytes) {
            blank |= 1 << page;
        } else {
            into[page * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(&bytes);
            filled |= 1 << page;
        }
    }
    for pages in runs(blank) {
        let start = window.start + pages.start * PAGE_BYTES;
        // SAFETY: a hole reads as the zeros that are there. If the kernel refuses, that costs only memory.
        let _ = unsafe { madvise(start as _, pages.len() * PAGE_BYTES, Advice::LinuxRemove) };
    }
    Ok(filled)
}

fn is_swap_unused() -> bool {
    let machine = rustix::system::sysinfo();
    machine.freeswap == machine.totalswap
}

/// All of them, if the kernel does not tell.
fn resident(window: &Range<usize>) -> u64 {
    let mut flags = [1_u8; WINDOW_PAGES];
    // SAFETY: the kernel writes a byte for each page.
    unsafe { unfenced_syscall(libc::SYS_mincore, [window.start, window.len(), flags.as_mut_ptr() as usize]) };
    flags[..window.len() / PAGE_BYTES].iter().rev().fold(0, |bits, flag| bits << 1 | u64::from(flag & 1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_restorer::WINDOW_BYTES;
    use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

    #[test]
    fn holes_stay_holes_and_a_page_that_may_be_in_swap_is_read() {
        let memory = crate::kernel::open(c"/proc/self/mem").unwrap();
        // SAFETY: the mapping is fresh, and stays.
        let shared = unsafe {
            let access = ProtFlags::READ | ProtFlags::WRITE;
            let start = mmap_anonymous(std::ptr::null_mut(), WINDOW_BYTES, access, MapFlags::SHARED).unwrap();
            std::slice::from_raw_parts_mut(start.cast::<u8>(), WINDOW_BYTES)
        };
        (shared[0], shared[63 * PAGE_BYTES]) = (1, 2);
        let (window, used) = (shared.as_ptr() as usize..shared.as_ptr_range().end as usize, 1 | 1 << 63);
        let mut copies = [vec![0; WINDOW_BYTES], vec![0; WINDOW_BYTES]];

        assert_eq!(read_around(&memory, window.clone(), &mut copies[0]), Ok(used));
        assert_eq!(read_pages(&memory, window.clone(), &mut copies[1], 1, false), Ok(used));
        assert_eq!(resident(&window), used);
        assert!(copies.iter().all(|copy| copy == shared));
    }
}
