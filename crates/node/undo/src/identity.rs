//! What a file is, whatever it is called at the moment.

pub(crate) use cutline_private::kinds::{EXT4, OVERLAY};
use cutline_private::kinds::{Home, Kind, Names, Numbers, TMPFS};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, Statx, StatxFlags, StatxTimestamp};
use rustix::io::Errno;
use rustix::path::Arg;
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;
use std::cmp::Ordering;
use std::ffi::{CStr, OsString};
use std::ops::Deref;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{fmt, io};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The same on every machine that sees the file, and not given to another file after this one is deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId(pub u64);

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A path that can be stored even if it is not UTF-8.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RawPath(OsString);

impl Deref for RawPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        Path::new(&self.0)
    }
}

/// As paths are ordered, so what is in a directory comes right after it.
impl Ord for RawPath {
    fn cmp(&self, other: &Self) -> Ordering {
        // Most are single names, which need not be taken apart.
        let is_name = |it: &[u8]| !it.contains(&b'/') && !matches!(it, b"" | b"." | b"..");
        match [self, other].map(|it| it.0.as_bytes()) {
            [one, other] if is_name(one) && is_name(other) => one.cmp(other),
            _ => (**self).cmp(other),
        }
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
pub enum Medium {
    /// A disk or the memory of this machine: one cache, one clock.
    Attached,
    Network,
    /// The kernel's own, such as `/proc`: nothing is kept.
    Synthetic,
    /// FUSE, for one. It gets the care of a network file system, but is not assumed to be shared.
    Unknown,
}

impl Medium {
    pub fn of(fd: impl AsFd) -> io::Result<Self> {
        Ok(FileSystem::behind(fd)?.medium())
    }
}

/// One mounted file system.
#[derive(Clone, Copy, Debug)]
pub struct FileSystem {
    /// Its type, as `statfs` gives it.
    magic: u32,
    /// Tells file systems apart. Each network client numbers its devices in its own way, so there this hashes the mount
    /// point. On ext4 it comes from the UUID, since the roots of two that were made in one second are otherwise alike.
    salt: u32,
}

/// Network file systems by device and mount, since `statfs` is a round trip there. Entries are only ever added.
static NETWORK_MOUNTS: Table<16> = Table::new();
/// Likewise the local ones that the process [holds](FileSystem::note_held).
static HELD_MOUNTS: Table<8> = Table::new();
/// The identities of the files on those that it has met last. Each entry has the identity second, and first its exclusive or
/// with a hash of the mount and the handle. So one that is half written matches no file.
static IDENTITIES: Table<128> = Table::new();

struct Table<const N: usize>([(AtomicU64, AtomicU64); N]);

impl<const N: usize> Table<N> {
    const fn new() -> Self {
        Self([const { (AtomicU64::new(0), AtomicU64::new(0)) }; _])
    }

    fn is_empty(&self) -> bool {
        self.0[0].0.load(SeqCst) == 0
    }

    fn clear(&self) {
        self.0.iter().flat_map(|(key, value)| [value, key]).for_each(|it| it.store(0, SeqCst));
    }

    fn find_mount(&self, status: Status) -> Option<FileSystem> {
        let key = status.mount_key();
        let packed = self.0.iter().find(|(it, _)| it.load(SeqCst) == key)?.1.load(SeqCst);
        (packed != 0).then_some(FileSystem { magic: packed as u32, salt: (packed >> 32) as u32 })
    }

    fn add_mount(&self, status: Status, found: FileSystem) {
        let is_taken = |it: &AtomicU64| it.compare_exchange(0, status.mount_key(), SeqCst, SeqCst).is_ok();
        if let Some((_, packed)) = self.0.iter().find(|(it, _)| is_taken(it)) {
            packed.store(u64::from(found.salt) << 32 | u64::from(found.magic), SeqCst);
        }
    }

    fn find_identity(&self, handle: Handle) -> Option<FileId> {
        let (check, id) = &self.0[handle.key() as usize % N];
        Some(FileId(id.load(SeqCst))).filter(|it| check.load(SeqCst) ^ it.0 == handle.key())
    }

    fn add_identity(&self, handle: Handle, file: FileId) {
        let (check, id) = &self.0[handle.key() as usize % N];
        id.store(file.0, SeqCst);
        check.store(file.0 ^ handle.key(), SeqCst);
    }
}

impl FileSystem {
    pub fn behind(fd: impl AsFd) -> io::Result<Self> {
        Self::of(fd.as_fd(), Status::glance(&fd)?)
    }

    fn of(fd: BorrowedFd, status: Status) -> io::Result<Self> {
        let (device, _) = status.inode();
        if let Some(known) = HELD_MOUNTS.find_mount(status).or_else(|| NETWORK_MOUNTS.find_mount(status)) {
            return Ok(known);
        }
        let disk = rustix::fs::fstatfs(fd)?;
        let mut found = Self { magic: disk.f_type as u32, salt: 0 };
        if found.magic == EXT4 {
            // SAFETY: the kernel's `fsid_t` is two integers.
            let [low, high] = unsafe { std::mem::transmute::<rustix::fs::Fsid, [u32; 2]>(disk.f_fsid) };
            found.salt = low ^ high;
        }
        if matches!(found.medium(), Medium::Network | Medium::Unknown) {
            let path = kernel_name(fd)?;
            let is_on_device = |it: &&Path| Status::at(it).is_ok_and(|it| it.inode().0 == device);
            found.salt = hash_path(path.ancestors().filter(is_on_device).last().unwrap_or(&path)) as u32;
            NETWORK_MOUNTS.add_mount(status, found);
        }
        Ok(found)
    }

    /// Spares this process the questions about the file system of `fd`, which it keeps open until [`forget_all`](Self::forget_all).
    /// No other disk can get its numbers meanwhile.
    pub fn note_held(fd: BorrowedFd) -> io::Result<()> {
        let status = Status::glance(fd)?;
        let found = Self::of(fd, status)?;
        let has_mount = status.0.stx_mask & StatxFlags::MNT_ID.bits() != 0;
        if has_mount && found.takes_sheets() && HELD_MOUNTS.find_mount(status).is_none() {
            HELD_MOUNTS.add_mount(status, found);
        }
        Ok(())
    }

    /// For a file that this process has identified. Unless it has met a network file system, this makes no call.
    pub(crate) fn keeps_stale_pages(fd: BorrowedFd) -> io::Result<bool> {
        Ok(!NETWORK_MOUNTS.is_empty() && Self::behind(fd)?.kind().keeps_stale_pages)
    }

    /// For a process that has been restored, perhaps on another machine. No other thread may be running.
    pub fn forget_all() {
        NETWORK_MOUNTS.clear();
        HELD_MOUNTS.clear();
        IDENTITIES.clear();
    }

    pub fn kind(self) -> Kind {
        Kind::of(self.magic)
    }

    pub fn medium(self) -> Medium {
        match self.kind().home {
            Home::ThisMachine => Medium::Attached,
            Home::Server => Medium::Network,
            Home::Kernel => Medium::Synthetic,
            Home::Unknown => Medium::Unknown,
        }
    }

    /// Whether another machine may have a cache of its own for these files.
    pub fn is_remote(self) -> bool {
        self.medium() != Medium::Attached
    }

    /// Whether changes of names and sizes reach the disk in the order in which they were made.
    pub(crate) fn orders_metadata(self) -> bool {
        self.kind().names == Names::InOrder
    }

    /// Whether a change of a name is durable once the call has returned, and so is a file once it is closed.
    pub(crate) fn commits_at_once(self) -> bool {
        self.kind().names == Names::OnAnswer
    }

    /// Whether it is a file server that may answer first and commit later, in any order.
    pub fn answers_early(self) -> bool {
        self.is_remote() && !self.commits_at_once()
    }

    /// Whether no power cut can keep a change of a name, and take an earlier one of an extended attribute.
    pub(crate) fn takes_sheets(self) -> bool {
        (self.orders_metadata() && !self.is_overlay()) || self.magic == TMPFS
    }

    pub(crate) fn is_in_memory(self) -> bool {
        self.magic == TMPFS
    }

    pub(crate) fn is_overlay(self) -> bool {
        self.magic == OVERLAY
    }

    pub(crate) fn stores_zeros(self) -> bool {
        self.kind().stores_zeros
    }

    /// Whether a client that was cut off sends its cached writes when it returns.
    pub(crate) fn accepts_stale_writes(self) -> bool {
        self.is_remote() && !self.kind().evicts_clients
    }

    /// Whether a client may go on using a name that another has changed. A server that evicts clients also calls their names back.
    pub fn may_keep_old_names(self) -> bool {
        self.accepts_stale_writes()
    }

    /// Whether nothing but an inode number tells its files apart, with no promise that a free one is not used again.
    pub(crate) fn has_only_numbers(self) -> bool {
        self.kind().numbers == Numbers::Bare
    }

    /// Whether [`Status::of`] shows every write that has been closed, on whichever machine. A FUSE client, for one,
    /// may answer from its own cache however it is asked.
    pub(crate) fn has_fresh_status(self) -> bool {
        self.kind().has_fresh_status
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Status(Statx);

impl Status {
    /// False if the kernel does not tell.
    pub fn is_on_another_mount(&self, other: &Self) -> bool {
        self.0.stx_mask & other.0.stx_mask & StatxFlags::MNT_ID.bits() != 0
            && self.0.stx_mnt_id != other.0.stx_mnt_id
    }

    fn mount_key(&self) -> u64 {
        xxh3_64_with_seed(&self.inode().0.to_le_bytes(), self.0.stx_mnt_id)
    }

    /// Only what never changes. Asking for more would make a network client flush its writes.
    pub fn glance(fd: impl AsFd) -> io::Result<Self> {
        let wanted = StatxFlags::TYPE | StatxFlags::INO | StatxFlags::BTIME;
        Ok(Self(rustix::fs::statx(fd, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, wanted)?))
    }

    /// Everything, and from the server if there is one. For a directory, this also makes a network client drop the
    /// names that it has cached, if the directory has changed.
    pub fn of(fd: impl AsFd) -> io::Result<Self> {
        Self::ask(fd.as_fd(), Path::new(""), AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC)
    }

    /// Everything, as far as this machine knows. Opening a file has just made a network client ask.
    pub fn cached(fd: impl AsFd) -> io::Result<Self> {
        Self::ask(fd.as_fd(), Path::new(""), AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC)
    }

    /// Of a name itself, not of what it may link to.
    pub fn at(path: &Path) -> io::Result<Self> {
        Self::ask(CWD, path, AtFlags::SYMLINK_NOFOLLOW)
    }

    /// Likewise, and from the server.
    pub fn fresh(path: &Path) -> io::Result<Self> {
        Self::ask(CWD, path, AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_FORCE_SYNC)
    }

    /// With the flags of `statx`.
    pub fn ask(directory: BorrowedFd, path: &Path, flags: AtFlags) -> io::Result<Self> {
        Ok(Self(rustix::fs::statx(directory, path, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME)?))
    }

    pub fn as_statx(&self) -> &Statx {
        &self.0
    }

    pub fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.mode())
    }

    pub fn is_directory(&self) -> bool {
        self.kind() == FileType::Directory
    }

    pub fn is_regular(&self) -> bool {
        self.kind() == FileType::RegularFile
    }

    pub fn mode(&self) -> u32 {
        self.0.stx_mode.into()
    }

    pub fn owner(&self) -> u32 {
        self.0.stx_uid
    }

    pub fn group(&self) -> u32 {
        self.0.stx_gid
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.stx_size
    }

    pub fn links(&self) -> u32 {
        self.0.stx_nlink
    }

    /// The device and the inode number, which mean something on this machine only.
    pub fn inode(&self) -> (u64, u64) {
        (rustix::fs::makedev(self.0.stx_dev_major, self.0.stx_dev_minor), self.0.stx_ino)
    }

    /// The major and minor number of a device file.
    pub fn device(&self) -> (u32, u32) {
        (self.0.stx_rdev_major, self.0.stx_rdev_minor)
    }

    pub fn accessed_ns(&self) -> u64 {
        nanoseconds(self.0.stx_atime)
    }

    pub fn modified_ns(&self) -> u64 {
        nanoseconds(self.0.stx_mtime)
    }

    pub fn modified(&self) -> Time {
        self.0.stx_mtime.into()
    }

    /// None if the file system does not say.
    pub fn born_ns(&self) -> Option<u64> {
        (self.0.stx_mask & StatxFlags::BTIME.bits() != 0).then(|| nanoseconds(self.0.stx_btime))
    }

    /// When anything about the file last changed. Unlike the time of modification, no program can set it.
    pub fn changed_ns(&self) -> u64 {
        nanoseconds(self.0.stx_ctime)
    }
}

fn nanoseconds(time: StatxTimestamp) -> u64 {
    Time::from(time).as_ns()
}

/// A file's time, exactly. A model may stamp its files with its own date, before 1970 or centuries ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Time {
    pub seconds: i64,
    pub nanoseconds: u32,
}

impl Time {
    pub fn from_ns(since_1970: u64) -> Self {
        Self {
            seconds: (since_1970 / 1_000_000_000) as i64,
            nanoseconds: (since_1970 % 1_000_000_000) as u32,
        }
    }

