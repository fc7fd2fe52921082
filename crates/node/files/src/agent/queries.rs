//! What a file manager tells the node about a block's files, so that the node can check its inputs.

use super::disk::Disk;
use super::file_manager::FileManager;
use super::originals::Originals;
use super::{outputs, undo_log};
use crate::page::{Note, OpenFile, OpenFor, Use};
use crate::places::{Domain, Role, medium_at};
use crate::real_temporary::write_note;
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::View;
use cutline_undo::changes::Handling;
use cutline_undo::disk::parent;
use cutline_undo::identity::{FileId, Inode, Medium, RawPath, moved};
use cutline_undo::reads::Doubts;
use rustix::fd::AsFd;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

#[derive(Default)]
pub struct ChangedPaths {
    /// Each stands for what lies below it too.
    pub trees: BTreeSet<PathBuf>,
    /// These may hold other people's files.
    pub directories: BTreeSet<PathBuf>,
}

impl FileManager {
    /// The named files that the ranks of `block` had open or mapped when they cut for `epoch`.
    pub fn open_files(&self, block: Block, epoch: Epoch) -> io::Result<Vec<OpenFile>> {
        let mut all = Vec::new();
        for (rank, attached) in self.roster().ranks.iter().filter(|(_, attached)| attached.block == block) {
            match Note::OpenFiles.read::<(Epoch, Vec<OpenFile>)>(attached.fd.as_fd()) {
                Ok((cut, files)) if cut == epoch => all.extend(files),
                _ => return Err(io::Error::other(format!("rank {rank} has not cut for snapshot {epoch}"))),
            }
        }
        Ok(all)
    }

    /// Those of them that the ranks will go on to read, and are not writing. It does not matter who has made them.
    pub fn open_inputs(&self, block: Block, epoch: Epoch) -> io::Result<Vec<OpenFile>> {
        let mut open = self.open_files(block, epoch)?;
        let written =
            BTreeSet::from_iter(open.iter().filter(|it| it.purpose == OpenFor::Writing).map(|it| it.file));
        open.retain(|it| it.purpose != OpenFor::Other && !written.contains(&it.file));
        let changed = self.changed_since(epoch, &open.iter().map(|it| it.file).collect())?;
        open.retain(|it| !changed.contains(&it.file));
        Ok(open)
    }

    /// Those of `files` that the job has come to change since the cut of `epoch`. A rank that cuts late has seen what
    /// the others have written after their cuts, so such a file is left to the journal.
    pub fn changed_since(&self, epoch: Epoch, files: &BTreeSet<FileId>) -> io::Result<BTreeSet<FileId>> {
        let mut changed = BTreeSet::new();
        for (_, journal) in self.layout.journals() {
            changed.extend(journal.recorded_from(epoch, files)?);
        }
        Ok(changed)
    }

