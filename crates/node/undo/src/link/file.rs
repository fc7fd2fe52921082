//! A link in the form of a small regular file, which `find -type l -delete` passes over.
//!
//! It has what a symbolic link has: it appears with all of its text or not at all, the first to make it wins, and no power cut
//! keeps its name without its text. On this machine's own disk an extended attribute sees to the last, and elsewhere a sync.

use crate::disk::{self, parent};
use crate::identity::{FileSystem, Status, magic_link};
use rustix::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, XattrFlags, linkat, openat, unlinkat};
use rustix::io::{Errno, Result, retry_on_intr};
use std::path::{Path, PathBuf};

/// The text lies between these in the file's bytes. A mark has only a hole of one byte, against `find -empty -delete`.
const HEAD: &[u8] = b"cutline link\n";
const TAIL: &[u8] = b"\n";
const ATTRIBUTE: &str = "user.link";
const TEXT_BYTES_MAX: usize = libc::PATH_MAX as usize - 1;
/// With a random number, the file's name until it is whole, where a file cannot be made without a name.
const DRAFT: &[u8] = b"+cutline-draft.";

const OWN: Mode = Mode::RUSR.union(Mode::WUSR);
const WRITING: OFlags = OFlags::WRONLY.union(OFlags::CLOEXEC);

pub(crate) fn is_draft(name: &[u8]) -> bool {
    name.starts_with(DRAFT)
}

/// False if there is no room or no descriptor for such a file, or the file system makes none. A symbolic link may still do.
pub(super) fn make(text: &[u8], at: BorrowedFd, path: &Path) -> Result<bool> {
    let made = match text.len() {
        0 => create(at, path).map(|file| give_length(&file)),
        1..=TEXT_BYTES_MAX => make_whole(text, at, path),
        _ => return Ok(false),
    };
    match made {
        Err(Errno::NOSPC | Errno::DQUOT | Errno::FBIG | Errno::MFILE | Errno::NFILE) => Ok(false),
        Err(Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS) => Ok(false),
        made => made.map(|()| true),
    }
}

fn make_whole(text: &[u8], at: BorrowedFd, path: &Path) -> Result<()> {
    let directory = parent(path).join(".");
    match retry_on_intr(|| openat(at, &directory, WRITING | OFlags::TMPFILE, OWN)) {
        Err(Errno::OPNOTSUPP | Errno::ISDIR | Errno::INVAL) => make_by_draft(text, at, path),
        nameless => {
            let file = allow_owner(nameless?)?;
            fill(&file, text)?;
            linkat(CWD, magic_link(file.as_fd()), at, path, AtFlags::SYMLINK_FOLLOW)
        }
    }
}

fn make_by_draft(text: &[u8], at: BorrowedFd, path: &Path) -> Result<()> {
    let number = crate::records::random().map_err(errno)?;
    let draft = path.with_file_name(format!("{}{number:016x}", DRAFT.escape_ascii()));
    // It is closed first, since a network client only renames a file that it has open.
    let filled = fill(&create(at, &draft)?, text);
    let linked = filled.and_then(|()| linkat(at, &draft, at, path, AtFlags::empty()));
    let _ = unlinkat(at, &draft, AtFlags::empty());
    linked
}

fn create(at: BorrowedFd, path: &Path) -> Result<OwnedFd> {
    allow_owner(retry_on_intr(|| openat(at, path, WRITING | OFlags::CREATE | OFlags::EXCL, OWN))?)
}

/// The umask is the program's, and may forbid anything.
fn allow_owner(file: OwnedFd) -> Result<OwnedFd> {
    if Status::glance(&file).map_err(errno)?.mode() & OWN.bits() != OWN.bits() {
        rustix::fs::fchmod(&file, OWN)?;
    }
    Ok(file)
}

/// The link serves without it.
fn give_length(file: &OwnedFd) {
    let _ = disk::check_size_limit(1).map(|()| rustix::fs::ftruncate(file, 1));
}