    /// For comparing with a clock. It is cut off at both ends, and so must not be given to a file.
    pub fn as_ns(self) -> u64 {
        (self.seconds.max(0) as u64).saturating_mul(1_000_000_000).saturating_add(self.nanoseconds.into())
    }
}

impl From<StatxTimestamp> for Time {
    fn from(time: StatxTimestamp) -> Self {
        Self { seconds: time.tv_sec, nanoseconds: time.tv_nsec }
    }
}

/// An open file of any type, with its identity.
#[derive(Clone, Copy, Debug)]
pub struct Inode<F = OwnedFd> {
    pub fd: F,
    pub id: FileId,
    /// Only the type and the inode number can be relied on.
    pub glance: Status,
    pub file_system: FileSystem,
    pub(crate) has_handle: bool,
}

impl Inode {
    /// What `path` names, without following a last symbolic link. It is opened with `O_PATH`, which needs no
    /// permission, and whose closing leaves the process's locks alone.
    pub fn open_in(directory: impl AsFd, path: &Path) -> io::Result<Option<Self>> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match rustix::fs::openat(directory, path, flags, Mode::empty()) {
            Ok(fd) => Self::new(fd).map(Some),
            Err(rustix::io::Errno::NOENT | rustix::io::Errno::NOTDIR) => Ok(None),
            Err(errno) => Err(errno.into()),
        }
    }

    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        Self::open_in(CWD, path)
    }

    /// Fails unless `path` still names the file that was judged. What is then done through
    /// [`magic_link`](Self::magic_link) is done to that file, whatever happens to the name.
    pub fn expect(path: &Path, id: FileId) -> io::Result<Self> {
        let found = Self::open(path)?.ok_or(rustix::io::Errno::NOENT)?;
        if found.id == id { Ok(found) } else { Err(exchanged()) }
    }
}

