//! Decides how each file of the snapshot comes back, and brings it back.
//!
//! A file is repaired in place only if nobody else may hold it. If an outsider has moved, edited or locked it, or a
//! lost machine may have writes to it in its cache, a new inode is built from the old one and the saved bytes.

use super::contents::{self, Use};
use super::names::Names;
use super::notice::Notice;
use super::ownership::Ownership;
use super::tails::Tails;
use super::verdict::Verdict;
use crate::RollbackError;
use crate::attributes::{Attributes, grant_to_owner};
use crate::disk::{self, unless_absent};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::parallel;
use crate::past::{Past, Successors};
use crate::record::{Entry, Name, Original};
use crate::recorder::pins::{self, open_copy};
use crate::records::Records;
use crate::search;
use crate::tree::Occupant;
use cutline_private::Anchor;
use rustix::fs::{Access, FileType};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// One file of the snapshot that the job has recorded.
pub(super) struct Plan {
    pub id: FileId,
    original: Original,
    /// The names that it is to have, of those that the journal knows.
    pub wanted: Vec<Name>,
    /// If it is a log, its size when it was judged.
    pub judged_log_bytes: Option<u64>,
    /// How its inode can be reached, if that still exists.
    source: Option<Source>,
    is_rebuilt: bool,
    /// The copy that was made when the job closed it is the base, and not the inode.
    uses_copy: bool,
    notice: Option<Notice>,
}

/// How far [`Plan::bring_back`] has come.
pub(super) enum Repair {
    /// The file has this path and this identity.
    Done(PathBuf, FileId),
    /// It is left to [`keep_theirs`].
    OfSharedLog(PathBuf, Verdict),
}

#[derive(Clone)]
enum Source {
    /// Its path changes as directories are moved back.
    Name(Name),
    Path(PathBuf),
}

impl Plan {
    /// One for each file, with nothing decided yet. `earlier` are the epochs before the snapshot that are still kept.
    pub(super) fn all(names: &mut Names, earlier: &[Records]) -> Result<Vec<Self>, RollbackError> {
        let mut wanted = BTreeMap::<_, Vec<Name>>::new();
        for (name, entry) in names.past.all_names().filter(|(name, _)| names.is_wanted(name.directory)) {
            if let Entry::File(id) = entry {
                wanted.entry(id).or_default().push(name);
            }
        }
        for (id, original) in &names.past.originals {
            let Some(original) = original.as_ref().filter(|it| it.attributes.kind() != FileType::Directory)
            else {
                continue;
            };
            match &original.home {
                Some(home) if names.past.entry(home).is_none() && names.is_wanted(home.directory) => {
                    wanted.entry(*id).or_default().push(home.clone());
                }
                // One that had been deleted by then, but was still open, is kept right for an earlier snapshot.
                None if original.name_count > 0
                    || earlier.iter().flat_map(|it| it.pins(*id)).any(|it| it.exists()) =>
                {
                    wanted.entry(*id).or_default();
                }
                _ => {}
            }
        }
        let is_unseen = |it: &&Name| names.tree.has(it.directory) && !names.tree.occupants.contains_key(it);
        let unseen = Vec::from_iter(wanted.values().flatten().filter(is_unseen));
        for (name, occupant) in unseen.iter().zip(parallel::map(&unseen, |it| names.occupant(it))?) {
            names.tree.occupants.extend(occupant.map(|it| ((*name).clone(), it)));
        }
        let plan = |(id, wanted)| {
            let original = names.past.original(id).cloned();
            let original =
                original.ok_or_else(|| RollbackError::Damaged(format!("file {id} has no record")))?;
            Ok(Self {
                id,
                original,
                wanted,
                judged_log_bytes: None,
                source: None,
                is_rebuilt: false,
                uses_copy: false,
                notice: None,
            })
        };
        wanted.into_iter().map(plan).collect()
    }

    pub(super) fn original(&self) -> &Original {
        &self.original
    }

    pub(super) fn attributes_mut(&mut self) -> &mut Attributes {
        &mut self.original.attributes
    }

    pub(super) fn has_unknown_names(&self) -> bool {
        self.original.name_count as usize > self.wanted.len()
    }

    fn size_bytes(&self) -> u64 {
        self.original.attributes.size_bytes
    }

    /// For messages.
    pub(super) fn path(&self, names: &Names) -> PathBuf {
        self.wanted.first().map_or_else(|| format!("file {}", self.id).into(), |name| names.final_path(name))
    }

