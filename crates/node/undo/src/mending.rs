//! Makes a journal private again after a `chmod -R` of the directory that holds it.
//!
//! Other directories of cutline's are mended as they are met, unless they have a hard link, which anybody may have made.
//! A journal is full of those.

use crate::disk::{entries, unless_absent};
use crate::identity::{Inode, Status};
use crate::journal::Journal;
use cutline_private::Missing;
use rustix::fs::Mode;
use std::io;

const WRITABLE_BY_OTHERS: u32 = 0o022;

impl Journal {
    /// A directory in which anything may be another user's stays as it is, and is refused when it is used.
    pub fn mend_modes(&self) -> io::Result<()> {
        let top = Inode::new(cutline_private::directory(&self.directory, Missing::Fail)?)?;
        mend(&top, "", top.status()?.owner())
    }
}

fn mend(directory: &Inode, name: &str, owner: u32) -> io::Result<()> {
    let (path, status) = (directory.magic_link(), directory.status()?);
    if status.owner() != owner {
        return Ok(());
    }
    if status.mode() & WRITABLE_BY_OTHERS != 0 && has_only_ours(directory, name, owner)? {
        rustix::fs::chmod(&path, Mode::from_raw_mode(status.mode() & !WRITABLE_BY_OTHERS))?;
        // Somebody may have been quick.
        if !has_only_ours(directory, name, owner)? {
            return Ok(rustix::fs::chmod(&path, Mode::from_raw_mode(status.mode()))?);
        }
    }
    for entry in entries(&path)?.iter().filter(|it| it.is_directory()) {
        let below = Inode::open(&entry.path)?.filter(|it| it.glance.is_directory());
        below.map_or(Ok(()), |it| mend(&it, entry.name(), owner))?;
    }
    Ok(())
}

/// A pin counts only if it leads to the file whose identity it is named after, and a copy only with its checksum.
fn has_only_ours(directory: &Inode, name: &str, owner: u32) -> io::Result<bool> {
    for entry in entries(&directory.magic_link())? {
        let Some(status) = unless_absent(Status::at(&entry.path))? else { continue };
        let is_pin = status.is_regular() && (entry.name().ends_with(".pin") || name == "inputs");
        let is_copy = [".copy", ".draft"].iter().any(|it| entry.name().ends_with(it));
        // Nothing writes to what has been kept of lost work.
        // Through a link to a pad, only an attribute that is there already is ever changed.
        let is_on_pad = ["pads", "seals"].contains(&name)
            || (name.len() == 2 && entry.name().len() == 32)
            || [".claim", ".refilling", ".inode", ".location"].iter().any(|it| entry.name().ends_with(it));
        let is_kept = is_copy
            || is_on_pad
            || name == "baselines"
            || (entry.name().starts_with("reads.") && !name.starts_with("epoch."));
        if !is_pin && (status.owner() != owner || (status.links() > 1 && !status.is_directory() && !is_kept))
        {
            return Ok(false);
        }
    }
    Ok(true)
}
