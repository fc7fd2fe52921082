//! Changes of names that have failed in the lost work because a directory was not empty, or could not be written to.
//!
//! The removal of a directory depends on its names as a listing does, and is redone as one. A call that was refused for lack
//! of permission stops redone work if somebody has given that permission since.

use super::super::kernel::borrow;
use super::super::operation::{self, Stall};
use super::super::process::{page, settings};
use super::super::{known, listings};
use super::names::{is_software, resolve, shielded};
use super::owners::{Owner, Owners};
use super::{InputReplay, gaps, is_due, listed, may_have_lost, name_of, stamp, syncing, what_is_at, with};
use crate::read_counts::{LISTINGS, REFUSALS};
use cutline_undo::disk::parent;
use cutline_undo::identity::{Inode, hash_path, kernel_name};
use cutline_undo::reads::{Kept, Limit, Own, Read};
use rustix::fd::{AsFd, AsRawFd, RawFd};
use rustix::fs::{Access, AtFlags, CWD, Mode, OFlags, StatxAttributes, StatxFlags};
use rustix::io::Errno;
use std::ffi::CStr;
use std::io;
use std::path::{Path, PathBuf};

/// Comes before a call that removes or replaces `path`, and that fails if this is a directory with anything in it. Any
/// result but 0 takes the place of the call's.
pub(in super::super) fn handle_directory_removal(from: RawFd, path: &CStr) -> isize {
    let is_removable = |it: &PathBuf| shielded(|| !settings().working_directory.starts_with(it));
    let Some(name) = name_of(from, path).filter(is_removable) else { return 0 };
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    operation::change(&[], || {
        // The program's own call says what is wrong.
        let Ok(directory) = rustix::fs::open(&name, flags, Mode::empty()) else { return Ok(0) };
        let fd = directory.as_raw_fd();
        let (Some(subject), Ok(now)) =
            (known::classify(&Inode::new(directory.as_fd())?)?, listings::read_to_end(fd))
        else {
            return Ok(0);
        };
        let is_empty = |entries: &[u8]| listed::names_in(entries).all(|it| gaps::is_ours(&name.join(it)));
        let (real, is_empty_now) = (kernel_name(borrow(fd))?, is_empty(&now));
        let key = real.join(LISTINGS);
        if !(is_due(&key) && with(|it| it.covering(&key))?.is_some()) {
            // Only a failure needs a note.
            if !is_empty_now && let Some((domain, _)) = resolve(&real)? {
                let listing = Read::without_file(&key, &real, page().reads.count(&key), Kept::Listing, &now);
                let read = Read {
                    file: subject.file,
                    is_own: true,
                    is_during_cut: page().is_snapshot_open(),
                    ..listing
                };
                let has_output = with(|it| {
                    it.follow_cut();
                    it.append(domain, &read, (1, true, Limit::default()), &now)?;
                    io::Result::Ok(
                        listed::names_in(&now).any(|inside| it.made.contains(&hash_path(&name.join(inside)))),
                    )
                })?;
                // Such failures are common, and the rollback misses an output by itself.
                match has_output {
                    true => _ = page().reads.syncs(domain).ask_agent(),
                    false => syncing::sync_unless_saving(domain)?,
                }
            }
            with(|it| it.count_redone(&key));
            return Ok(0);
        }
        let is_refused = !is_empty(&listed::listing(fd, subject, now)?) && is_empty_now;
        Ok::<_, Stall>(if is_refused { -libc::ENOTEMPTY as isize } else { 0 })
    })
}

/// What a call needs permission to write, if it makes, removes or opens `name`.
fn obstacles(name: &Path) -> [&Path; 2] {
    [parent(name), name]
}

/// Stands for all that can keep a user who may write to `path` from changing it or a name in it. None if the user may not.
fn guards_of(path: &Path) -> Option<u128> {
    rustix::fs::access(path, Access::WRITE_OK).ok()?;
    let status = rustix::fs::statx(CWD, path, AtFlags::empty(), StatxFlags::MODE | StatxFlags::UID).ok()?;
    let attributes = status.stx_attributes & (StatxAttributes::APPEND | StatxAttributes::IMMUTABLE);
    let is_sticky = u32::from(status.stx_mode) & libc::S_ISVTX != 0;
    Some(u128::from(attributes.bits()) << 64 | u128::from(status.stx_uid) << 1 | u128::from(is_sticky))
}

/// Comes after such a call has failed with the `error` `EACCES`, `EPERM` or `EROFS`.
pub(in super::super) fn handle_refusal(from: RawFd, path: &CStr, error: isize) {
    let Some(name) = name_of(from, path).filter(|it| !is_software(it)) else { return };
    let is_closed = |it: &&Path| {
        let access = rustix::fs::access(*it, Access::WRITE_OK);
        error == -libc::EPERM as isize || matches!(access, Err(Errno::ACCESS | Errno::ROFS))
    };
    let note = |it: &mut InputReplay| {
        obstacles(&name).into_iter().filter(is_closed).try_for_each(|path| it.note_refusal(path))
    };
    operation::change(&[], || Ok(with(note).map(|()| 0)?));
}

/// Comes before it. Any result but 0 takes the place of the call's.
pub(in super::super) fn check_permission(from: RawFd, path: &CStr) -> isize {
    let is_wanted = |name: &PathBuf| obstacles(name).iter().any(|it| is_due(&it.join(REFUSALS)));
    let Some(name) = may_have_lost().then(|| name_of(from, path)).flatten().filter(is_wanted) else {
        return 0;
    };
    let check =
        |it: &mut InputReplay| obstacles(&name).into_iter().try_for_each(|path| it.check_refusal(path));
    operation::change(&[], || Ok(with(check).map(|()| 0)?))
}

impl InputReplay {
    fn note_refusal(&mut self, path: &Path) -> io::Result<()> {
        let (key, Some((file, status))) = (path.join(REFUSALS), what_is_at(path)?) else { return Ok(()) };
        let (mut noted_in, hash) = (None, guards_of(path));
        let describe = |(domain, real): (_, PathBuf)| {
            noted_in = Some(domain);
            (
                domain,
                Read {
                    kept: Kept::Refusal(-libc::EACCES),
                    hash,
                    ..Read::of_file(&key, &real, file.id, status)
                },
            )
        };
        let version = (
            stamp(status).0,
            status.mode().into(),
            hash.map_or(0, |it| (it >> 64) as u64),
            hash.map_or(u64::MAX, |it| it as u64),
        );
        self.note_name(&key, version, &[], || Ok(resolve(path)?.map(describe)))?;
        noted_in.map_or(Ok(()), syncing::sync_unless_saving)
    }

    fn check_refusal(&mut self, path: &Path) -> io::Result<()> {
        // After a failure, another mode is the user's cure.
        let lost =
            self.covering(&path.join(REFUSALS))?.filter(|it| !settings().is_begun_anew && !it.is_given_up());
        let Some(lost) = lost.filter(|it| guards_of(path).is_some_and(|now| Some(now) != it.entry.read.hash))
        else {
            return Ok(());
        };
        let (read, now) = (&lost.entry.read, what_is_at(path)?);
        if now.is_some_and(|it| it.0.id == read.file)
            && Owners::read(&lost, &Own::so_far(&lost.journal, settings().incarnation)?)?.of_mode()?
                == Owner::Other
        {
            super::stop_for_outsider(&format!(
                "is redoing lost work that was not allowed to write to {0}, and somebody has allowed that since; give it the \
                 mode {1:o}, or whatever else had protected it, and run the same command again, or start anew with --fresh",
                path.display(),
                read.mode & 0o7777
            ));
        }
        Ok(())
    }
}