impl<F: AsFd> Inode<F> {
    pub fn new(fd: F) -> io::Result<Self> {
        let glance = Status::glance(&fd)?;
        let file_system = FileSystem::of(fd.as_fd(), glance)?;
        Self::on(file_system, fd, glance)
    }

    /// For many files in a row: takes a `status` of `fd` that is at hand, and asks nothing about a mount that `other` is on too.
    pub fn beside(other: Option<&Inode<impl AsFd>>, fd: F, status: Status) -> io::Result<Self> {
        let has_mount = status.0.stx_mask & StatxFlags::MNT_ID.bits() != 0;
        let file_system = match other.filter(|it| has_mount && it.glance.mount_key() == status.mount_key()) {
            Some(other) => other.file_system,
            None => FileSystem::of(fd.as_fd(), status)?,
        };
        Self::on(file_system, fd, status)
    }

    fn on(file_system: FileSystem, fd: F, glance: Status) -> io::Result<Self> {
        // Network clients may not all know the time of birth, and an overlay changes it when it copies a file up.
        let has_birth = !file_system.is_remote() && file_system.magic != OVERLAY;
        let born_ns = if has_birth { nanoseconds(glance.0.stx_btime) } else { 0 };
        let handle = match file_system.magic {
            // Since Linux 6.6 it gives one that cannot be opened, and that stays when a file is copied up.
            OVERLAY => Handle::of(fd.as_fd(), libc::AT_HANDLE_FID)?,
            _ if file_system.kind().has_stable_handles => Handle::of(fd.as_fd(), 0)?,
            _ => None,
        };
        let held = handle.filter(|_| HELD_MOUNTS.find_mount(glance).is_some());
        let handle = handle.map_or(0, |it| it.hash);
        let words =
            [glance.inode().1, glance.kind().as_raw_mode().into(), born_ns, handle, file_system.salt.into()];
        let id = FileId(xxh3_64(words.map(u64::to_le_bytes).as_flattened()));
        held.inspect(|it| IDENTITIES.add_identity(*it, id));
        Ok(Self { fd, id, glance, file_system, has_handle: handle != 0 })
    }