fn fill(file: &OwnedFd, text: &[u8]) -> Result<()> {
    let is_ordered = !FileSystem::behind(file).map_err(errno)?.is_remote()
        && rustix::fs::fsetxattr(file, ATTRIBUTE, text, XattrFlags::empty()).is_ok();
    // Even then, since `tar` and `rsync -a` leave attributes out.
    match disk::write_all_at(file, &[HEAD, text, TAIL].concat(), 0).map_err(errno) {
        Ok(()) if is_ordered => Ok(()),
        Ok(()) => retry_on_intr(|| rustix::fs::fdatasync(file)),
        // A short attribute takes no block.
        Err(Errno::NOSPC | Errno::DQUOT | Errno::FBIG) if is_ordered => {
            give_length(file);
            Ok(())
        }
        Err(error) => Err(error),
    }
}

/// Fails with `EINVAL` for any other file, as `readlink` does.
pub(super) fn read(at: BorrowedFd, path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(HEAD.len() + TEXT_BYTES_MAX + TAIL.len());
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let read = retry_on_intr(|| openat(at, path, flags, Mode::empty())).and_then(|file| {
        retry_on_intr(|| rustix::io::read(&file, rustix::buffer::spare_capacity(&mut bytes)))
    });
    if let Some(text) = bytes.strip_prefix(HEAD).and_then(|it| it.strip_suffix(TAIL)) {
        return Ok(text.into());
    }
    // A power cut may have taken the bytes, and a process may have no descriptor to spare.
    let mut text = Vec::with_capacity(TEXT_BYTES_MAX);
    if rustix::fs::lgetxattr(whole(at, path), ATTRIBUTE, rustix::buffer::spare_capacity(&mut text)).is_ok() {
        return Ok(text);
    }
    match read {
        Ok(_) if matches!(bytes[..], [] | [0]) => Ok(Vec::new()),
        Ok(_) | Err(Errno::ISDIR) => Err(Errno::INVAL),
        Err(error) => Err(error),
    }
}

pub(super) fn whole(at: BorrowedFd, path: &Path) -> PathBuf {
    if path.is_relative() && at.as_raw_fd() >= 0 { magic_link(at).join(path) } else { path.into() }
}

pub(super) fn errno(error: std::io::Error) -> Errno {
    Errno::from_io_error(&error).unwrap_or(Errno::IO)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_many_who_make_one_link_only_one_wins_and_nobody_reads_a_part_of_its_text() {
        let top = tempfile::tempdir().unwrap();
        for (at, make) in [make_whole, make_by_draft].into_iter().cycle().take(100).enumerate() {
            let path = &top.path().join(at.to_string());
            let attempt = |text: [u8; 300]| (make(&text, CWD, path).map(|()| text), read(CWD, path).unwrap());
            let all = std::thread::scope(|scope| {
                [1, 2, 3, 4].map(|it| scope.spawn(move || attempt([it; 300]))).map(|it| it.join().unwrap())
            });
            let [winner] = Vec::from_iter(all.iter().filter_map(|it| it.0.ok()))[..] else {
                panic!("{all:?}")
            };
            assert!(all.iter().all(|it| it.1 == winner && it.0.err().is_none_or(|it| it == Errno::EXIST)));
        }
        assert_eq!(std::fs::read_dir(&top).unwrap().count(), 100);
    }

    #[test]
    fn the_text_outlasts_the_loss_of_either_the_bytes_or_the_attribute() {
        let top = tempfile::tempdir().unwrap();
        let (link, copy, other) =
            (top.path().join("link"), top.path().join("copy"), top.path().join("other"));
        assert!(make(b"text", CWD, &link).unwrap());
        std::fs::write(&copy, std::fs::read(&link).unwrap()).unwrap();
        assert_eq!(read(CWD, &copy).unwrap(), b"text");
        // Without attributes, the bytes have been synced.
        if rustix::fs::setxattr(&copy, "user.trial", b"", XattrFlags::empty()).is_ok() {
            std::fs::write(&link, "").unwrap();
            assert_eq!(read(CWD, &link).unwrap(), b"text");
        }
        std::fs::write(&other, "text").unwrap();
        assert_eq!(read(CWD, &other), Err(Errno::INVAL));
    }
}
