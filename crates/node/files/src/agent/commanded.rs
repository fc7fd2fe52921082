//! What the commands of `cutline after-commit` have changed in a machine's own directories. It travels with their block.
//!
//! A command runs without the library, so its changes are found by comparing a directory with what it held before. They are
//! noted in the directory's journal, since no rollback undoes them and a restored block has to learn of them again.

use super::adopted::{Adopted, Version, hash_of_link};
use super::carried::{Carried, inside};
use super::disk::Disk;
use super::file_manager::FileManager;
use super::saving::LAST_CUT;
use super::undo_log::{self, numbered, sync_path, unless_absent};
use crate::places::{Directory, Domain, HIDDEN_PREFIX};
use cutline_protocol::after_commit::CallId;
use cutline_protocol::{Block, Epoch};
use cutline_undo::identity::{Medium, RawPath, Status};
use rustix::fs::FileType;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

const KIND: &str = "commanded";

/// For one block in one directory. Its paths are relative to that.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Commanded {
    /// Each with whether something was there before the job.
    paths: BTreeMap<RawPath, (bool, Adopted)>,
    /// The newest call, and whether it has changed anything.
    call: Option<CallId>,
    has_changed: bool,
    /// While it runs, or if it was cut short: what the directory held at the last look.
    before: Option<Stamps>,
    /// Likewise the time at which it began, and the hashes that were known then of what does not travel.
    began_ns: u64,
    hashes: BTreeMap<RawPath, u128>,
    /// The files that others were writing when it began, such as the job's own log.
    others: BTreeSet<RawPath>,
}

/// A file's mode, inode, size and time. The journal's links move the time of change, so that is left out.
type Stamp = (u32, u64, u64, u64);
type Stamps = BTreeMap<RawPath, Stamp>;

/// The notes that could not be written, by their paths. A command may be just what makes room on a full disk.
#[derive(Default)]
pub(super) struct Unwritten(Mutex<BTreeMap<PathBuf, Commanded>>);

impl Unwritten {
    /// Held while any note is changed.
    fn lock(&self) -> MutexGuard<'_, BTreeMap<PathBuf, Commanded>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Commanded {
    pub(super) fn has(&self, path: &Path) -> bool {
        self.paths.contains_key(path)
    }

    pub(super) fn paths(&self) -> impl Iterator<Item = &Path> {
        self.paths.keys().map(|it| &**it)
    }

    /// The paths at which there was nothing before the job.
    pub(super) fn made(&self) -> impl Iterator<Item = &RawPath> {
        self.paths.iter().filter(|(_, (is_input, _))| !is_input).map(|(path, _)| path)
    }

    pub(super) fn add_to(&self, carried: &mut Carried) {
        for (path, (is_input, adopted)) in &self.paths {
            if carried.paths.insert(path.clone()) {
                carried.inputs.extend(is_input.then(|| path.clone()));
                carried.adopted.insert(path.clone(), adopted.clone());
            } else if let Some(known) = carried.adopted.get_mut(path) {
                known.since_ns = adopted.since_ns;
            }
        }
    }
}

impl FileManager {
    /// If so, a command must be kept still while a block's files are saved.
    pub fn carries_changes_of_commands(&self) -> bool {
        self.carried_directories().next().is_some()
    }

    /// Comes before the command of `call` starts. The node itself writes the ranks' output below `logs`. `known_hash`
    /// gives that of an input without reading it.
    pub fn begin_command(
        &self,
        block: Block,
        call: CallId,
        logs: Option<&Path>,
        known_hash: impl Fn(&Path) -> Option<u128>,
    ) -> io::Result<()> {
        self.carried_directories().try_for_each(|(domain, directory)| {
            // If this fails, the run at worst stops for a file that the command takes.
            let _ = directory.journal().end_guard_on_chance();
            self.change_note(directory, block, |note| {
                if note.call.replace(call) != Some(call) {
                    // The last call has come to count, so a snapshot has all that it has done.
                    let is_there = |path: &Path| Status::at(&directory.path.join(path)).is_ok();
                    note.paths.retain(|path, (is_input, _)| *is_input || is_there(path));
                    note.has_changed = false;
                }
                let mut others = files_being_written();
                others.extend(logs.and_then(|it| it.canonicalize().ok()));
                note.others = inside(&directory.path, &others).iter().map(RawPath::from).collect();
                // Files get their times from this clock.
                let now = rustix::time::clock_gettime(rustix::time::ClockId::RealtimeCoarse);
                note.began_ns = now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64;
                let stamps = self.take_stamps(domain, directory);
                let carried = self
                    .roster()
                    .blocks
                    .get(&block)
                    .and_then(|it| Some(it.directories.get(&directory.role)?.paths.clone()))
                    .unwrap_or_default();
                let hash = |(name, (mode, ..)): (&RawPath, &Stamp)| {
                    let path = directory.path.join(&**name);
                    let hash = match FileType::from_raw_mode(*mode) {
                        FileType::RegularFile => known_hash(&path),
                        _ => hash_of_link(&path),
                    };
                    Some((name.clone(), hash?))
                };
                note.hashes = stamps.iter().filter(|it| !carried.contains(it.0)).filter_map(hash).collect();
                note.before = Some(stamps);
            })
            .map(drop)
        })
    }

