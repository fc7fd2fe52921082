//! Keeps a block that has moved, or has been given company, from using the work of [`Strangers`].
//!
//! The program expects what it would have found on the machine where it began. Most ranks never have strangers,
//! and then all this costs one load.

use super::state::{State, journal_fd, page};
use super::turn::{self, Stall, Target};
use super::{hooks, known};
use crate::identity::{Medium, identify, is_folder, kernel_name};
use crate::journal::bookmark::Bookmark;
use crate::journal::head::Head;
use crate::page::Note;
use crate::places::{Domain, medium_at};
use crate::strangers::{Deed, Strangers};
use rustix::fd::{AsRawFd, RawFd};
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

#[derive(Default)]
pub(super) struct Lookout {
    edition: u64,
    strangers: Strangers,
    bookmarks: [Bookmark; 3],
}

fn is_needed() -> bool {
    page().strangers_edition.load(SeqCst) != 0
}

/// Runs `work`, unless one of `targets` is a stranger's. If `replaces_last`, that one is not looked at but written anew,
/// which is how the outputs of an earlier run are overwritten.
pub(super) fn guard(
    targets: &[Target],
    replaces_last: bool,
    work: impl FnOnce() -> Result<isize, Stall>,
) -> Result<isize, Stall> {
    if !is_needed() {
        return work();
    }
    let has_neighbours = !State::lock().strangers()?.neighbours.is_empty();
    let targets = &targets[..targets.len() - usize::from(replaces_last && !has_neighbours)];
    // Only a neighbour can change a file that is open already.
    let matters = |target: &&Target| match target {
        Target::Fd(fd) => has_neighbours && known::subject(*fd).is_some_and(|it| it.domain.travels()),
        Target::Path(..) => true,
    };
    let vet_all = || targets.iter().filter(matters).try_for_each(|target| vet(*target));
    vet_all()?;
    let result = work()?;
    if has_neighbours {
        vet_all()?;
    }
    Ok(result)
}

fn vet(target: Target) -> io::Result<()> {
    let (file, mut paths) = turn::locate(target);
    // As it is spelt too, since a link on the way may be a stranger's.
    if let Target::Path(folder, path) = target {
        let start = if folder == libc::AT_FDCWD {
            std::env::current_dir()
        } else {
            kernel_name(known::borrow(folder))
        };
        paths.extend(start.map(|start| start.join(super::place::as_path(path))));
    }
    let mut state = State::lock();
    let strangers = state.strangers()?;
    let is_changed = file.is_some_and(|file| strangers.files.contains(&file));
    paths.iter().find(|path| is_changed || strangers.bar(path)).inspect(|path| refuse(path));
    Ok(())
}

/// For what is used without a call that names it: the files that were `open` at the cut, and those that are mapped.
pub(super) fn vet_held(state: &mut State, open: impl Iterator<Item = RawFd>) -> io::Result<()> {
    if !is_needed() {
        return Ok(());
    }
    let mapped = state.mapped.keys().filter_map(|file| state.handles.get(file)).map(AsRawFd::as_raw_fd);
    let (held, strangers) = (open.chain(mapped).collect::<Vec<_>>(), state.strangers()?);
    for fd in held.into_iter().map(known::borrow) {
        let path = kernel_name(fd)?;
        if strangers.files.contains(&identify(fd)?) || strangers.bar(&path) {
            refuse(&path);
        }
    }
    Ok(())
}

/// The names that a listing of `folder` has to leave out.
pub(super) fn hidden_in(folder: RawFd) -> io::Result<BTreeSet<OsString>> {
    if !is_needed() {
        return Ok(BTreeSet::new());
    }
    let (folder, mut state, mut hidden) =
        (kernel_name(known::borrow(folder))?, State::lock(), BTreeSet::new());
    // Any other kind may be shared without our knowing.
    let is_attached = medium_at(&folder).is_ok_and(|it| it == Medium::Attached);
    for (path, deed) in state.strangers()?.deeds_in(&folder) {
        match deed {
            Deed::Changed => {}
            Deed::Made if is_folder(path) => {}
            Deed::Made if is_attached => hidden.extend(path.file_name().map(OsString::from)),
            Deed::Made | Deed::Moved => refuse(path),
        }
    }
    Ok(hidden)
}

fn refuse(path: &Path) {
    (hooks().doubt)(&format!(
        "uses {}, which a block from another machine has made, changed or removed on this one; run again with a \
         new machine for each block, or, if every machine sees that folder, name it with --shared",
        path.display()
    ));
}

impl State {
    /// As of this moment.
    fn strangers(&mut self) -> io::Result<&Strangers> {
        loop {
            let edition = page().strangers_edition.load(SeqCst);
            if edition != self.lookout.edition {
                // It is not whole while the agent writes the next.
                let Ok(strangers) = Note::Strangers.read::<Strangers>(journal_fd()) else {
                    turn::nap_ns(100_000);
                    continue;
                };
                let bookmarks = [Bookmark::at_start_of(strangers.next_epoch); 3];
                self.lookout = Lookout { edition, strangers, bookmarks };
            }
            for domain in [Domain::Working, Domain::Local] {
                let Some(scribe) = &self.scribes[domain as usize] else { continue };
                let bookmark = &mut self.lookout.bookmarks[domain as usize];
                if bookmark.is_behind(&scribe.life)? {
                    for record in bookmark.read_on(&scribe.life, &Head::in_order(&scribe.life)?)? {
                        self.lookout.strangers.take_in(&self.settings.layout, domain, &record);
                    }
                }
            }
            // A commit drops records only once a later edition has taken them in.
            if page().strangers_edition.load(SeqCst) == edition {
                return Ok(&self.lookout.strangers);
            }
        }
    }
}
