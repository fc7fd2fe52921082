//! Describes one version of a regular file, and says what can have happened between two, without reading either.
//!
//! A program can give an edited file its old size and time of modification, but not its old time of change. Links,
//! renames and new modes move that time too, so a new one counts as an edit unless something else accounts for it.

use super::Read;
use crate::disk::open_unseen;
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::times;
use cutline_protocol::Epoch;
use rustix::fd::AsFd;
use std::io;
use std::os::unix::fs::FileExt;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Version {
    pub file: FileId,
    pub size_bytes: u64,
    pub modified_ns: u64,
    pub changed_ns: u64,
    pub mode: u32,
    /// With the journal's pins.
    pub links: u32,
}

/// The least that must have happened to a file. Only the first proves that its bytes are the same.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Nothing,
    /// The job, a rollback or a pin has moved its time of change, which leaves no trace of anything else.
    Ours,
    /// Another program has given it another mode, or added or removed a name.
    Attributes,
    /// Nothing accounts for its new time of change. It may have been edited, and given its old time of modification.
    Hidden,
    /// It has another size or time of modification, or is another file.
    Written,
}

/// What the journal knows of the present version.
#[derive(Clone, Copy, Default)]
struct History {
    /// The time of change without the pins of which there are exact notes.
    unpinned_ns: u64,
    /// The time of change that the last of those pins has left, or its removal.
    pinned_ns: Option<u64>,
    /// It has been pinned, and nothing shows that it has changed since. A file server has no exact notes.
    may_be_as_pinned: bool,
    /// The job has written, linked or renamed it, or a rollback has.
    is_handled: bool,
    /// It has a second name that is no pin.
    has_other_name: bool,
}

impl Version {
    pub fn of(file: FileId, status: Status) -> Self {
        Self {
            file,
            size_bytes: status.size_bytes(),
            modified_ns: status.modified_ns(),
            changed_ns: status.changed_ns(),
            mode: status.mode(),
            links: status.links(),
        }
    }

    fn looks_like(self, now: Self) -> bool {
        (self.size_bytes, self.modified_ns) == (now.size_bytes, now.modified_ns)
    }

    fn compare(self, now: Self, history: History) -> Change {
        let is_pinned_since = history.pinned_ns.is_some_and(|it| it > self.changed_ns);
        let is_relinked = now.links != self.links && (history.has_other_name || !is_pinned_since);
        match () {
            () if self.file != now.file || !self.looks_like(now) => Change::Written,
            () if history.unpinned_ns <= self.changed_ns => Change::Nothing,
            () if history.is_handled => Change::Ours,
            () if history.pinned_ns.map_or(history.may_be_as_pinned, |it| it == now.changed_ns) => {
                Change::Ours
            }
            () if is_relinked || now.mode != self.mode => Change::Attributes,
            () => Change::Hidden,
        }
    }
}

/// Whether `file` is a program or a library. Package managers link and unlink those whenever they make or remove an
/// environment, which leaves the trace of a hidden edit.
pub fn is_code(file: &Inode<impl AsFd>) -> bool {
    let mut start = [0; 4];
    let read = open_unseen(&file.magic_link()).and_then(|it| it.read_exact_at(&mut start, 0));
    read.is_ok() && start == *b"\x7fELF"
}

impl Read {
    pub fn version(&self) -> Version {
        let Self { file, size_bytes, modified_ns, changed_ns, mode, links, .. } = *self;
        Version { file, size_bytes, modified_ns, changed_ns, mode, links }
    }
}

impl Journal {
    /// What has happened between the versions `then` and `now` of `file`. `is_handled` says whether the job has changed it in
    /// work whose records have gone.
    pub fn change_between(
        &self,
        [then, now]: [Version; 2],
        file: &Inode<impl AsFd>,
        is_handled: &dyn Fn() -> io::Result<bool>,
    ) -> io::Result<Change> {
        if then.looks_like(now) && then.file != now.file && self.successor_of(then.file)? == now.file {
            return Ok(Change::Ours);
        }
        // The history takes many calls to gather, and can only make a change count for less.
        let mut history = History { unpinned_ns: now.changed_ns, ..History::default() };
        if let certain @ (Change::Nothing | Change::Written) = then.compare(now, history) {
            return Ok(certain);
        }
        let (status, around_pin) = (file.status()?, self.times_around_pin(file.id));
        if status.changed_ns() == now.changed_ns {
            history.unpinned_ns = self.changed_ns_without_pins(file, status);
        }
        if let Some([before_ns, _]) = around_pin.filter(|it| it[1] == now.changed_ns) {
            history.unpinned_ns = history.unpinned_ns.min(before_ns);
        }
        if then.compare(now, history) != Change::Nothing {
            history.pinned_ns = times::pinned_ns(&self.entrance(), status);
            history.may_be_as_pinned = around_pin.is_none_or(|it| it[1] == now.changed_ns)
                && self.changed_ns_before_pins(file, status)?.is_some();
            history.is_handled =
                !self.recorded_from(Epoch(0), &[file.id].into())?.is_empty() || is_handled()?;
            history.has_other_name = self.count_names(file)?.1 > 1;
        }
        Ok(match then.compare(now, history) {
            Change::Hidden if is_code(file) => Change::Attributes,
            change => change,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Change::*;
    use super::*;

    #[test]
    fn a_new_time_of_change_counts_as_an_edit_unless_something_accounts_for_it() {
        let then = Version {
            file: FileId(1),
            size_bytes: 4,
            modified_ns: 10,
            changed_ns: 20,
            mode: 0o644,
            links: 2,
        };
        let (moved, bare) =
            (Version { changed_ns: 40, ..then }, History { unpinned_ns: 40, ..History::default() });
        let (linked, pinned) = (Version { links: 3, ..moved }, History { pinned_ns: Some(30), ..bare });
        let table = [
            ("untouched", then, History { unpinned_ns: 20, ..bare }, Nothing),
            ("pinned, with a note", linked, History { unpinned_ns: 20, ..bare }, Nothing),
            ("pinned on a file server", linked, History { may_be_as_pinned: true, ..bare }, Ours),
            ("pinned last", linked, History { pinned_ns: Some(40), ..bare }, Ours),
            ("renamed by the job", moved, History { is_handled: true, ..bare }, Ours),
            ("protected", Version { mode: 0o444, ..moved }, bare, Attributes),
            ("delivered by ln and rm", Version { links: 1, ..moved }, bare, Attributes),
            (
                "pinned by a process that has died",
                linked,
                History { pinned_ns: Some(20), ..bare },
                Attributes,
            ),
            ("pinned by two jobs", linked, History { has_other_name: true, ..pinned }, Attributes),
            ("put back by cp -p", moved, bare, Hidden),
            ("likewise, with two names", moved, History { has_other_name: true, ..bare }, Hidden),
            ("likewise, after a pin", linked, History { may_be_as_pinned: true, ..pinned }, Hidden),
            ("touched", Version { modified_ns: 40, ..moved }, History { is_handled: true, ..bare }, Written),
            ("lengthened within a tick", Version { size_bytes: 5, ..then }, History::default(), Written),
            ("replaced by a copy", Version { file: FileId(2), ..then }, History::default(), Written),
        ];
        for (what, now, history, change) in table {
            assert_eq!(then.compare(now, history), change, "{what}");
        }
    }
}
