//! Empties the address space, keeping only the restorer and the pages that the kernel lends every process.

use crate::bare::{fail, must, read_fully};
use core::ops::Range;
use cutline_restorer::{HOME, USER_SPACE_END, VDSO_HOME};
use linux_raw_sys::general::{
    __NR_close, __NR_mremap, __NR_munmap, __NR_open, MREMAP_FIXED, MREMAP_MAYMOVE, O_RDONLY,
};

/// Returns the new address of the vDSO, or zero if this kernel has none.
pub(crate) fn all_but_home() -> usize {
    let mut buffer = [0; 16 << 10];
    let lent = own_maps(&mut buffer).split(|&byte| byte == b'\n').filter_map(lent_by_kernel);

    // The vDSO finds its data by distance, so all move by the same amount.
    let (mut lowest, mut vdso) = (None, 0);
    for (range, is_code) in lent {
        let target = VDSO_HOME.start + (range.start - *lowest.get_or_insert(range.start));
        if target + range.len() > VDSO_HOME.end {
            fail(format_args!("this kernel keeps the vDSO too far from its data"));
        }
        let flags = (MREMAP_MAYMOVE | MREMAP_FIXED) as usize;
        // SAFETY: the restorer never calls the vDSO, and nothing else lies at the target.
        unsafe { must("move the vDSO", __NR_mremap, [range.start, range.len(), range.len(), flags, target]) };
        if is_code {
            vdso = target;
        }
    }
    for range in [0..HOME.start, VDSO_HOME.end..USER_SPACE_END] {
        // SAFETY: all that the restorer uses, its stack included, is at home.
        unsafe { must("empty the address space", __NR_munmap, [range.start, range.len()]) };
    }
    vdso
}

fn own_maps(buffer: &mut [u8]) -> &[u8] {
    let (aim, path) = ("read /proc/self/maps", c"/proc/self/maps");
    // SAFETY: the path is terminated.
    let fd = unsafe { must(aim, __NR_open, [path.as_ptr() as usize, O_RDONLY as usize]) };
    let length = read_fully(aim, fd, buffer);
    // SAFETY: opened just above.
    unsafe { must(aim, __NR_close, [fd]) };
    &buffer[..length]
}

/// The range on this line of the maps if it is the vDSO (`true`) or some of its data (`false`).
fn lent_by_kernel(line: &[u8]) -> Option<(Range<usize>, bool)> {
    let mut fields = str::from_utf8(line).ok()?.split_ascii_whitespace();
    let (start, end) = fields.next()?.split_once('-')?;
    let name = fields.nth(4)?;
    let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    (name == "[vdso]" || name.starts_with("[vvar")).then_some((range, name == "[vdso]"))
}