    /// Comes when it has ended in any way. True if it has changed files that only the next snapshot will have.
    pub fn end_command(&self, block: Block) -> io::Result<bool> {
        self.carried_directories().try_fold(false, |has_changed, (_, directory)| {
            Ok(self
                .change_note(directory, block, |note| (note.before, note.hashes) = Default::default())?
                .has_changed
                || has_changed)
        })
    }

    /// All that the block's commands have changed until now.
    pub(super) fn commanded(&self, directory: &Directory, block: Block) -> io::Result<Commanded> {
        match self.commanded_so_far(directory, block)? {
            note if note.before.is_none() => Ok(note),
            _ => self.change_note(directory, block, |_| ()),
        }
    }

    /// Likewise, as of the last look at the directory.
    pub(super) fn commanded_so_far(&self, directory: &Directory, block: Block) -> io::Result<Commanded> {
        Self::read_note(&note_path(directory, block), &self.unwritten.lock())
    }

    /// The notes of the blocks that are to leave `directory`.
    pub(super) fn commanded_by_others(
        &self,
        directory: &Directory,
        staying: &BTreeSet<Block>,
    ) -> io::Result<Vec<(Block, Commanded)>> {
        let noted = numbered(&Disk::of(&directory.journal()).path, KIND)?;
        let blocks = BTreeSet::from_iter(noted.iter().map(|(number, _)| Block(*number as u32)));
        let read = |it: &Block| Ok((*it, self.commanded_so_far(directory, *it)?));
        blocks.difference(staying).map(read).collect()
    }

    pub(super) fn forget_commanded(&self, directory: &Directory, block: Block) -> io::Result<()> {
        let path = note_path(directory, block);
        self.unwritten.lock().remove(&path);
        unless_absent(fs::remove_file(&path)).and_then(|_| sync_path(undo_log::parent(&path)))
    }

    fn carried_directories(&self) -> impl Iterator<Item = (Domain, &Directory)> {
        self.layout.travelling().filter(|(_, it)| !it.role.is_temporary())
    }

    /// Brings the note up to date first.
    fn change_note(
        &self,
        directory: &Directory,
        block: Block,
        change: impl FnOnce(&mut Commanded),
    ) -> io::Result<Commanded> {
        let (path, mut unwritten) = (note_path(directory, block), self.unwritten.lock());
        let mut note = Self::read_note(&path, &unwritten)?;
        self.compare(directory, block, &mut note);
        change(&mut note);
        match write_note(&path, &note) {
            Ok(()) => unwritten.remove(&path),
            Err(_) => unwritten.insert(path, note.clone()),
        };
        Ok(note)
    }

    fn read_note(path: &Path, unwritten: &BTreeMap<PathBuf, Commanded>) -> io::Result<Commanded> {
        if let Some(note) = unwritten.get(path) {
            return Ok(note.clone());
        }
        let bytes = unless_absent(cutline_private::read_file(path))?;
        bytes.map_or(Ok(Commanded::default()), |it| postcard::from_bytes(&it).map_err(io::Error::other))
    }

