//! What the kernel says that this process has mapped.

use rustix::mm::ProtFlags;
use std::io;
use std::ops::Range;

pub(super) fn read() -> io::Result<Vec<u8>> {
    std::fs::read("/proc/thread-self/maps")
}

pub(super) struct Line<'a> {
    pub addresses: Range<usize>,
    pub access: ProtFlags,
    pub is_shared: bool,
    pub offset: u64,
    /// Not always the one that `stat` gives.
    pub device: u64,
    pub inode: u64,
    pub name: &'a [u8],
}

impl<'a> Line<'a> {
    pub(super) fn all(map: &'a [u8]) -> impl Iterator<Item = Self> {
        map.split(|byte| *byte == b'\n').filter_map(Self::parse)
    }

    fn parse(line: &'a [u8]) -> Option<Self> {
        let mut fields = line.splitn(6, |byte| *byte == b' ');
        let mut word = || str::from_utf8(fields.next()?).ok();
        let ((start, end), letters, offset, device, inode) =
            (word()?.split_once('-')?, word()?, word()?, word()?, word()?);
        let (major, minor) = device.split_once(':')?;
        let accesses = [('r', ProtFlags::READ), ('w', ProtFlags::WRITE), ('x', ProtFlags::EXEC)];
        Some(Self {
            addresses: usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?,
            access: accesses
                .into_iter()
                .filter(|(letter, _)| letters.contains(*letter))
                .map(|(_, it)| it)
                .collect(),
            is_shared: letters.ends_with('s'),
            offset: u64::from_str_radix(offset, 16).ok()?,
            device: libc::makedev(u32::from_str_radix(major, 16).ok()?, u32::from_str_radix(minor, 16).ok()?),
            inode: inode.parse().ok()?,
            name: fields.next()?.trim_ascii_start(),
        })
    }
}