    /// Fails if the next file to be created may get this one's identity. These file systems give a free inode number
    /// out again at once, and within one tick of the clock, so that only the generation in a handle tells them apart.
    /// FUSE and SMB may do so at any time. There the journal has to hold what the job deletes, which takes `journal_device`
    /// to be the file's own.
    pub(crate) fn check_is_lasting(&self, journal_device: Option<u64>) -> io::Result<()> {
        const UNHELD: &str = "its file system (FUSE, SMB or an unknown kind) may give a deleted file's inode number to \
             another, so a rollback could confuse the two unless the undo journal lies there too; start the job in a \
             directory on that file system, or name its directory with --local if each machine has its own, or with \
             --exclude";
        if self.file_system.has_only_numbers() && journal_device != Some(self.glance.inode().0) {
            return Err(io::Error::new(io::ErrorKind::Unsupported, UNHELD));
        }
        let reuses_numbers = self.file_system.kind().numbers == Numbers::Reused;
        if reuses_numbers && !self.has_handle { Err(no_lasting_identity()) } else { Ok(()) }
    }

    pub fn borrowed(&self) -> Inode<BorrowedFd<'_>> {
        let Self { id, glance, file_system, has_handle, .. } = *self;
        Inode { fd: self.fd.as_fd(), id, glance, file_system, has_handle }
    }

    pub fn status(&self) -> io::Result<Status> {
        Status::of(&self.fd)
    }

    pub fn magic_link(&self) -> PathBuf {
        magic_link(self.fd.as_fd())
    }
}