    pub(super) fn source_path(&self, names: &Names) -> Option<PathBuf> {
        self.source.as_ref().map(|source| match source {
            Source::Name(name) => names.tree.path_of(name),
            Source::Path(path) => path.clone(),
        })
    }

    /// Looks for the inode: at `present`, the names of the job that lead to it, then at its pins, then nearby.
    pub(super) fn find_source(
        &mut self,
        names: &Names,
        present: &[Name],
        earlier: &[Records],
    ) -> io::Result<()> {
        let is_it = |path: &Path| Inode::open(path).is_ok_and(|it| it.is_some_and(|it| it.id == self.id));
        if !names.is_rehearsal {
            names.watch.lend_pin(self.id, names.past.epochs.last().expect("there is something to undo"))?;
        }
        let staying = present.iter().find(|name| self.wanted.contains(name)).cloned().map(Source::Name);
        let pin = || {
            names
                .past
                .epochs
                .iter()
                .chain(earlier)
                .flat_map(|it| it.pins(self.id))
                .chain(names.is_rehearsal.then(|| names.watch.pin_path(self.id)))
                .find(|it| is_it(it))
                .map(Source::Path)
        };
        self.source = staying.or_else(pin).or_else(|| present.first().cloned().map(Source::Name));
        let has_unknown_names = self.has_unknown_names();
        if self.source.is_none() && (has_unknown_names || !self.can_do_without_inode(names)?) {
            // Where the names that the job has removed were, before any directory is moved back.
            let present =
                self.wanted.iter().filter(|it| names.tree.has(it.directory)).map(|it| names.tree.path_of(it));
            let mut starts = present.chain([self.path(names)]);
            self.source =
                starts.find_map(|start| search::near(&start, |path, _| is_it(path))).map(Source::Path);
        }
        Ok(())
    }

    pub(super) fn open_copy(&self, names: &Names) -> io::Result<Option<(File, u64)>> {
        let aliases = names.past.aliases.get(&self.id).into_iter().flatten();
        let places = names.past.epochs.iter().flat_map(|it| aliases.clone().map(move |id| (it, *id)));
        let copy = places.clone().find_map(|(records, id)| open_copy(records, id).transpose()).transpose()?;
        if copy.is_some() || crate::NewNames::of(&names.watch.journal).copied_ns()?.is_none() {
            return Ok(copy);
        }
        Ok(places.flat_map(|(records, id)| records.pins(id)).find_map(|it| self.open_copied_pin(names, &it)))
    }

    /// In a copy of the whole directory, the pin is a copy of a file that the job has only named. It is compared
    /// with the snapshot's hash, as any input there is.
    fn open_copied_pin(&self, names: &Names, pin: &Path) -> Option<(File, u64)> {
        let (pin, epochs) = (Inode::open(&Anchor::private(pin).ok()?).ok()??, &names.past.epochs);
        let is_written = epochs.iter().any(|it| it.has_record_of_write(self.id));
        pin.status().ok().filter(|it| it.is_regular() && it.size_bytes() == self.size_bytes())?;
        (pin.id != self.id && !is_written).then_some((File::open(pin.magic_link()).ok()?, self.size_bytes()))
    }

    fn can_do_without_inode(&self, names: &Names) -> io::Result<bool> {
        let suffices =
            |kept_bytes| contents::is_restorable(&names.past, self.id, self.size_bytes(), kept_bytes);
        Ok(suffices(0) || self.open_copy(names)?.is_some_and(|(_, len_bytes)| suffices(len_bytes)))
    }