    /// Whether the file at `path` is what one or more rollbacks have made of `original`.
    pub fn is_rebuilt(&self, path: &Path, original: FileId) -> io::Result<bool> {
        let Some(now) = Inode::open(path)? else { return Ok(false) };
        for (_, journal) in self.layout.journals().filter(|_| now.id != original) {
            if journal.successor_of(original)? == now.id {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Likewise, of whichever file.
    pub fn is_made_by_rollback(&self, path: &Path) -> io::Result<bool> {
        let Some(now) = Inode::open(path)? else { return Ok(false) };
        for (_, journal) in self.layout.journals() {
            if journal.is_successor(now.id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a rollback has given that file its name back.
    pub fn is_put_back(&self, path: &Path) -> io::Result<bool> {
        let Some(now) = Inode::open(path)? else { return Ok(false) };
        self.layout.journals().try_fold(false, |is, (_, journal)| Ok(is || journal.has_put_back(now.id)?))
    }

    /// The directories on this machine's own disks in which the job may have inputs.
    pub fn own_directories(&self) -> Vec<PathBuf> {
        let own = self.layout.directories.iter().filter(|directory| !directory.role.is_temporary());
        own.map(|directory| directory.path.to_path_buf()).collect()
    }

    /// Tells the journals in [those](Self::own_directories) from any others, also from later ones at the same paths.
    pub fn own_journals(&self) -> io::Result<Vec<Option<FileId>>> {
        let own = self.layout.directories.iter().filter(|directory| !directory.role.is_temporary());
        own.map(|it| Ok(Inode::open(&it.journal().directory)?.map(|it| it.id))).collect()
    }

    /// Whether each of them would show that the job has used it, if its journal and the node's directory were deleted.
    pub fn are_own_directories_marked(&self) -> bool {
        let mut own = self.layout.directories.iter().filter(|directory| !directory.role.is_temporary());
        own.all(|it| self.first_use(it).is_marked())
    }

    /// Whether another machine would have another file at `path`, or at what that links to.
    pub fn is_on_own_disk(&self, path: &Path) -> bool {
        let Some(path) = path.ancestors().find_map(|it| moved(path, it, &it.canonicalize().ok()?)) else {
            return false;
        };
        let medium = path.ancestors().find_map(|it| medium_at(it).ok()).unwrap_or(Medium::Unknown);
        let domain = self.layout.domain(&path, medium);
        // The inputs in the real `$TMPDIR` are checked as shared ones are.
        domain != Domain::Shared && !self.layout.is_real_temporary(domain)
    }

    /// Whether `path` is excluded, is one of cutline's hidden files, or lies in a block's `$TMPDIR`.
    pub fn is_no_input(&self, path: &Path) -> bool {
        // The second is how a `$TMPDIR` and the link to it are named.
        let ours = [".cutline".into(), format!("cutline-{}", self.places.job)];
        let is_ours = |part: &OsStr| ours.iter().any(|it| part.as_encoded_bytes().starts_with(it.as_bytes()));
        self.layout.excludes(path) || path.iter().any(is_ours)
    }

    /// Has a rollback void the reads by which `block` has met those `doubts`. They are all about this machine's own disks.
    pub fn store_doubts(&self, incarnation: Incarnation, block: Block, doubts: &Doubts) -> io::Result<()> {
        let mut own = self.layout.journals().filter(|(domain, _)| *domain != Domain::Shared);
        own.try_for_each(|(_, journal)| doubts.store(&journal, incarnation, block))
    }

    /// Has the ranks of this incarnation list the paths that they use. This comes before they are attached.
    pub fn list_uses(&self) {
        self.roster().lists_uses = true;
    }

    /// What the ranks of `block` have listed, each rank's in order.
    pub fn uses(&self, block: Block) -> io::Result<Vec<Use>> {
        self.roster().uses(block)
    }

    /// All paths in this machine's own directories that the job or its commands have changed so far. What lies below a directory that
    /// has been made or renamed need not be listed.
    pub fn changed_paths(&self) -> io::Result<ChangedPaths> {
        let (incarnation, mut paths) = (self.roster().incarnation, BTreeSet::new());
        let mut directories = BTreeSet::new();
        for directory in self.layout.directories.iter().filter(|directory| !directory.role.is_temporary()) {
            let (journal, disk) = (directory.journal(), Disk::of(&directory.journal()));
            let mut listed = Vec::new();
            for block in disk.running(incarnation)? {
                // Another node may be changing the notes of its own blocks.
                let is_ours = self.roster().blocks.contains_key(&block);
                let note = if is_ours {
                    self.commanded(directory, block)?
                } else {
                    self.commanded_so_far(directory, block)?
                };
                listed.extend(note.paths().map(|path| directory.path.join(path)));
                let changes = undo_log::changes(&journal, incarnation, block, Epoch(0)..Epoch(u64::MAX))?;
                paths.extend(
                    changes.names.into_iter().chain(changes.modified.into_iter().filter(|it| !it.is_dir())),
                );
            }
            // Afterwards, since a commit drops records only once this list has their paths.
            let originals = Originals::read(&disk)?;
            for path in originals.paths().map(|path| directory.path.join(path)).chain(listed) {
                if path.is_dir() { &mut directories } else { &mut paths }.insert(path);
            }
        }
        Ok(ChangedPaths { trees: paths, directories })
    }

    /// False if a rollback to `cut` is known not to leave `file` at `path`.
    pub fn may_be_rolled_back_to(&self, path: &Path, file: FileId, cut: Epoch) -> bool {
        let incarnation = self.roster().incarnation;
        let mut views = self.layout.journals().map(|(_, it)| View::at(it, incarnation, cut));
        views.any(|mut view| view.identify(path).map_or(true, |found| found == Some(file)))
    }

    /// Whether the job is known to have pointed `path` elsewhere in one of the `epochs`, by a link or a directory that holds one.
    pub fn has_rerouted(&self, path: &Path, epochs: Range<Epoch>) -> bool {
        self.layout
            .journals()
            .any(|(_, journal)| journal.has_rerouted(path, epochs.clone()).is_ok_and(|it| it))
    }

    /// Those of `paths` that are known to have led to no file at `cut`, or that lead to none now.
    pub fn absent_at_cut(&self, mut paths: Vec<PathBuf>, cut: Epoch) -> Vec<PathBuf> {
        let incarnation = self.roster().incarnation;
        let mut views = Vec::from_iter(self.layout.journals().map(|(_, it)| View::at(it, incarnation, cut)));
        // A file that cannot be looked up stays an input, which at worst stops a new command.
        let mut is_absent = |real: io::Result<PathBuf>| match real {
            Ok(real) => views.iter_mut().any(|view| matches!(view.identify(&real), Ok(None))),
            Err(error) => matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory),
        };
        paths.retain(|path| {
            let unfollowed =
                parent(path).canonicalize().map(|it| it.join(path.file_name().unwrap_or_default()));
            is_absent(unfollowed) || (path.is_symlink() && is_absent(path.canonicalize()))
        });
        paths
    }

    /// A directory in each shared file system in which the job has made, or begun, a change that a rollback would undo.
    pub fn changed_file_systems(&self) -> io::Result<BTreeSet<PathBuf>> {
        self.layout.journal(Domain::Shared).map_or(Ok(BTreeSet::new()), |journal| journal.roots())
    }

    /// Whether `block` has been loaded into other directories than it was saved in. None if it has none.
    pub fn has_arrived(&self, block: Block) -> Option<bool> {
        self.roster().blocks.get(&block)?.has_arrived
    }

    /// For a block that has arrived: the paths that are in doubt on the machine `node`, for the next restore of `epoch`.
    pub fn note_doubted(
        &self,
        (block, epoch): (Block, Epoch),
        node: u32,
        paths: &BTreeSet<RawPath>,
    ) -> io::Result<()> {
        let Some(note) = self.doubted_note(block, epoch) else { return Ok(()) };
        let incarnation = self.roster().incarnation;
        self.permit(incarnation)?;
        write_note(&note, &((incarnation.next(), node, self.own_journals()?), paths))
    }

    /// What the restore just before this one has [noted](Self::note_doubted) in these very directories.
    pub fn last_doubted(&self, (block, epoch): (Block, Epoch), node: u32) -> Option<BTreeSet<RawPath>> {
        let bytes = cutline_private::read_file(&self.doubted_note(block, epoch)?).ok()?;
        let (meant_for, paths): ((Incarnation, u32, Vec<Option<FileId>>), _) =
            postcard::from_bytes(&bytes).ok()?;
        let incarnation = self.roster().incarnation;
        (meant_for == (incarnation, node, self.own_journals().ok()?)).then_some(paths)
    }

    fn doubted_note(&self, block: Block, epoch: Epoch) -> Option<PathBuf> {
        let first = self.layout.directories.iter().find(|directory| !directory.role.is_temporary())?;
        Some(Disk::of(&first.journal()).path.join(format!("doubted.{epoch}.{block}")))
    }

    /// Whether the job has changed `path` in the real `$TMPDIR`, and its files there have come from the pieces of `epoch`.
    pub fn has_arrived_in_temporary(&self, epoch: Epoch) -> io::Result<impl Fn(&Path) -> bool> {
        let mut arrived = None;
        if let Some(directory) = self.layout.directory(&Role::RealTemporary) {
            let disk = Disk::of(&directory.journal());
            if disk.has_any_arrived(epoch)? {
                arrived = Some((&*directory.path, Originals::read(&disk)?));
            }
        }
        Ok(move |path: &Path| {
            arrived
                .as_ref()
                .is_some_and(|(root, changed)| path.strip_prefix(root).is_ok_and(|it| changed.has(it)))
        })
    }

    /// Whether a file that `block` had open has just been made from its piece.
    pub fn was_placed(&self, block: Block, path: &Path) -> bool {
        self.roster().blocks.get(&block).is_some_and(|it| it.placed.contains(path))
    }

    /// What the job had done to each file by its last snapshot.
    pub fn handled_files(&self) -> io::Result<BTreeMap<FileId, Handling>> {
        let lists = outputs::journals(&self.layout).map(|(_, it)| outputs::handled(&it));
        let all = BTreeSet::from_iter(lists.collect::<io::Result<Vec<_>>>()?.into_iter().flatten());
        Ok(all.into_iter().collect())
    }

    /// Where the real `$TMPDIR` was when `block` was saved, and where it is now, if those differ.
    pub fn moved_temporary(&self, block: Block) -> Option<(PathBuf, &Path)> {
        let now = &*self.layout.directory(&Role::RealTemporary)?.path;
        let former = self.roster().blocks.get(&block)?.former_roots.get(&Role::RealTemporary)?.clone();
        (former != now).then_some((former, now))
    }

    /// Where a file is on this machine that was at `path` when `block` was saved.
    pub fn relocate(&self, block: Block, path: &Path) -> PathBuf {
        let roster = self.roster();
        let former = roster.blocks.get(&block).into_iter().flat_map(|files| &files.former_roots);
        let around =
            former.filter(|(_, root)| path.starts_with(root)).max_by_key(|(_, it)| it.as_os_str().len());
        let moved = around.and_then(|(role, root)| moved(path, root, &self.layout.directory(role)?.path));
        moved.unwrap_or_else(|| path.into())
    }
}