/// Fails if the files in `directory` have no lasting identity, given where their `journal` is.
pub fn check_lasting_identities(directory: &Path, journal: &Path) -> io::Result<()> {
    let Ok(Some(inode)) = Inode::open(directory) else { return Ok(()) };
    inode.check_is_lasting(Status::at(journal).ok().map(|it| it.inode().0))
}

pub(crate) fn cannot_hold() -> io::Error {
    const WHY: &str = "its file system (FUSE, SMB or an unknown kind) may give its inode number to another file, and \
         allows no hard link by which the undo journal could hold it; use another file system, or name it with --exclude";
    io::Error::new(io::ErrorKind::Unsupported, WHY)
}

fn no_lasting_identity() -> io::Error {
    const WHY: &str = "its file system gives a deleted file's inode number to the next, and no file handles to tell the \
         two apart, so a rollback could confuse them; use a directory on another file system (in a container, a \
         volume, also for $TMPDIR), and allow the call name_to_handle_at, for which an overlay needs Linux 6.6";
    io::Error::new(io::ErrorKind::Unsupported, WHY)
}

pub(crate) fn exchanged() -> io::Error {
    io::Error::other("somebody has put another file in its place")
}

/// What `name_to_handle_at` gives.
#[derive(Clone, Copy)]
struct Handle {
    hash: u64,
    mount: i32,
}