    /// Chooses between repairing and rebuilding, and fails if neither would be right. It changes nothing.
    pub(super) fn decide(
        &mut self,
        (journal, names, ownership): (&Journal, &Names, &Ownership),
        present: &[Name],
        verdict: &Verdict,
    ) -> Result<(), RollbackError> {
        let path = self.path(names);
        let failed = RollbackError::at::<io::Error>(&path);
        contents::each_saved(&names.past, self.id, self.size_bytes(), |_, _| Ok(())).map_err(&failed)?;
        let has_unknown_names = self.has_unknown_names();
        // The job's own changes of names have records, and after those the file still has a name or has been deleted.
        let is_at_home = |name: &Name| names.past.entry(name).is_some() || present.contains(name);
        self.notice = (!self.wanted.iter().all(is_at_home)).then(|| Notice::MadeAgain(path.clone()));

        let source = self.source_path(names);
        let Some(inode) = source.as_deref().map(Inode::open).transpose().map_err(&failed)?.flatten() else {
            if source.is_some() && self.original.name_count > 0 {
                return Err(super::taken_meanwhile(&path));
            }
            (self.is_rebuilt, self.uses_copy) = (true, true);
            return match self.can_do_without_inode(names).map_err(&failed)? {
                true if has_unknown_names && !self.wanted.is_empty() => {
                    Err(RollbackError::HardLinks(path.clone()))
                }
                true => Ok(()),
                false => Err(RollbackError::Missing(path.clone())),
            };
        };
        let status = inode.status().map_err(&failed)?;
        if !status.is_regular() || self.original.name_count == 0 {
            return Ok(());
        }
        let is_shared_log = matches!(verdict, Verdict::Shared { .. });
        let is_whole = is_shared_log
            || journal.excludes(&path)
            || contents::is_restorable(&names.past, self.id, self.size_bytes(), status.size_bytes());
        if *verdict == Verdict::Foreign || !is_whole {
            (self.is_rebuilt, self.uses_copy) = (true, true);
            let is_safe = !has_unknown_names && self.can_do_without_inode(names).map_err(&failed)?;
            return if is_safe { Ok(()) } else { Err(RollbackError::Edited(path.clone())) };
        }
        let needs_fence =
            inode.file_system.accepts_stale_writes() && ownership.was_left_open(self.id) && !is_shared_log;
        // A rehearsal has not searched for the other names.
        if has_unknown_names && (!needs_fence || names.is_rehearsal) {
            return Ok(());
        } else if has_unknown_names
            && journal.count_names(&inode).map_err(&failed)?.1 as usize > present.len()
        {
            return Err(RollbackError::NotFenced(path.clone()));
        }
        let known_links =
            present.len() + journal.count_pins(&inode, status.links()).map_err(&failed)? as usize;
        let is_moved = status.links() as usize > known_links && !(is_shared_log && self.notice.is_none());
        let (counts_readers, source) =
            (!ownership.was_left_open(self.id) && !inode.file_system.is_remote(), source.unwrap_or_default());
        // A reader on another machine cannot be seen, and a file that has grown is the kind that archivers read.
        let may_be_read = inode.file_system.accepts_stale_writes()
            && !ownership.is_log(self.id)
            && status.size_bytes() > self.size_bytes();
        // Some clients report a write's time only seconds after the close, and that would stamp the repaired file.
        let may_be_restamped = inode.file_system.accepts_stale_writes()
            && !inode.file_system.kind().has_prompt_times
            && ownership.has_written(self.id)
            && !is_shared_log;
        drop(inode);
        let others = match ownership.is_log(self.id) {
            _ if is_moved || needs_fence || !ownership.was_changed(self.id) => Use::None,
            true => (counts_readers && !is_shared_log && contents::is_being_read(&source)).into(),
            false => contents::find_use(&source, counts_readers).map_err(&failed)?,
        };
        if others == Use::Seen {
            self.notice = Some(Notice::InUse(path.clone()));
        }
        self.is_rebuilt = is_moved || needs_fence || others != Use::None || may_be_read || may_be_restamped;
        Ok(())
    }

    /// Has the file made anew.
    pub(super) fn rebuild(&mut self) {
        self.is_rebuilt = true;
    }

