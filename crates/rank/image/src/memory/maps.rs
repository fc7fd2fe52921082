//! Reads the kernel's `maps` and `smaps`, without allocating.

use cutline_restorer::{UNREADABLE_NAME, traits};
use rustix::fs::{FileType, Stat};
use rustix::io::Errno;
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

/// Reasons that will last, so that the program too would die of touching the page.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Unreadable {
    /// So are all later pages.
    BeyondItsFile,
    /// It was deleted or replaced, perhaps on a file server. Later pages may still be in memory.
    FileIsGone,
}

impl Region<'_> {
    pub(super) fn is_writable(&self) -> bool {
        self.traits & traits::WRITE != 0
    }

    pub(super) fn is_code(&self) -> bool {
        self.traits & traits::EXECUTE != 0
    }

    pub(super) fn offset_of(&self, address: usize) -> u64 {
        self.file_offset.unwrap_or(0) + (address - self.range.start) as u64
    }

    /// Why the page at `address` of a file cannot be read. `None` if it may be a passing failure.
    pub(super) fn why_unreadable(&self, address: usize) -> Option<Unreadable> {
        if self.file_offset.is_none() || self.is_shared_anonymous() {
            return None;
        } else if self.is_memfd(UNREADABLE_NAME) {
            return Some(Unreadable::BeyondItsFile);
        }
        match self.look_up_name() {
            Ok(file) if self.is_on_inode_of(&file) => {
                (self.offset_of(address) >= self.size_bytes_in(&file)?).then_some(Unreadable::BeyondItsFile)
            }
            Ok(_) | Err(Errno::NOENT | Errno::NOTDIR | Errno::STALE) => Some(Unreadable::FileIsGone),
            _ => self.name.ends_with(b" (deleted)").then_some(Unreadable::FileIsGone),
        }
    }

    /// `None` if the name no longer leads to the file that is mapped.
    pub(super) fn status_by_name(&self) -> Option<Stat> {
        self.look_up_name().ok().filter(|file| self.is_on_inode_of(file))
    }

    fn look_up_name(&self) -> Result<Stat, Errno> {
        let mut path = [0; libc::PATH_MAX as usize + 1];
        path.iter_mut().zip(self.name).for_each(|(to, from)| *to = *from);
        rustix::fs::stat(CStr::from_bytes_until_nul(&path).map_err(|_| Errno::NAMETOOLONG)?)
    }

    /// Only the very file that is mapped can tell where its pages end, and only a regular one.
    pub(super) fn size_bytes_in(&self, file: &Stat) -> Option<u64> {
        let is_regular = FileType::from_raw_mode(file.st_mode) == FileType::RegularFile;
        (is_regular && self.is_on_inode_of(file)).then_some(file.st_size as u64)
    }

    /// An overlay file system may put its layer into the upper bits of the number that `stat` gives.
    fn is_on_inode_of(&self, file: &Stat) -> bool {
        (file.st_ino ^ self.inode) << 16 == 0
    }

    pub(super) fn is_memfd(&self, name: &CStr) -> bool {
        self.name.strip_prefix(b"/memfd:").and_then(|it| it.strip_suffix(b" (deleted)"))
            == Some(name.to_bytes())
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
    let ((start, end), access, offset, device, inode) =
        (word()?.split_once('-')?, word()?, word()?, word()?, word()?);
    let allowed = |letter, bit| if access.bytes().any(|byte| byte == letter) { bit } else { 0 };
    let (name, is_shared) = (fields.next().unwrap_or_default().trim_ascii_start(), access.ends_with('s'));
    // Mapping `/dev/zero` privately is the old way to ask for anonymous memory.
    let has_file = (device, inode) != ("00:00", "0") && (is_shared || name != b"/dev/zero");
    Some(Region {
        range: usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?,
        traits: allowed(b'r', traits::READ) | allowed(b'w', traits::WRITE) | allowed(b'x', traits::EXECUTE),
        is_shared,
        file_offset: has_file.then_some(u64::from_str_radix(offset, 16).ok()?),
        inode: inode.parse().ok()?,
        name,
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

/// Makes [`outside`] quick for many ranges and many holes.
pub(super) struct Holes(Vec<Range<usize>>);

impl Holes {
    pub(super) fn new(holes: &[Range<usize>]) -> Self {
        let mut holes = holes.to_vec();
        holes.sort_unstable_by_key(|it| it.start);
        holes.dedup_by(|next, last| {
            (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some()
        });
        Self(holes)
    }

    pub(super) fn outside(&self, range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let later = &self.0[self.0.partition_point(|it| it.end <= range.start)..];
        outside(range.clone(), &later[..later.partition_point(|it| it.start < range.end)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sorted_holes_leave_the_same_parts() {
        let ranges = Vec::from_iter((0..6).flat_map(|start| (start..6).map(move |end| start..end)));
        let choose =
            |number: usize, place: u32| ranges[number / ranges.len().pow(place) % ranges.len()].clone();
        for number in 0..ranges.len().pow(4) {
            let (holes, range) = ([0, 1, 2].map(|place| choose(number, place)), choose(number, 3));
            let parts = Holes::new(&holes).outside(range.clone()).flatten().collect::<Vec<_>>();
            assert!(outside(range.clone(), &holes).flatten().eq(parts), "{range:?} without {holes:?}");
        }
    }

    #[test]
    fn holes_may_overlap_and_come_in_any_order() {
        assert!(outside(10..50, &[30..35, 0..12, 20..31, 45..90]).eq([12..20, 35..45]));
        assert_eq!(outside(10..50, &[30..50, 10..30]).count(), 0);
    }

    #[test]
    fn a_file_may_have_inode_zero_and_a_private_dev_zero_is_no_file() {
        let maps = b"1000-2000 r--p 00000000 00:31 0 /mnt/table\n2000-3000 rw-p 00000000 00:05 4 /dev/zero\n";
        assert!(regions(maps).map(|region| region.file_offset).eq([Some(0), None]));
    }

    #[test]
    fn only_the_very_file_that_is_mapped_says_where_its_pages_end() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(0x1000).unwrap();
        let inode = rustix::fs::fstat(&file).unwrap().st_ino;
        let why = |inode, address| {
            let line = format!("1000-3000 rw-p 00000000 fe:00 {inode} {}", file.path().display());
            heading(line.as_bytes()).unwrap().why_unreadable(address)
        };
        assert_eq!([why(inode, 0x1000), why(inode, 0x2000)], [None, Some(Unreadable::BeyondItsFile)]);
        assert_eq!(why(inode + 1, 0x2000), Some(Unreadable::FileIsGone));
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
