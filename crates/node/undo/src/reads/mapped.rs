//! Tells whether a file may have been edited while lost work had it mapped.
//!
//! Loads are not noted, and a hash misses an edit that has been put back. So only the file's stamps can rule one out.

use super::{Handled, Own, Read, directory_of, own_key};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::new_names::NewNames;
use cutline_protocol::Epoch;
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;

/// A file as it was when it was mapped, or at a cut since.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct MappedInput {
    file: FileId,
    changed_ns: u64,
    /// The one that had its name. None if it had no name, or is a package manager's library. Then only a write counts.
    directory: Option<FileId>,
    /// If it is the job's, it may have had a pin that a commit was about to remove.
    had_other_links: bool,
}

/// What has become of one.
pub enum Fate {
    /// Or this is another disk, with copies.
    Unedited,
    Written(Status),
    /// It has only a later time of change, as after `chmod` or `ln`, or after an edit that `cp -p` has put back.
    Touched {
        may_be_by_pin: bool,
    },
    /// It has lost its name, and has no pin. This has what is there now.
    Gone(Option<Status>),
}

impl MappedInput {
    pub fn of(read: &Read) -> Self {
        Self {
            file: read.file,
            changed_ns: read.changed_ns,
            directory: read.directory,
            had_other_links: !read.is_unchanged,
        }
    }

    /// If `file` is no longer at `path`, it counts as changed at any time since `modified_ns`.
    pub fn at(path: &Path, (file, modified_ns): (FileId, u64), is_code: bool, is_pinned: bool) -> Self {
        let status = Inode::expect(path, file).and_then(|it| it.status()).ok();
        let had_other_links = status.is_none_or(|it| it.links() > 1 + u32::from(is_pinned));
        Self {
            file,
            changed_ns: status.map_or(modified_ns, |it| it.changed_ns()),
            directory: (!(is_code && had_other_links)).then(|| directory_of(path)).flatten(),
            had_other_links,
        }
    }

    pub fn is_data(self) -> bool {
        self.directory.is_some()
    }

    pub fn file(self) -> FileId {
        self.file
    }
}

impl Journal {
    /// Unless it `is_same_journal` as then, on a shared disk, another directory may be another machine's.
    pub fn fate_of(&self, path: &Path, then: MappedInput, is_same_journal: bool) -> io::Result<Fate> {
        let look =
            |path: &Path| Inode::open(path).ok().flatten().and_then(|it| Some((it.status().ok()?, it)));
        let found = look(path);
        let present = found.as_ref().map(|it| (it.0, it.1.id));
        let is_in_place = present.is_some_and(|it| it.1 == then.file);
        let Some((now, file)) = (if is_in_place { found } else { look(&self.input_pin_path(then.file)) })
        else {
            let is_same_disk = is_same_journal && NewNames::of(self).copied_ns()?.is_none();
            let is_elsewhere =
                then.directory.is_none() || (!is_same_disk && then.directory != directory_of(path));
            let is_rebuilt = present.map_or(Ok(false), |it| self.is_successor(it.1))?;
            return Ok(if is_elsewhere || is_rebuilt {
                Fate::Unedited
            } else {
                Fate::Gone(present.map(|it| it.0))
            });
        };
        if (then.changed_ns + 1..=now.changed_ns()).contains(&now.modified_ns()) {
            return Ok(Fate::Written(now));
        }
        // The loss of its name has moved the time of change too.
        let is_explained = !is_in_place
            || then.directory.is_none()
            || self.is_only_pinned_since(&file, now, then.changed_ns)?;
        let has_other_links = now.links() > 1 + u32::from(self.input_pin_path(then.file).exists());
        let may_be_by_pin = then.had_other_links || has_other_links || file.file_system.is_remote();
        Ok(if is_explained { Fate::Unedited } else { Fate::Touched { may_be_by_pin } })
    }

    /// Whether lost or uncommitted work has made, changed or named `file`, or a name on the way to `path`.
    pub fn has_lately_handled(&self, path: Option<&Path>, file: FileId) -> io::Result<bool> {
        if !self.recorded_from(Epoch(0), &[file].into())?.is_empty() {
            return Ok(true);
        }
        for lost in self.all_lost()? {
            let (own, handled) = (lost.read::<Own>(&own_key())?.unwrap_or_default(), Handled::read(&lost)?);
            if own.has_recorded(file)
                || own.has_written(file)
                || handled.has_file(file)
                || path.is_some_and(|it| own.has_moved(it) || it.ancestors().any(|it| handled.has_name(it)))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
