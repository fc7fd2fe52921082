//! Tells the agent which files this process opens, so that a resume can find out whether somebody has changed them.
//!
//! A file call pays for one `statx`, and for one packet if this version of the file has not been told of lately.
//! The agent does the rest, in `node/src/input_check`.

use cutline_guest::{AGENT_FD, CriticalSection};
use cutline_protocol::rank::{FromRank, PACKET_BYTES_MAX};
use cutline_protocol::{Access, FileVersion};
use rustix::fd::{BorrowedFd, RawFd};
use rustix::fs::{AtFlags, FileType, Mode, OFlags, StatxFlags, StatxTimestamp};
use rustix::net::SendFlags;
use std::ffi::{CStr, OsStr, c_int, c_void};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The operating system's files differ from one machine to the next, and are no job's input.
const SYSTEM_PREFIXES: [&str; 9] = [
    "/proc/",
    "/sys/",
    "/etc/",
    "/lib/",
    "/lib64/",
    "/usr/lib",
    "/usr/share/locale/",
    "/usr/share/zoneinfo/",
    "/var/lib/sss/",
];

/// Below `/run`, users mount disks and stage inputs in memory. Only these belong to the system and its services there.
const SERVICES: [&str; 22] = [
    ".containerenv",
    "NetworkManager",
    "blkid",
    "booted-system",
    "credentials",
    "current-system",
    "dbus",
    "host",
    "lock",
    "mount",
    "munge",
    "nscd",
    "nvidia",
    "opengl-driver",
    "resolvconf",
    "secrets",
    "setrans",
    "slurm",
    "systemd",
    "udev",
    "utmp",
    "wrappers",
];

/// Hashes of what has been told. A collision only makes something be told again.
static TOLD: [AtomicU64; 1024] = [const { AtomicU64::new(0) }; 1024];

/// Takes the result and the arguments of the program's `openat`, and returns that result.
pub(super) fn noted(result: isize, directory: RawFd, path: &CStr, flags: usize) -> isize {
    note(result, directory, path, OFlags::from_bits_retain(flags as u32));
    result
}

fn note(result: isize, directory: RawFd, path: &CStr, flags: OFlags) {
    let name = path.to_bytes();
    if let Some(source) = source_of_cache(name).filter(|_| result >= 0) {
        let _shield = CriticalSection::raise();
        note_unopened(directory, &source);
    }
    if result < 0 || flags.intersects(OFlags::PATH | OFlags::DIRECTORY) || is_system_file(name) {
        return;
    }
    let _shield = CriticalSection::raise();
    // SAFETY: the call that opened it has not returned to the program yet.
    let file = unsafe { BorrowedFd::borrow_raw(result as RawFd) };
    let Some(version) = version_of(file).filter(|_| !super::own_output::is_open_at(result as RawFd)) else {
        return;
    };
    let access = match flags & OFlags::RWMODE {
        OFlags::RDONLY => Access::Read,
        OFlags::RDWR if version.bytes > 0 => Access::ReadWrite,
        _ => Access::Write,
    };
    let modified_ns = if access == Access::Write { 0 } else { version.modified_ns as u64 };
    let hash = xxh3_64_with_seed(name, version.id ^ modified_ns ^ access as u64);
    if is_told(hash) {
        return;
    }
    let path = (access != Access::Write).then(|| absolute(directory, name)).flatten();
    tell(&FromRank::Opened { path, version, access });
}

/// Whether what has this hash has been told lately. From now on it counts as told.
pub(super) fn is_told(hash: u64) -> bool {
    TOLD[hash as usize % TOLD.len()].swap(hash, Relaxed) == hash
}

/// The module that Python has compiled into `cache`. Python only looks at its time, and does not open it.
pub(super) fn source_of_cache(cache: &[u8]) -> Option<PathBuf> {
    let cache = Path::new(OsStr::from_bytes(Some(cache).filter(|it| it.ends_with(b".pyc"))?));
    let directory = cache.parent().filter(|it| it.ends_with("__pycache__"))?;
    Some(directory.with_file_name(cache.file_prefix()?).with_extension("py"))
}