impl Handle {
    /// None where the file system, or a container's filter, gives no handles.
    fn of(fd: BorrowedFd, flags: i32) -> io::Result<Option<Self>> {
        match Self::at(fd, c"", libc::AT_EMPTY_PATH | flags) {
            Err(Errno::OPNOTSUPP | Errno::NOSYS | Errno::PERM) => Ok(None),
            // The kernel does not know the flag.
            Err(Errno::INVAL) if flags != 0 => Ok(None),
            handle => Ok(Some(handle?)),
        }
    }

    fn at(directory: BorrowedFd, path: &CStr, flags: i32) -> rustix::io::Result<Self> {
        #[repr(C)]
        struct Raw(u32, i32, [u8; 128]);
        let (mut raw, mut mount, fd) = (Raw(128, 0, [0; 128]), 0i32, directory.as_raw_fd());
        // SAFETY: `raw` is a `struct file_handle` with room for as many bytes as it says, and `mount` is an int.
        let result = unsafe {
            libc::syscall(libc::SYS_name_to_handle_at, fd, path.as_ptr(), &raw mut raw, &raw mut mount, flags)
        };
        match result {
            0 => Ok(Self { hash: xxh3_64(&raw.2[..raw.0 as usize]), mount }),
            _ => Err(Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)),
        }
    }

    fn key(self) -> u64 {
        xxh3_64_with_seed(&self.hash.to_le_bytes(), self.mount as u64)
    }
}

pub fn identify(fd: BorrowedFd) -> io::Result<FileId> {
    Ok(Inode::new(fd)?.id)
}

/// The identity of what [`Inode::open_in`] would open. That takes one call for a local file that the process has just met.
pub fn identify_in(directory: impl AsFd, path: &Path) -> io::Result<Option<FileId>> {
    if !HELD_MOUNTS.is_empty() {
        match path
            .into_with_c_str(|it| Handle::at(directory.as_fd(), it, 0))
            .map(|it| IDENTITIES.find_identity(it))
        {
            Ok(Some(known)) => return Ok(Some(known)),
            Err(Errno::NOENT | Errno::NOTDIR) => return Ok(None),
            Ok(None) | Err(_) => {}
        }
    }
    Ok(Inode::open_in(directory, path)?.map(|it| it.id))
}

pub fn hash_path(path: &Path) -> u64 {
    xxh3_64(path.as_os_str().as_bytes())
}

/// A path that opens the same file as `fd`, even one that has been deleted.
pub fn magic_link(fd: BorrowedFd) -> PathBuf {
    format!("/proc/thread-self/fd/{}", fd.as_raw_fd()).into()
}

/// What the kernel calls `fd`: the path that it last knew, or something like `pipe:[12]`.
pub fn kernel_name(fd: BorrowedFd) -> io::Result<PathBuf> {
    read_link(CWD, &magic_link(fd))
}

/// `Path::canonicalize`, without the C library's heap. A rank must not wait for that while it holds a lock of ours: `fork`
/// takes the two in the other order.
pub fn real_path(path: &Path) -> io::Result<PathBuf> {
    kernel_name(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, rustix::fs::Mode::empty())?.as_fd())
}

pub(crate) fn read_link(directory: BorrowedFd, path: &Path) -> io::Result<PathBuf> {
    Ok(OsString::from_vec(rustix::fs::readlinkat(directory, path, Vec::new())?.into_bytes()).into())
}

/// `path`, after the directory or file `from` has been renamed `to`. None if that does not concern it.
pub fn moved(path: &Path, from: &Path, to: &Path) -> Option<PathBuf> {
    Some(to.components().chain(path.strip_prefix(from).ok()?.components()).collect())
}
