//! Stops redone work that would read other extended attributes than the lost work did.

use super::super::kernel::borrow;
use super::super::operation::{self, Stall};
use super::super::process::{page, settings};
use super::names::{is_software, resolve};
use super::owners::{Owner, Owners, end_of};
use super::{InputReplay, is_due, is_input, name_of, stop, what_is_named, with};
use crate::read_counts::ATTRIBUTES;
use cutline_undo::attributes::xattrs;
use cutline_undo::identity::{Inode, kernel_name};
use cutline_undo::reads::{Kept, Own, Read};
use rustix::fd::{AsFd, RawFd};
use std::ffi::CStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use xxhash_rust::xxh3::xxh3_128;

/// Comes before a call that reads those of `path`. Any result but 0 takes the place of the call's.
pub(in super::super) fn handle_attributes_at(path: &CStr, follows: bool) -> isize {
    let Some(name) = name_of(libc::AT_FDCWD, path) else { return 0 };
    operation::change(&[], || {
        let found = what_is_named(&name, follows)?;
        found.map(|(file, _)| with(|it| it.read_attributes(&name, &file))).transpose()?;
        Ok::<_, Stall>(0)
    })
}

/// Likewise for a descriptor.
pub(in super::super) fn handle_attributes(fd: RawFd) -> isize {
    operation::change(&[], || {
        if super::known::subject(fd)?.is_some() {
            with(|it| it.read_attributes(&kernel_name(borrow(fd))?, &Inode::new(borrow(fd))?))?;
        }
        Ok::<_, Stall>(0)
    })
}

impl InputReplay {
    fn read_attributes(&mut self, name: &Path, file: &Inode<impl AsFd>) -> io::Result<()> {
        if is_software(name) || !is_input(name) {
            return Ok(());
        }
        // The program's own call has the same error.
        let (Ok(Some(all)), Ok(status)) = (xattrs(&file.magic_link()), file.status()) else { return Ok(()) };
        let (key, hash) =
            (name.join(ATTRIBUTES), xxh3_128(&postcard::to_stdvec(&all).map_err(io::Error::other)?));
        let may_be_redone = is_due(&key) && !settings().is_begun_anew;
        if let Some(lost) = may_be_redone.then(|| self.covering(&key)).transpose()?.flatten()
            && lost.entry.read.hash != Some(hash)
            && let so_far = Own::so_far(&lost.journal, settings().incarnation)?
            && Owners::read(&lost, &so_far)?.of_file(name, file.id, status)? == Owner::Other
        {
            stop(name, "its extended attributes have been changed since");
        }
        let describe = |(domain, real): (_, PathBuf)| {
            page().reads.syncs(domain).has_unsynced_input.store(true, SeqCst);
            let read = Read::of_file(&key, &real, file.id, status);
            (
                domain,
                Read { kept: Kept::Attributes, hash: Some(hash), end: end_of(name, Some(file.id)), ..read },
            )
        };
        self.note_name(&key, (status.inode(), hash as u64, 0, 0), &[], || Ok(resolve(name)?.map(describe)))
    }
}