/// The libraries that the loader has opened before this one could see it, as the loader spells them. The operating system's come second.
pub(super) fn loaded_libraries() -> (Vec<PathBuf>, Vec<PathBuf>) {
    unsafe extern "C" fn add(library: *mut libc::dl_phdr_info, _: usize, paths: *mut c_void) -> c_int {
        // SAFETY: the loader passes a named library, and the vector from below.
        let (library, paths) = unsafe { (&*library, &mut *paths.cast::<Vec<(u64, PathBuf)>>()) };
        // SAFETY: as above.
        let name = unsafe { CStr::from_ptr(library.dlpi_name) };
        paths.push((library.dlpi_addr, OsStr::from_bytes(name.to_bytes()).into()));
        0
    }
    let mut all = Vec::<(u64, PathBuf)>::new();
    // SAFETY: `add` is given what it expects, and `dladdr` fills in a plain structure.
    let own = unsafe {
        libc::dl_iterate_phdr(Some(add), (&raw mut all).cast());
        let mut own: libc::Dl_info = std::mem::zeroed();
        libc::dladdr(add as *const c_void, &mut own);
        own.dli_fbase as u64
    };
    let others = all.into_iter().filter(|(base, path)| *base != own && !path.as_os_str().is_empty());
    others.map(|(_, path)| path).partition(|path| !is_system_file(path.as_os_str().as_bytes()))
}

/// For a file that the process depends on, and that we have not seen it open. Call this behind a shield.
pub(super) fn note_unopened(directory: RawFd, path: &Path) {
    let (name, flags) = (path.as_os_str().as_bytes(), OFlags::PATH | OFlags::CLOEXEC);
    let open = || rustix::fs::openat(super::kernel::borrow(directory), path, flags, Mode::empty()).ok();
    if let Some(version) = (!is_system_file(name)).then(open).flatten().and_then(version_of) {
        tell(&FromRank::Opened { path: absolute(directory, name), version, access: Access::Read });
    }
}

/// A program that is about to be started may be a spare's stale copy too. Call this behind a shield.
pub(super) fn note_program(file: impl AsFd, directory: RawFd, path: &CStr) {
    if let Some(version) = version_of(file) {
        tell(&FromRank::Opened {
            path: absolute(directory, path.to_bytes()),
            version,
            access: Access::Start,
        });
    }
}

pub(super) fn tell(message: &FromRank) {
    let packet = postcard::to_stdvec(message).expect("it is plain data");
    // SAFETY: the agent opens it for every rank, and the program is kept from closing it.
    let agent = unsafe { BorrowedFd::borrow_raw(AGENT_FD) };
    // An agent that is gone is noticed by the thread that listens to it.
    let _ = rustix::io::retry_on_intr(|| rustix::net::send(agent, &packet, SendFlags::NOSIGNAL));
}

/// `None` unless it is a regular file.
pub fn version_of(file: impl AsFd) -> Option<FileVersion> {
    version_with(file, AtFlags::empty())
}

/// Likewise, as far as this machine knows without asking a file server.
pub(super) fn cached_version_of(file: impl AsFd) -> Option<FileVersion> {
    version_with(file, AtFlags::STATX_DONT_SYNC)
}

pub(super) fn is_system_file(path: &[u8]) -> bool {
    let is_among = |prefixes: &[&str], path: &[u8]| prefixes.iter().any(|it| path.starts_with(it.as_bytes()));
    is_among(&SYSTEM_PREFIXES, path) || path.strip_prefix(b"/run/").is_some_and(|it| is_among(&SERVICES, it))
}

fn version_with(file: impl AsFd, flags: AtFlags) -> Option<FileVersion> {
    let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
    version_in(&rustix::fs::statx(file, c"", AtFlags::EMPTY_PATH | flags, wanted).ok()?)
}

pub(super) fn version_in(status: &rustix::fs::Statx) -> Option<FileVersion> {
    let nanoseconds =
        |time: StatxTimestamp| time.tv_sec.wrapping_mul(1_000_000_000).wrapping_add(time.tv_nsec.into());
    let born =
        if status.stx_mask & StatxFlags::BTIME.bits() != 0 { nanoseconds(status.stx_btime) } else { 0 };
    (FileType::from_raw_mode(status.stx_mode.into()) == FileType::RegularFile).then(|| FileVersion {
        id: xxh3_64([status.stx_ino.to_le_bytes(), born.to_le_bytes()].as_flattened()),
        bytes: status.stx_size,
        modified_ns: nanoseconds(status.stx_mtime),
    })
}

/// Symbolic links are not resolved: pointing one at another file is a change too.
pub(super) fn absolute(directory: RawFd, name: &[u8]) -> Option<Vec<u8>> {
    let base = match directory {
        _ if name.starts_with(b"/") => Vec::new(),
        libc::AT_FDCWD => rustix::process::getcwd(Vec::new()).ok()?.into_bytes(),
        _ => rustix::fs::readlink(format!("/proc/thread-self/fd/{directory}"), Vec::new()).ok()?.into_bytes(),
    };
    Some([&base, &b"/"[..], name].concat()).filter(|path| path.len() < PACKET_BYTES_MAX / 2)
}