    fn compare(&self, directory: &Directory, block: Block, note: &mut Commanded) {
        let Some(before) = note.before.take() else { return };
        let Some((domain, _)) = self.carried_directories().find(|it| it.1.role == directory.role) else {
            return;
        };
        let now = self.take_stamps(domain, directory);
        let (incarnation, blocks) = {
            let roster = self.roster();
            (roster.incarnation, roster.blocks.clone())
        };
        let carried = |it: &Block| blocks.get(it).and_then(|it| it.directories.get(&directory.role));
        let journal = directory.journal();
        // If a commit is just removing these records, a change of the job's is carried as the command's too.
        let changed_by = |blocks: &BTreeSet<Block>, first: Epoch| {
            let read = |it: &Block| undo_log::changes(&journal, incarnation, *it, first..LAST_CUT).ok();
            let all = blocks.iter().filter_map(read).flat_map(|it| [it.names, it.modified]);
            BTreeSet::from_iter(all.flat_map(|it| inside(&directory.path, &it)))
        };
        let peers = carried(&block).map_or([block].into(), |it| &it.peers | &[block].into());
        let (floor, unsaved_from) =
            (journal.floor().unwrap_or_default(), blocks.get(&block).map_or(Epoch(0), |it| it.next_epoch));
        let (the_jobs, still_to_be_carried) = (changed_by(&peers, floor), changed_by(&peers, unsaved_from));
        let neighbours = &BTreeSet::from_iter(blocks.keys().copied()) - &peers;
        let theirs = changed_by(&neighbours, floor);
        let is_neighbours = |path: &Path| {
            path.ancestors().any(|it| theirs.contains(it))
                || neighbours.iter().filter_map(carried).any(|it| it.paths.contains(path))
        };
        for path in before.keys().chain(now.keys()).filter(|it| before.get(*it) != now.get(*it)) {
            let is_others = path.ancestors().any(|it| note.others.contains(it));
            if is_others || still_to_be_carried.contains(&**path) || is_neighbours(path) {
                continue;
            }
            let is_input =
                before.contains_key(path) && carried(&block).is_none_or(|it| !it.paths.contains(path));
            let version = |&(mode, _, size_bytes, modified_ns): &Stamp| Version {
                mode,
                size_bytes,
                modified_ns,
                hash: note.hashes.get(path).copied(),
            };
            let adopted = Adopted { since_ns: 0, outdated: Vec::from_iter(before.get(path).map(version)) };
            note.paths.entry(path.clone()).or_insert((is_input, adopted)).1.since_ns = note.began_ns;
            note.has_changed |= !the_jobs.contains(&**path);
        }
        note.before = Some(now);
    }

    /// What cannot be read is left out.
    fn take_stamps(&self, domain: Domain, directory: &Directory) -> Stamps {
        let device = Status::at(&directory.path).map(|it| it.inode().0).ok();
        let (mut stamps, mut pending) = (Stamps::new(), vec![PathBuf::new()]);
        while let Some(top) = pending.pop() {
            for entry in fs::read_dir(directory.path.join(&top)).into_iter().flatten().flatten() {
                let (path, name) = (entry.path(), top.join(entry.file_name()));
                let travels = !entry.file_name().as_encoded_bytes().starts_with(HIDDEN_PREFIX.as_bytes())
                    && !self.layout.excludes(&path)
                    && !self.layout.reserved().contains(&path)
                    && self.layout.domain(&path, Medium::Attached) == domain;
                let status = travels.then(|| Status::at(&path).ok()).flatten();
                let Some(it) = status.filter(|it| it.kind() != FileType::Socket) else { continue };
                if !it.is_directory() {
                    stamps
                        .insert((&name).into(), (it.mode(), it.inode().1, it.size_bytes(), it.modified_ns()));
                } else if Some(it.inode().0) == device {
                    stamps.insert((&name).into(), (it.mode(), 0, 0, 0));
                    pending.push(name);
                }
            }
        }
        stamps
    }
}

fn note_path(directory: &Directory, block: Block) -> PathBuf {
    Disk::of(&directory.journal()).path.join(format!("{KIND}.{block}"))
}

fn write_note(path: &Path, note: &Commanded) -> io::Result<()> {
    let (draft, bytes) =
        (path.with_added_extension("new"), postcard::to_stdvec(note).map_err(io::Error::other)?);
    let mut file = cutline_private::create_file(&draft)?;
    file.write_all(&bytes).and_then(|()| file.sync_data())?;
    fs::rename(&draft, path).and_then(|()| sync_path(undo_log::parent(path)))
}

/// By any process that this user may look into.
fn files_being_written() -> BTreeSet<PathBuf> {
    let entries = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let descriptors = entries("/proc".into()).flat_map(|process| entries(process.join("fd")));
    let may_write =
        |link: &PathBuf| link.symlink_metadata().is_ok_and(|it| it.permissions().mode() & 0o200 != 0);
    descriptors.filter(may_write).filter_map(|link| link.read_link().ok()).collect()
}
