//! What a file is, whatever it is called at the moment.

use rustix::fd::{AsFd, AsRawFd, BorrowedFd};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, Statx, StatxFlags, StatxTimestamp};
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ffi::OsString;
use std::ops::Deref;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{fmt, io};

/// The same on every machine that sees the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FileId(pub u64);

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A path that can be stored even if it is not UTF-8.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RawPath(OsString);

impl Deref for RawPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        Path::new(&self.0)
    }
}

/// As paths are ordered, so what is in a folder comes right after it.
impl Ord for RawPath {
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl PartialOrd for RawPath {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Borrow<Path> for RawPath {
    fn borrow(&self) -> &Path {
        self
    }
}

impl<P: AsRef<Path> + ?Sized> From<&P> for RawPath {
    fn from(path: &P) -> Self {
        Self(path.as_ref().into())
    }
}

/// How a file system keeps its files, as far as its type tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Medium {
    /// A disk or the memory of this machine: one cache, one clock.
    Attached,
    Network,
    /// The kernel's own, such as `/proc`: nothing is kept.
    Synthetic,
    /// FUSE, for one. It gets the care of a network file system, but is not assumed to be shared.
    Unknown,
}

impl Medium {
    pub(crate) fn of(fd: impl AsFd) -> io::Result<Self> {
        Ok(match rustix::fs::fstatfs(fd)?.f_type as u32 {
            // ext4, XFS, Btrfs, ZFS, F2FS, overlay, tmpfs, ramfs, hugetlbfs
            0xef53 | 0x5846_5342 | 0x9123_683e | 0x2fc1_2fc1 | 0xf2f5_2010 | 0x794c_7630 | 0x0102_1994
            | 0x8584_58f6 | 0x9584_58f6 => Self::Attached,
            // NFS, Lustre, GPFS, BeeGFS, PanFS, Ceph, Weka, SMB (two kinds), AFS
            0x6969 | 0x0bd0_0bd0 | 0x4750_4653 | 0x1983_0326 | 0xaad7_aaea | 0x00c3_6400 | 0x1803_1977
            | 0xff53_4d42 | 0xfe53_4d42 | 0x5346_414f => Self::Network,
            // proc, sysfs, cgroup (two kinds), debugfs, tracefs, devpts, mqueue, anonymous inodes
            0x9fa0 | 0x6265_6572 | 0x0027_e0eb | 0x6367_7270 | 0x6462_6720 | 0x7472_6163 | 0x1cd1
            | 0x1980_0202 | 0x0904_1934 => Self::Synthetic,
            _ => Self::Unknown,
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Status(Statx);

impl Status {
    /// Only what never changes. Asking for more would make a network client flush its writes.
    pub(crate) fn glance(fd: impl AsFd) -> io::Result<Self> {
        let wanted = StatxFlags::TYPE | StatxFlags::INO | StatxFlags::BTIME;
        Ok(Self(rustix::fs::statx(fd, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, wanted)?))
    }

    /// Everything, and from the server if there is one.
    pub(crate) fn of(fd: impl AsFd) -> io::Result<Self> {
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
        Ok(Self(rustix::fs::statx(fd, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, wanted)?))
    }

    /// Of a name itself, not of what it may link to.
    pub(crate) fn at(path: &Path) -> io::Result<Self> {
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
        Ok(Self(rustix::fs::statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, wanted)?))
    }

    pub(crate) fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.mode())
    }

    pub(crate) fn mode(&self) -> u32 {
        self.0.stx_mode.into()
    }

    pub(crate) fn size_bytes(&self) -> u64 {
        self.0.stx_size
    }

    pub(crate) fn links(&self) -> u32 {
        self.0.stx_nlink
    }

    /// Whether it is a file with several names.
    pub(crate) fn has_twins(&self) -> bool {
        self.kind() == FileType::RegularFile && self.links() > 1
    }

    /// The device and the inode number, which mean something on this machine only.
    pub(crate) fn inode(&self) -> (u64, u64) {
        (rustix::fs::makedev(self.0.stx_dev_major, self.0.stx_dev_minor), self.0.stx_ino)
    }

    /// The major and minor number of a device file.
    pub(crate) fn device(&self) -> (u32, u32) {
        (self.0.stx_rdev_major, self.0.stx_rdev_minor)
    }

    pub(crate) fn modified_ns(&self) -> u64 {
        nanoseconds(self.0.stx_mtime)
    }

    /// When the contents last changed. A program can set the time of modification, but not the other one.
    pub(crate) fn written_ns(&self) -> u64 {
        self.modified_ns().min(nanoseconds(self.0.stx_ctime))
    }

    /// A disk reuses inode numbers, so the time of birth is part of the identity. Network clients number
    /// their devices each in their own way, so there the inode number has to do, with the mount point.
    pub(crate) fn id(&self, medium: Medium, path: &Path) -> FileId {
        let (device, number) = self.inode();
        let words = match medium {
            Medium::Attached => [device, number, nanoseconds(self.0.stx_btime)],
            _ => {
                let on_device = |folder: &&Path| Self::at(folder).is_ok_and(|it| it.inode().0 == device);
                [hash_path(path.ancestors().filter(on_device).last().unwrap_or(path)), number, 0]
            }
        };
        FileId(xxhash_rust::xxh3::xxh3_64(words.map(u64::to_le_bytes).as_flattened()))
    }
}

fn nanoseconds(time: StatxTimestamp) -> u64 {
    (time.tv_sec.max(0) as u64).saturating_mul(1_000_000_000).saturating_add(time.tv_nsec.into())
}

pub(crate) fn hash_path(path: &Path) -> u64 {
    xxhash_rust::xxh3::xxh3_64(path.as_os_str().as_bytes())
}

pub(crate) fn identify(fd: BorrowedFd) -> io::Result<FileId> {
    Ok(Status::glance(fd)?.id(Medium::of(fd)?, &kernel_name(fd)?))
}

/// A path that opens the same file as `fd`, even one that has been deleted.
pub(crate) fn magic_link(fd: BorrowedFd) -> PathBuf {
    format!("/proc/thread-self/fd/{}", fd.as_raw_fd()).into()
}

/// What the kernel calls `fd`: the path that it last knew, or something like `pipe:[12]`.
pub(crate) fn kernel_name(fd: BorrowedFd) -> io::Result<PathBuf> {
    Ok(OsString::from_vec(rustix::fs::readlink(magic_link(fd), Vec::new())?.into_bytes()).into())
}

/// Whether no symbolic link lies on the way to `path`, as none did when a record was written about it. One that has
/// taken a folder's place since leads to a different file.
pub(crate) fn is_direct(path: &Path) -> bool {
    let (folder, flags) = (path.parent().unwrap_or(path), OFlags::PATH | OFlags::CLOEXEC);
    let opened = rustix::fs::open(folder, flags, Mode::empty());
    opened.is_ok_and(|fd| kernel_name(fd.as_fd()).is_ok_and(|name| name == folder))
}

pub(crate) fn is_folder(path: &Path) -> bool {
    Status::at(path).is_ok_and(|status| status.kind() == FileType::Directory)
}

/// `path`, after the folder or file `from` has been renamed `to`. None if that does not concern it.
pub(crate) fn moved(path: &Path, from: &Path, to: &Path) -> Option<PathBuf> {
    Some(to.components().chain(path.strip_prefix(from).ok()?.components()).collect())
}
