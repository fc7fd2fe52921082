//! Tells a time of change that our own link to an input has moved from one that an edit has.
//!
//! [`crate::times`] has the exact times, but not on a file server, and not when two nodes race. So before an input is first
//! pinned, `times/pinned.HASH` keeps the time that it had. The hash is of its name, identity, size and time of modification.

use crate::disk::{is_first, make_directory, parent, unless_absent};
use crate::identity::{FileId, Inode, Status, hash_path, kernel_name};
use crate::journal::Journal;
use cutline_private::Anchor;
use rustix::fd::AsFd;
use rustix::fs::{Mode, OFlags};
use std::io;
use std::path::PathBuf;
use xxhash_rust::xxh3::xxh3_64;

impl Journal {
    fn pinned_mark(&self, file: &Inode<impl AsFd>, status: Status) -> io::Result<PathBuf> {
        let words =
            [hash_path(&kernel_name(file.fd.as_fd())?), file.id.0, status.size_bytes(), status.modified_ns()];
        let hash = xxh3_64(words.map(u64::to_le_bytes).as_flattened());
        Ok(self.entrance().join(format!("times/pinned.{hash:016x}")))
    }

    /// Comes before `file` is linked into the journal as an input.
    pub fn announce_input_pin(&self, file: &Inode<impl AsFd>) -> io::Result<()> {
        let status = file.status()?;
        let mark = self.pinned_mark(file, status)?;
        if crate::link::exists(&mark) {
            return Ok(());
        }
        make_directory(parent(&mark))?;
        is_first(crate::link::make(status.changed_ns().to_string(), &*Anchor::private(&mark)?)).map(drop)
    }

    /// None unless this version of `file` has been pinned under its present name.
    pub(super) fn changed_ns_before_pins(
        &self,
        file: &Inode<impl AsFd>,
        status: Status,
    ) -> io::Result<Option<u64>> {
        let noted = unless_absent(crate::link::read(self.pinned_mark(file, status)?))?;
        Ok(noted.and_then(|it| it.to_str()?.parse().ok()))
    }

    /// For a large file that is pinned now, the times of change that an agent has noted just before and just after that.
    pub(super) fn times_around_pin(&self, file: FileId) -> Option<[u64; 2]> {
        let pin = Some(self.input_pin_path(file)).filter(|it| it.exists())?;
        let note = crate::link::read(pin.with_extension("0.0")).ok()?;
        let (before, after) = note.to_str()?.split_once('.')?;
        Some([before.parse().ok()?, after.parse().ok()?])
    }

    /// Its real time of change, unless it is certain that only pins have moved that.
    pub(super) fn changed_ns_without_pins(&self, file: &Inode<impl AsFd>, status: Status) -> u64 {
        // Closing this kind of descriptor leaves the program's locks alone.
        let open = || {
            Inode::new(
                rustix::fs::open(file.magic_link(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?,
            )
            .ok()
        };
        let real_ns = status.changed_ns();
        crate::times::shown_ns(&self.entrance(), (status.inode().1, real_ns), open).unwrap_or(real_ns)
    }
}
