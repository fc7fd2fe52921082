//! Reads the kernel's `maps` and `smaps`, without allocating.

use cutline_restorer::traits;
use std::ffi::CStr;
use std::ops::Range;

#[derive(Clone)]
pub(super) struct Region<'a> {
    pub(super) range: Range<usize>,
    pub(super) traits: u64,
    pub(super) is_shared: bool,
    /// The offset in the file, if there is one.
    pub(super) file_offset: Option<u64>,
    pub(super) inode: u64,
    pub(super) name: &'a [u8],
    /// False only if `smaps` shows no page in memory or in swap.
    pub(super) may_have_pages: bool,
    flags: &'a [u8],
}

impl Region<'_> {
    pub(super) fn is_writable(&self) -> bool {
        self.traits & traits::WRITE != 0
    }

    pub(super) fn is_code(&self) -> bool {
        self.traits & traits::EXECUTE != 0
    }

    /// Tells a page that does not exist from one that a failing file system cannot deliver.
    pub(super) fn is_beyond_its_file(&self, address: usize) -> bool {
        let offset = self.file_offset.unwrap_or(0) + (address - self.range.start) as u64;
        let mut path = [0; libc::PATH_MAX as usize + 1];
        path.iter_mut().zip(self.name).for_each(|(to, from)| *to = *from);
        match CStr::from_bytes_until_nul(&path).map(rustix::fs::stat) {
            Ok(Ok(file)) => offset >= file.st_size as u64,
            _ => self.name.ends_with(b" (deleted)"),
        }
    }

    pub(super) fn is_shared_anonymous(&self) -> bool {
        self.is_shared && (self.name == b"/dev/zero (deleted)" || self.name.starts_with(b"[anon_shmem:"))
    }

    /// Looks among the `VmFlags` of `smaps`.
    pub(super) fn has_flag(&self, flag: &str) -> bool {
        self.flags.split(|&byte| byte == b' ').any(|word| word == flag.as_bytes())
    }
}

/// Every region but those that are the kernel's own data.
pub(super) fn regions(text: &[u8]) -> impl Iterator<Item = Region<'_>> {
    let mut lines = text.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()).peekable();
    let all = std::iter::from_fn(move || {
        let mut region = heading(lines.next()?).expect("the kernel's maps are well formed");
        let mut zero_counts = 0;
        while let Some(line) = lines.next_if(|line| line[0].is_ascii_uppercase()) {
            let is_count = line.starts_with(b"Rss:") || line.starts_with(b"Swap:");
            zero_counts += u32::from(is_count && line.ends_with(b" 0 kB"));
            region.flags = line.strip_prefix(b"VmFlags:").unwrap_or(region.flags);
        }
        region.may_have_pages = zero_counts < 2;
        region.traits |= if region.has_flag("gd") { traits::GROWS_DOWN } else { 0 };
        region.traits |= if region.has_flag("ac") { traits::RESERVED } else { 0 };
        region.traits |= if region.has_flag("dp") { traits::DROPPABLE } else { 0 };
        for (bit, flag, _) in traits::ADVICE {
            region.traits |= if region.has_flag(flag) { bit } else { 0 };
        }
        Some(region)
    });
    all.filter(|region| {
        !(region.name.starts_with(b"[vvar") || region.name == b"[vsyscall]" || region.name == b"[uprobes]")
    })
}

fn heading(line: &[u8]) -> Option<Region<'_>> {
    let mut fields = line.splitn(6, |&byte| byte == b' ');
    let mut word = || str::from_utf8(fields.next()?).ok();
    let ((start, end), access, offset, _device, inode) =
        (word()?.split_once('-')?, word()?, word()?, word()?, word()?);
    let allowed = |letter, bit| if access.bytes().any(|byte| byte == letter) { bit } else { 0 };
    Some(Region {
        range: usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?,
        traits: allowed(b'r', traits::READ) | allowed(b'w', traits::WRITE) | allowed(b'x', traits::EXECUTE),
        is_shared: access.ends_with('s'),
        file_offset: (inode != "0").then_some(u64::from_str_radix(offset, 16).ok()?),
        inode: inode.parse().ok()?,
        name: fields.next().unwrap_or_default().trim_ascii_start(),
        may_have_pages: true,
        flags: b"",
    })
}

/// The parts of `range` that none of `holes` covers, in order.
pub(super) fn outside(mut range: Range<usize>, holes: &[Range<usize>]) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        while let Some(hole) = holes.iter().find(|hole| hole.contains(&range.start)) {
            range.start = hole.end;
        }
        let next_holes = holes.iter().map(|hole| hole.start).filter(|&start| start > range.start);
        let part = range.start..next_holes.fold(range.end, usize::min);
        range.start = part.end;
        (!part.is_empty()).then_some(part)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_may_overlap_and_come_in_any_order() {
        assert!(outside(10..50, &[30..35, 0..12, 20..31, 45..90]).eq([12..20, 35..45]));
        assert_eq!(outside(10..50, &[30..50, 10..30]).count(), 0);
    }

    #[test]
    fn names_may_hold_spaces_and_any_bytes() {
        let smaps = b"1000-3000 r--s 00002000 fe:00 77     /my \xff file\nRss:   0 kB\nSwap:  0 kB\n\
                      4000-5000 rw-p 00000000 00:00 0 \nRss:   0 kB\nSwap:  40 kB\nVmFlags: rd wr gd \n";
        let [file, stack] = &regions(smaps).collect::<Vec<_>>()[..] else { panic!("two regions") };
        assert_eq!((file.name, file.file_offset), (&b"/my \xff file"[..], Some(0x2000)));
        assert!(file.is_shared && !file.may_have_pages && stack.may_have_pages);
        assert_eq!(stack.traits, traits::READ | traits::WRITE | traits::GROWS_DOWN);
    }
}