    /// A script may remove the name before it is this file's turn, and a power cut may have cost it its copy.
    pub(super) fn pin(&self, names: &Names) -> io::Result<()> {
        let (Some(Source::Name(name)), false) = (&self.source, self.uses_copy) else { return Ok(()) };
        let file = Inode::open(&names.tree.path_of(name))?.filter(|it| it.id == self.id);
        let records = names.past.epochs.last().expect("there is something to undo");
        match file.map(|it| pins::pin(records, &it)) {
            // Only the rollback would make room.
            Some(Err(error)) if !matches!(error.raw_os_error(), Some(libc::ENOSPC | libc::EDQUOT)) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Gives the inode a name that lasts while directories are moved and other names are cleared.
    pub(super) fn secure_source(&mut self, names: &mut Names) -> Result<(), RollbackError> {
        let directory = match &self.source {
            Some(Source::Name(name)) if !self.wanted.contains(name) => name.directory,
            Some(Source::Path(path)) if !path.starts_with(disk::parent(&names.own.directory)) => {
                // Only where the rollback has to write anyway, or the job could. The tree reaches up to the mount point.
                let may_write = |id: &FileId| {
                    names.tree.has(*id) && rustix::fs::access(names.tree.path(*id), Access::WRITE_OK).is_ok()
                };
                let homes = self.wanted.iter().filter_map(|name| names.nearest_found(name.directory));
                let mut above = homes.chain(names.past.names.keys().copied().filter(may_write));
                let device =
                    Occupant::at(path).map_err(RollbackError::at(path))?.map(|it| it.status.inode().0);
                let is_near = |id: &FileId| {
                    Occupant::at(&names.tree.path(*id))
                        .is_ok_and(|it| it.map(|it| it.status.inode().0) == device)
                };
                let Some(directory) = above.find(is_near) else { return Ok(()) };
                directory
            }
            _ => return Ok(()),
        };
        let temporary = names.temporary(directory, "held", self.id)?;
        let (from, to) = (self.source_path(names).unwrap_or_default(), names.tree.path_of(&temporary));
        // The new name must be durable before the last of the others goes.
        link((&from, self.id), names, &temporary)
            .and_then(|()| disk::sync(disk::parent(&to)))
            .map_err(RollbackError::at(&from))?;
        self.source = Some(Source::Name(temporary));
        Ok(())
    }

    /// Where the file is made anew, if it is.
    pub(super) fn temporary(&self, names: &Names) -> Option<Name> {
        let name = self.wanted.first().filter(|_| self.is_rebuilt)?;
        Some(names.temporary_name(name.directory, "new", self.id))
    }

    /// Gives the file its bytes and attributes, once the directories are in place and its [`temporary`](Self::temporary) is recorded.
    pub(super) fn bring_back(&self, names: &Names, verdict: &Verdict) -> Result<Repair, RollbackError> {
        (names.permit)()?;
        let path = self.path(names);
        let failed = RollbackError::at::<io::Error>(&path);
        names.claims.begin_repair(self.id).map_err(&failed)?;
        if let Some(temporary) = self.temporary(names) {
            let id = self.build(names, &temporary).map_err(&failed)?;
            return Ok(Repair::Done(names.tree.path_of(&temporary), id));
        }
        let source = self.source_path(names).ok_or_else(|| RollbackError::Missing(path.clone()))?;
        match self.grown_log(&source, verdict).map_err(&failed)?.as_ref().unwrap_or(verdict) {
            verdict @ Verdict::Shared { .. } => return Ok(Repair::OfSharedLog(source, verdict.clone())),
            _ => Inode::expect(&source, self.id).and_then(|it| self.restore(names, &it)).map_err(&failed)?,
        }
        Ok(Repair::Done(source, self.id))
    }

    /// Comes before `file` is given `name`.
    pub(super) fn announce(
        &self,
        names: &Names,
        name: &Name,
        file: (&Path, FileId),
    ) -> Result<(), RollbackError> {
        let adopted = names.watch.adopt(&names.tree.path_of(name), file);
        adopted.map_err(RollbackError::at(&self.path(names)))
    }

    /// Gives `file` the name, if it has that already or the name `is_free`.
    pub(super) fn give_name(
        &self,
        names: &Names,
        (name, is_free): (&Name, bool),
        file: (&Path, FileId),
    ) -> Result<(), RollbackError> {
        let path = self.path(names);
        let failed = RollbackError::at::<io::Error>(&path);
        if is_free {
            (names.permit)()?;
            names.claims.withdraw(name).and_then(|()| link(file, names, name)).map_err(&failed)?;
        }
        names.claims.renew(&names.past, (name, &names.tree.path_of(name)), file.1).map_err(&failed)
    }

    pub(super) fn notice(&self) -> Option<Notice> {
        self.notice.clone()
    }

    /// Whether it comes from one of its own names, or from the journal.
    pub(super) fn has_steady_source(&self, names: &Names) -> bool {
        match &self.source {
            Some(Source::Name(name)) => self.wanted.contains(name),
            Some(Source::Path(path)) => path.starts_with(disk::parent(&names.own.directory)),
            None => true,
        }
    }

    /// The verdict on a log that was all the job's own, if somebody has appended to it since it was judged.
    fn grown_log(&self, path: &Path, verdict: &Verdict) -> io::Result<Option<Verdict>> {
        let (Verdict::Own, Some(end)) = (verdict, self.judged_log_bytes) else { return Ok(None) };
        let shared =
            Verdict::Shared { theirs: Vec::new(), doubtful: Vec::new(), judged: self.size_bytes()..end };
        Ok((Status::fresh(path)?.size_bytes() > end).then_some(shared))
    }

    fn restore(&self, names: &Names, inode: &Inode) -> io::Result<()> {
        if self.original.attributes.kind() == FileType::RegularFile {
            let permit = || (names.permit)().map_err(io::Error::other);
            contents::restore(
                (&names.past, names.tails.as_ref()),
                (self.id, self.size_bytes()),
                inode,
                permit,
            )?;
        }
        self.original.attributes.apply(inode)
    }

    /// Makes the file anew at `name`, and returns its new identity.
    fn build(&self, names: &Names, name: &Name) -> io::Result<FileId> {
        let base = match self.source_path(names).filter(|_| !self.uses_copy) {
            Some(source) => Some(open_regardless(&Inode::expect(&source, self.id)?)?)
                .map(|file| (file, self.size_bytes())),
            None => self.open_copy(names)?,
        };
        if let Some((base, len_bytes)) = base.as_ref().filter(|_| !self.uses_copy) {
            Tails::watch(names.tails.as_ref(), (self.id, base), *len_bytes)?;
        }
        let (at, path) = (names.tree.anchor(name)?, &names.tree.path_of(name));
        unless_absent(fs::remove_file(&*at))?;
        let made = self.original.attributes.create(&at)?;
        if let Some((base, len_bytes)) = base {
            contents::copy_from(&base, len_bytes.min(self.size_bytes()), &made)?;
            if !self.uses_copy {
                Tails::check_copy(names.tails.as_ref(), (self.id, &base), &open_regardless(&made)?)?;
            }
        }
        self.restore(names, &made)?;
        let id = made.id;
        if self.original.attributes.kind() == FileType::RegularFile {
            disk::sync(path)?;
        }
        disk::sync(disk::parent(path))?;
        Successors::record(&names.own, self.id, id).map(|()| id)
    }
}

/// Where others' lines of a log are while it is rewritten. An interrupted attempt may have added an epoch, by pinning
/// the files again.
pub(super) fn theirs_path(past: &Past, id: FileId) -> PathBuf {
    let mut places = past.epochs.iter().map(|it| it.directory.join(format!("theirs.{id}")));
    places.clone().find(|it| it.exists()).or(places.next_back()).expect("there is something to undo")
}

/// Takes the job's bytes out of the log at `path`, whose name in the snapshot is `name`, if it has one.
pub(super) fn keep_theirs(
    names: &mut Names,
    id: FileId,
    path: &Path,
    name: Option<&Name>,
    verdict: &Verdict,
) -> Result<(), RollbackError> {
    let Verdict::Shared { theirs, doubtful, judged } = verdict else { return Ok(()) };
    names.claims.begin_repair(id).map_err(RollbackError::at(path))?;
    let saved = theirs_path(&names.past, id);
    let log = Inode::expect(path, id).map_err(RollbackError::at(path))?;
    let shown = name.map_or(path.into(), |name| names.tree.path_of(name));
    if let Some(name) = name.filter(|_| !doubtful.is_empty() && !saved.exists()) {
        names.open_up(name.directory)?;
        let name = names.aside_name(name)?;
        let aside = names.tree.path_of(&name);
        (names.tree.anchor(&name))
            .and_then(|at| {
                contents::write_once((&at, &aside), &log, || {
                    contents::read_ranges(names.tails.as_ref(), &log, doubtful)
                })
            })
            .map_err(RollbackError::at(&aside))?;
        names.notices.push(Notice::SetAside { path: shown.clone(), now: aside });
    }
    names.notices.extend((!theirs.is_empty()).then_some(Notice::LinesKept(shown)));
    contents::keep_theirs(&log, judged, theirs, (&saved, names.tails.as_ref()))
        .map_err(RollbackError::at(path))
}

/// The job may have made the file unreadable. It keeps that mode, since it may be somebody else's copy by now.
pub(super) fn open_regardless(inode: &Inode) -> io::Result<File> {
    let path = &inode.magic_link();
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            let permissions = fs::metadata(path)?.permissions();
            let opened = grant_to_owner(inode).and_then(|()| File::open(path));
            fs::set_permissions(path, permissions).and(opened)
        }
        opened => opened,
    }
}

/// Where no link can be made, as to a colleague's file, the name is moved instead.
fn link((from, file): (&Path, FileId), names: &Names, to: &Name) -> io::Result<()> {
    let is_source = |it: &&Name| names.tree.has(it.directory) && names.tree.path_of(it) == from;
    let (claimed, name) = (names.claims.names_of(file).find(is_source), to);
    let (from, to) = (&*Anchor::unchecked(from)?, &*names.tree.anchor(to)?);
    Inode::expect(from, file)?;
    match fs::hard_link(from, to) {
        Err(error) if matches!(error.raw_os_error(), Some(libc::EPERM | libc::EOPNOTSUPP)) => {
            claimed.map_or_else(|| fs::rename(from, to), |it| super::deletion::rename(names, it, name))
        }
        result => result,
    }
}
