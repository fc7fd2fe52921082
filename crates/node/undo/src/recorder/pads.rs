//! Puts a process's new [sheets](crate::sheets) on its pads, and some other records and marks too.

use super::output::{Kept, Output};
use crate::disk::{is_first, make_directory, parent, write_all_at};
use crate::identity::Status;
use crate::records::{Records, random};
use crate::sheets::Spot;
use cutline_protocol::Epoch;
use rustix::fd::AsFd;
use rustix::fs::{AtFlags, Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

/// A file on ext4 has one block for its attributes, and each takes this much besides its value.
const PAD_BYTES: usize = 4096 - 64;
const ENTRY_BYTES: usize = 16 + 32 + 4;

pub(super) struct Pad {
    file: Kept,
    /// From the journal's directory.
    path: PathBuf,
    epoch: Epoch,
    attributes: BTreeSet<String>,
    attribute_bytes: usize,
    len_bytes: u64,
}

/// From the journal's directory.
fn path_in(records: &Records, path: &str) -> PathBuf {
    Path::new(records.directory.file_name().unwrap_or_default()).join(path)
}

impl Output {
    /// `copy` goes into the pad's bytes. An empty `sheet` is only a link. False if the spot is taken, unless this `replaces` that.
    pub(crate) fn put_on_pad(
        &mut self,
        at @ (records, spot): (&Records, &Spot),
        (sheet, copy): (&[u8], &[u8]),
        replaces: bool,
    ) -> io::Result<bool> {
        let has_room = |it: &Pad| it.attribute_bytes + ENTRY_BYTES + sheet.len() <= PAD_BYTES;
        let mut pad = self.pad.take().filter(|it| it.epoch == records.epoch && has_room(it));
        // That attribute may be the name's sheet.
        if !replaces && pad.as_ref().is_some_and(|it| it.attributes.contains(&spot.attribute)) {
            self.pad = pad.take().filter(|_| Status::at(&records.directory.join(&spot.path)).is_ok());
            if self.pad.is_some() {
                return Ok(false);
            }
        }
        // Other sheets may have grown, or a purge may have taken the pad.
        if let Some(Ok(is_first)) = pad.as_mut().map(|pad| self.put_on(pad, at, (sheet, copy), replaces)) {
            self.pad = pad;
            return Ok(is_first);
        }
        let mut pad = self.make_pad(records)?;
        let is_first = self.put_on(&mut pad, at, (sheet, copy), replaces).inspect_err(|_| {
            let _ = self.home().map(|home| rustix::fs::unlinkat(home, &pad.path, AtFlags::empty()));
        })?;
        self.pad = Some(pad);
        Ok(is_first)
    }

    fn put_on(
        &self,
        pad: &mut Pad,
        (records, spot): (&Records, &Spot),
        (sheet, copy): (&[u8], &[u8]),
        replaces: bool,
    ) -> io::Result<bool> {
        // First, since the attribute may be the sheet already.
        write_all_at(pad.file.as_fd(), copy, pad.len_bytes)?;
        pad.len_bytes += copy.len() as u64;
        if !sheet.is_empty() {
            rustix::fs::fsetxattr(pad.file.as_fd(), &spot.attribute, sheet, XattrFlags::empty())?;
            pad.attributes.insert(spot.attribute.clone());
            pad.attribute_bytes += ENTRY_BYTES + sheet.len();
        }
        let (home, path) = (self.home()?, path_in(records, &spot.path));
        let link = |to: &Path| rustix::fs::linkat(home, &pad.path, home, to, AtFlags::empty());
        if !replaces {
            return is_first(in_directories(records, &spot.path, || link(&path))?);
        }
        let draft = pad.path.with_extension(format!("{:x}", random()?));
        Ok(link(&draft).and_then(|()| rustix::fs::renameat(home, &draft, home, &path)).map(|()| true)?)
    }

    fn make_pad(&self, records: &Records) -> io::Result<Pad> {
        let (name, mode) = (format!("sheets/pads/{:x}", random()?), Mode::RUSR | Mode::WUSR);
        let (home, path) = (self.home()?, path_in(records, &name));
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let file = in_directories(records, &name, || rustix::fs::openat(home, &path, flags, mode))??;
        // The umask is the program's, and `find -empty -delete` is to pass it over.
        rustix::fs::fchmod(&file, mode).and_then(|()| rustix::fs::ftruncate(&file, 1))?;
        let (file, attributes) = (self.writer.keep(file)?, BTreeSet::new());
        Ok(Pad { file, path, epoch: records.epoch, attributes, attribute_bytes: 0, len_bytes: 0 })
    }

    /// Says that the name's records are links. False if somebody has said that already, or has made a sheet.
    pub(crate) fn mark_as_links(&self, (records, spot): (&Records, &Spot)) -> io::Result<bool> {
        let (home, path) = (self.home()?, path_in(records, &spot.path));
        is_first(in_directories(records, &spot.path, || crate::link::make_at("", home, &path))?)
    }
}

/// Runs `create`, which makes `path` in the epoch's directory, and first makes the directories above that if need be.
fn in_directories<T>(
    records: &Records,
    path: &str,
    create: impl Fn() -> rustix::io::Result<T>,
) -> io::Result<rustix::io::Result<T>> {
    match create() {
        Err(Errno::NOENT | Errno::ACCESS) => {
            let path = records.directory.join(path);
            let directories = [&records.directory, parent(parent(&path)), parent(&path)];
            directories.into_iter().try_for_each(make_directory).map(|()| create())
        }
        created => Ok(created),
    }
}
