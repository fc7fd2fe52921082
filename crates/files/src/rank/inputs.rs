//! Tells the agent which files this process opens, so that a resume can find out whether somebody has changed them.
//!
//! A file call pays for one `statx`, and for one packet if this version of the file has not been told of lately.
//! The agent does the rest, in `node/src/input_check`.

use cutline_guest::{AGENT_FD, Shield};
use cutline_protocol::rank::{FromRank, PACKET_BYTES_MAX};
use cutline_protocol::{Access, FileVersion};
use rustix::fd::{BorrowedFd, RawFd};
use rustix::fs::{AtFlags, FileType, OFlags, StatxFlags, StatxTimestamp};
use rustix::net::SendFlags;
use std::ffi::CStr;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The operating system's files differ from one machine to the next, and are no job's input.
const SYSTEM_PREFIXES: [&str; 10] = [
    "/proc/",
    "/sys/",
    "/etc/",
    "/run/",
    "/lib/",
    "/lib64/",
    "/usr/lib",
    "/usr/share/locale/",
    "/usr/share/zoneinfo/",
    "/var/lib/sss/",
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
    if result < 0 || flags.intersects(OFlags::PATH | OFlags::DIRECTORY) || is_system_file(name) {
        return;
    }
    let _shield = Shield::raise();
    // SAFETY: the call that opened it has not returned to the program yet.
    let file = unsafe { BorrowedFd::borrow_raw(result as RawFd) };
    let Some(version) = version_of(file) else { return };
    let access = match flags & OFlags::RWMODE {
        OFlags::RDONLY => Access::Read,
        OFlags::RDWR if version.bytes > 0 => Access::ReadWrite,
        _ => Access::Write,
    };
    let modified_ns = if access == Access::Write { 0 } else { version.modified_ns as u64 };
    let hash = xxh3_64_with_seed(name, version.id ^ modified_ns ^ access as u64);
    if TOLD[hash as usize % TOLD.len()].swap(hash, Relaxed) == hash {
        return;
    }
    let path = (access != Access::Write).then(|| absolute(directory, name)).flatten();
    let packet = postcard::to_stdvec(&FromRank::Opened { path, version, access }).expect("it is plain data");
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
    SYSTEM_PREFIXES.iter().any(|prefix| path.starts_with(prefix.as_bytes()))
}

fn version_with(file: impl AsFd, flags: AtFlags) -> Option<FileVersion> {
    let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
    let status = rustix::fs::statx(file, c"", AtFlags::EMPTY_PATH | flags, wanted).ok()?;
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
fn absolute(directory: RawFd, name: &[u8]) -> Option<Vec<u8>> {
    let base = match directory {
        _ if name.starts_with(b"/") => Vec::new(),
        libc::AT_FDCWD => rustix::process::getcwd(Vec::new()).ok()?.into_bytes(),
        _ => rustix::fs::readlink(format!("/proc/thread-self/fd/{directory}"), Vec::new()).ok()?.into_bytes(),
    };
    Some([&base, &b"/"[..], name].concat()).filter(|path| path.len() < PACKET_BYTES_MAX / 2)
}
