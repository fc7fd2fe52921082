//! Which journal protects which file.
//!
//! A journal must share the fate of its files, and everybody who changes a file must use the same journal. So each
//! directory whose files travel with their ranks has a journal inside it. Nodes that turn out to see the same
//! directory then share its journal too, without anybody having to know.

use crate::real_temporary::RealTemporary;
use crate::reserved::Reserved;
use cutline_protocol::moves::Moves;
use cutline_protocol::{Block, Epoch, Incarnation, JobId, Secret};
use cutline_undo::identity::{Medium, RawPath, Status, check_lasting_identities, hash_path, moved};
use cutline_undo::{Journal, RollbackError};
use rustix::fs::{Access, Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::io;
use std::path::{Path, PathBuf};

/// How the name of a journal begins when it lies among the job's files.
pub(crate) const HIDDEN_PREFIX: &str = ".cutline-";

/// Where a job keeps its files, and what the user has said about them.
#[derive(Clone, Debug, Default)]
pub struct Places {
    /// Its number, or what stands for that since it has been moved.
    pub job: JobId,
    /// They may be another job's.
    pub moves: Option<Moves>,
    /// Authenticates undo records. It is the same on every machine and in every allocation.
    pub undo_key: Secret,
    /// What the journals are signed with: all that tells this job from others in its directory.
    pub command: String,
    /// Where the journal of shared files goes. By default, a hidden directory beside them.
    pub shared_journal: Option<PathBuf>,
    /// Where the journal of files without a name goes, unless the working directory is this machine's own.
    pub local_journal: PathBuf,
    /// A directory that is this node's alone, and in which no journal of shared files lies.
    pub own_folder: PathBuf,
    /// For copies that only the user may remove. It outlives the node and the job, and is made with the first copy.
    pub kept_files: PathBuf,
    /// Whether the job stops when another program has taken a file of lost work.
    pub stops_if_taken: bool,
    /// Where the ranks start.
    pub working_folder: PathBuf,
    /// This machine's `$TMPDIR`, in which each block gets a directory of its own.
    pub temporary: Option<PathBuf>,
    /// Then the ranks use the real `$TMPDIR`, which travels, since a reboot or a batch system may empty it.
    pub is_on_one_machine: bool,
    /// Directories that every machine sees, whatever the type of their file system.
    pub shared: Vec<PathBuf>,
    /// Directories of which each machine has its own, whatever the type of their file system.
    pub local: Vec<PathBuf>,
    /// Files and directories that are neither rolled back nor carried along.
    pub excluded: Vec<PathBuf>,
    /// `--dir` and the archive, each with the names that cutline uses in it. A name that ends in `-` goes on with numbers.
    pub state: Vec<(PathBuf, &'static [&'static str])>,
}

impl Places {
    /// The same places, for the job with this number.
    pub fn of_job(&self, job: JobId) -> Self {
        Self { job: Moves::name_of(self.moves.as_ref(), job), ..self.clone() }
    }

    /// Whether the files in the working directory lie on this machine's own disk, and travel with their block.
    pub fn has_own_working_directory(&self) -> bool {
        Layout::find(self).directory(&Role::Working).is_some()
    }

    /// Fails if a directory that the job is known to write to lies where a rollback could confuse its files. Any
    /// other is checked when a rank first changes something there.
    pub fn check_file_systems(&self) -> io::Result<()> {
        let (layout, working) = (Layout::find(self), canonical(&self.working_folder));
        // The root stands for all of this machine's directories.
        let named = self.shared.iter().chain(&self.local).filter(|it| it.parent().is_some());
        for path in named.map(|it| canonical(&working.join(it))).chain([working.clone()]) {
            if !layout.excludes(&path) && is_writable(nearest_existing(&path)) {
                let medium = medium_at(nearest_existing(&path)).unwrap_or(Medium::Unknown);
                let journal = layout.nearest(layout.domain(&path, medium)).1.directory;
                check_lasting_identities(nearest_existing(&path), nearest_existing(&journal)).map_err(
                    |error| {
                        let message = format!("the files in {} cannot be protected: {error}", path.display());
                        io::Error::new(error.kind(), message)
                    },
                )?;
            }
        }
        Ok(())
    }

    /// Where the journal of shared files is, or would be.
    pub fn find_shared_journal(&self) -> Option<PathBuf> {
        Layout::find(self).shared_journal.map(|it| it.to_path_buf())
    }

    /// Fails if the undo records that take the shared files back to `snapshot` are not all there, or if that rollback
    /// would be refused. `last` is the newest incarnation that is known to have run.
    pub fn check_undo_records(&self, snapshot: Epoch, last: Incarnation) -> Result<(), RollbackError> {
        let check = || self.check_undo_records_once(snapshot, last);
        let verdict = cutline_private::with_retries(|| match check() {
            Err(RollbackError::Io { source, .. }) => Err(source),
            verdict => Ok(verdict),
        });
        verdict.unwrap_or_else(|_| check())
    }

    fn check_undo_records_once(&self, snapshot: Epoch, last: Incarnation) -> Result<(), RollbackError> {
        let layout = Layout::find(self);
        let journal = layout.journal(Domain::Shared).filter(|it| it.directory.exists());
        journal.map(|it| it.excluding(layout.excluded())).map_or(Ok(()), |journal| {
            let outputs = |which| crate::agent::written_by(&journal, snapshot, which);
            cutline_undo::check_records(&journal, snapshot, last, Some(&outputs))
        })
    }

    /// Makes this machine's client of a file server forget the work that was lost before `incarnation`.
    pub fn forget_cached(&self, incarnation: Incarnation) -> io::Result<()> {
        let journal = Layout::find(self).journal(Domain::Shared);
        journal.map_or(Ok(()), |it| {
            cutline_private::with_retries(|| cutline_undo::forget_cached(&it, incarnation))
        })
    }

    /// The newest incarnation that any of the journals has seen.
    pub fn newest_incarnation(&self) -> io::Result<Option<Incarnation>> {
        let layout = Layout::find(self);
        // A rollback refuses a directory of somebody else's, and says why.
        let is_foreign = |it: &Journal| {
            it.directory.symlink_metadata().is_ok() && !cutline_private::is_own_directory(&it.directory)
        };
        let mut journals = layout.journals().map(|(_, it)| it).filter(|it| !is_foreign(it));
        journals.try_fold(None, |newest, journal| {
            Ok(newest.max(cutline_private::with_retries(|| journal.newest_incarnation())?))
        })
    }

    /// Whether the journal of shared files is there, and no journal has a change to undo.
    pub fn has_nothing_to_undo(&self) -> io::Result<bool> {
        let layout = Layout::find(self);
        let is_there = layout.journal(Domain::Shared).is_some_and(|it| it.directory.exists());
        let mut journals =
            layout.journals().filter(|(_, it)| !matches!(it.directory.try_exists(), Ok(false)));
        journals.try_fold(is_there, |is_empty, (_, it)| Ok(is_empty && !it.has_records()?))
    }

    /// The journals that another machine may see too. A directory can be shared without anybody having said so.
    pub fn journals_among_files(&self) -> Vec<PathBuf> {
        let layout = Layout::find(self);
        let travelling = layout.directories.iter().filter(|it| !it.role.is_temporary());
        layout
            .shared_journal
            .iter()
            .chain(travelling.map(|it| &it.journal))
            .map(|it| it.to_path_buf())
            .collect()
    }

    /// Tells this node from others that use the same disk.
    pub(crate) fn signature(&self) -> String {
        format!("{:016x}", hash_path(&self.local_journal))
    }
}

/// Files that share a fate, and so a journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Domain {
    /// Every machine sees them, and they outlive any.
    Shared,
    /// The rest of this machine's disks. The job may keep only files without a name there.
    Local,
    /// One of [`Layout::directories`], by its position.
    Directory(u16),
}

impl Domain {
    /// Small numbers without gaps, for tables.
    pub(crate) fn index(self) -> usize {
        match self {
            Self::Shared => 0,
            Self::Local => 1,
            Self::Directory(position) => 2 + usize::from(position),
        }
    }

    pub(crate) fn from_index(index: usize) -> Self {
        match index {
            0 => Self::Shared,
            1 => Self::Local,
            _ => Self::Directory((index - 2) as u16),
        }
    }

    /// Whether the named files die with the machine, and so must be in the snapshot.
    pub(crate) fn travels(self) -> bool {
        matches!(self, Self::Directory(_))
    }
}

/// Why a directory's files travel. This is also how another machine, on which its path may differ, finds it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Role {
    Working,
    /// It holds each block's `$TMPDIR`, and nothing else.
    Temporary,
    /// Named by `--local`, in this spelling.
    Declared(RawPath),
    /// See [`crate::real_temporary`].
    RealTemporary,
}

impl Role {
    /// Such a directory is not compared with the next machine's, and keeps no notes for the next run.
    pub(crate) fn is_temporary(&self) -> bool {
        matches!(self, Self::Temporary | Self::RealTemporary)
    }
}

/// A directory on this machine's own disk whose files travel with their ranks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub role: Role,
    pub path: RawPath,
    journal: RawPath,
    undo_key: Secret,
}

impl Directory {
    pub(crate) fn journal(&self) -> Journal {
        let journal = Journal::at(&self.journal, self.undo_key);
        if self.role == Role::RealTemporary { journal.among_others(HIDDEN_PREFIX) } else { journal }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Rule {
    Shared,
    Local,
    Excluded,
}

/// [`Places`], as found on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub undo_key: Secret,
    pub directories: Vec<Directory>,
    shared_journal: Option<RawPath>,
    local_journal: RawPath,
    rules: Vec<(RawPath, Rule)>,
    reserved: Reserved,
    pub real_temporary: Option<RealTemporary>,
}

impl Layout {
    pub(crate) fn find(places: &Places) -> Self {
        let working = canonical(&places.working_folder);
        let absolute = |path: &Path| canonical(&working.join(path));
        let inside = |directory: &Path| RawPath::from(&canonical(directory).join(places.job.to_string()));
        let given = [
            (&places.shared, Rule::Shared),
            (&places.local, Rule::Local),
            (&places.excluded, Rule::Excluded),
        ];
        let rules = given
            .iter()
            .flat_map(|(paths, rule)| paths.iter().map(|path| (RawPath::from(&absolute(path)), *rule)));
        let mut layout = Self {
            undo_key: places.undo_key,
            directories: Vec::new(),
            shared_journal: places.shared_journal.as_deref().map(inside),
            local_journal: inside(&places.local_journal.join("own")),
            rules: rules.collect(),
            reserved: Reserved::default(),
            real_temporary: None,
        };
        if layout.shared_journal.is_none() {
            let home = std::env::var_os("HOME").map(PathBuf::from);
            // The root stands for all of this machine's directories.
            let others = places.shared.iter().chain(&home).filter(|it| it.parent().is_some());
            let mut journals =
                [&working].into_iter().chain(others).map(|it| hidden_journal_in(&absolute(it), places.job));
            layout.shared_journal = journals.find(|it| layout.can_be_shared_journal(it));
        }
        layout.add_directory(Role::Working, &working, places.job);
        // A node's own directory may be full or wiped while the working directory is well.
        if let Some(working) = layout.directories.first() {
            layout.local_journal = (&working.journal.join(format!("own.{}", places.signature()))).into();
        }
        for path in &places.local {
            layout.add_directory(Role::Declared(path.into()), &absolute(path), places.job);
        }
        layout.add_real_temporary(places, &working);
        // A `$TMPDIR` that is shared, excluded or inside a directory that travels is fine as it is.
        let temporary = places.temporary.as_deref().map(absolute).filter(|it| !layout.excludes(it));
        if let Some(temporary) = temporary.filter(|it| it.is_dir() && layout.directory_of(it).is_none()) {
            layout.add_directory(
                Role::Temporary,
                &temporary.join(format!("cutline-{}", places.job)),
                places.job,
            );
        }
        let state = places.state.iter().map(|(directory, names)| (canonical(directory), *names));
        // Whatever is named like a journal is ours there too, also if the journal itself lies elsewhere.
        let beside = canonical(&places.working_folder).join(format!("{HIDDEN_PREFIX}{}", places.job));
        layout.reserved =
            Reserved::new(layout.journal_paths().map(|(_, path)| path).chain([&*beside]), state);
        layout
    }

    fn add_real_temporary(&mut self, places: &Places, working: &Path) {
        let is_one_machine = places.is_on_one_machine && self.is_shared("/".as_ref(), Medium::Attached);
        let Some(shared) = self.journal(Domain::Shared).filter(|_| is_one_machine) else { return };
        // A job that loses its journal with it does not go on.
        let is_apart = |path: &Path| !working.starts_with(path) && !shared.directory.starts_with(path);
        let may_travel = |path: &Path| {
            !self.rules.iter().any(|(top, _)| top.parent().is_some() && path.starts_with(&**top))
                && is_apart(path)
        };
        let given = places.temporary.as_deref().map(|it| (canonical(&working.join(it)), working.join(it)));
        let given = given.filter(|(path, _)| {
            may_travel(path)
                && path.is_dir()
                && is_writable(path)
                && medium_at(path).is_ok_and(|it| it != Medium::Network)
        });
        let chosen = RealTemporary::choose((&shared, places.job), given);
        let path = chosen.path.clone();
        if let Some(path) =
            path.filter(|it| is_apart(it) && !self.excludes(it) && is_writable(nearest_existing(it)))
        {
            // A later `--shared` changes nothing, since the work so far is in this directory's journal.
            self.rules.retain(|(top, _)| *top != path);
            self.rules.push((path.clone(), Rule::Local));
            self.add_directory(Role::RealTemporary, &path, places.job);
        }
        self.real_temporary = Some(chosen);
    }

    /// The `$TMPDIR`, if it is left to the journal of shared files, and can be emptied while the job's directory stays.
    pub(crate) fn staying_temporary(&self, places: &Places) -> Option<PathBuf> {
        let working = canonical(&places.working_folder);
        let path = canonical(&working.join(places.temporary.as_ref()?));
        (self.is_shared_directory(&path) && !working.starts_with(&path)).then_some(path)
    }

    /// That of [`RealTemporary::left`].
    pub(crate) fn left_journal(&self, job: JobId) -> Option<Journal> {
        let left = self.real_temporary.as_ref()?.left.as_ref()?;
        Some(Journal::at(&hidden_journal_in(left, job), self.undo_key))
    }

    pub(crate) fn is_real_temporary(&self, domain: Domain) -> bool {
        self.travelling().any(|(it, found)| it == domain && found.role == Role::RealTemporary)
    }

    /// The directory that the ranks' `$TMPDIR` is, or lies in, if that travels for this reason.
    pub(crate) fn any_temporary(&self) -> Option<&Directory> {
        self.directories.iter().find(|directory| directory.role.is_temporary())
    }

    /// A journal stays where it is if its directory is made read-only. Nor may a file server's passing error send this
    /// process to another journal than the rest.
    fn can_be_shared_journal(&self, journal: &Path) -> bool {
        let directory = cutline_undo::disk::parent(journal);
        let may_be_writable = |path: &Path| {
            rustix::fs::access(path, Access::WRITE_OK)
                .map_or_else(|error| cutline_protocol::is_io_failure(&io::Error::from(error)), |()| true)
        };
        (self.is_shared(directory, Medium::Unknown) || self.is_shared_directory(directory))
            && (may_be_writable(directory) || is_writable(journal))
    }

    /// Leaves out a directory that is shared, that cannot hold a journal, or that an earlier one covers.
    fn add_directory(&mut self, role: Role, path: &Path, job: JobId) {
        let device = |path: &Path| Status::at(nearest_existing(path)).ok().map(|status| status.inode().0);
        let is_covered =
            self.directory_of(path).is_some_and(|(_, outer)| device(&outer.path) == device(path));
        if !is_covered && !self.is_shared_directory(path) && is_writable(nearest_existing(path)) {
            self.directories.push(Directory {
                role,
                path: path.into(),
                journal: hidden_journal_in(path, job),
                undo_key: self.undo_key,
            });
        }
    }

    /// Lets `choose` give the directory of the temporary files another name.
    pub(crate) fn with_temporary(mut self, job: JobId, choose: impl Fn(&Path) -> PathBuf) -> Self {
        for directory in self.directories.iter_mut().filter(|it| it.role == Role::Temporary) {
            let path = choose(&directory.path);
            (directory.journal, directory.path) = (hidden_journal_in(&path, job), (&path).into());
        }
        self
    }

    pub(crate) fn directory(&self, role: &Role) -> Option<&Directory> {
        self.directories.iter().find(|directory| directory.role == *role)
    }

    /// The innermost one that `path` lies in.
    fn directory_of(&self, path: &Path) -> Option<(Domain, &Directory)> {
        let around = self.travelling().filter(|(_, directory)| path.starts_with(&*directory.path));
        around.max_by_key(|(_, directory)| directory.path.as_os_str().len())
    }

    pub(crate) fn travelling(&self) -> impl Iterator<Item = (Domain, &Directory)> {
        (0..).map(Domain::Directory).zip(&self.directories)
    }

    pub(crate) fn is_temporary(&self, domain: Domain) -> bool {
        self.travelling().any(|(it, top)| it == domain && top.role.is_temporary())
    }

    /// Where the temporary files of `block` lie on this machine, if it has a `$TMPDIR` of its own.
    pub(crate) fn temporary_directory(&self, block: Block) -> Option<PathBuf> {
        self.directory(&Role::Temporary).map(|directory| directory.path.join(block.to_string()))
    }

    /// Where a file is on this machine that was at `path` on the machine that `former` describes.
    pub(crate) fn relocate(&self, former: &Self, path: &Path) -> Option<PathBuf> {
        let (_, then) = former.directory_of(path)?;
        moved(path, &then.path, &self.directory(&then.role)?.path)
    }

    fn journal_paths(&self) -> impl Iterator<Item = (Domain, &Path)> {
        let shared = self.shared_journal.as_deref().map(|path| (Domain::Shared, path));
        let travelling = self.travelling().map(|(domain, directory)| (domain, &*directory.journal));
        // The last may lie inside the working directory's.
        shared.into_iter().chain(travelling).chain([(Domain::Local, &*self.local_journal)])
    }

    fn journal_at(&self, path: &Path) -> Journal {
        let directory = self.directories.iter().find(|it| *it.journal == *path);
        directory.map_or_else(|| Journal::at(path, self.undo_key), Directory::journal)
    }

    pub(crate) fn journal(&self, domain: Domain) -> Option<Journal> {
        self.journal_paths().find(|(it, _)| *it == domain).map(|(_, path)| self.journal_at(path))
    }

    pub(crate) fn journals(&self) -> impl Iterator<Item = (Domain, Journal)> {
        self.journal_paths().map(|(domain, path)| (domain, self.journal_at(path)))
    }

    /// Where files of `domain` that come from another machine are looked after on this one.
    pub(crate) fn nearest(&self, domain: Domain) -> (Domain, Journal) {
        let local = || (Domain::Local, Journal::at(&self.local_journal, self.undo_key));
        self.journal(domain).map_or_else(local, |journal| (domain, journal))
    }

    /// The domain whose journal `path` is a part of.
    pub(crate) fn owner(&self, path: &Path) -> Option<Domain> {
        self.journal_paths().filter(|(_, journal)| path.starts_with(journal)).last().map(|(domain, _)| domain)
    }

    /// Whether a file that the kernel knows by `path` is one that a restore has made without a name.
    pub(crate) fn is_restored_nameless(&self, path: &Path) -> bool {
        self.owner(path).is_some() && !Journal::is_deleted_inside(path)
    }

    /// Whether a journal lies somewhere below `directory`.
    pub(crate) fn holds_journal(&self, directory: &Path) -> bool {
        self.journal_paths().any(|(_, journal)| journal.starts_with(directory))
    }

    pub(crate) fn reserved(&self) -> &Reserved {
        &self.reserved
    }

    /// Those of `--shared` and `--local`.
    pub(crate) fn excludes(&self, path: &Path) -> bool {
        cutline_undo::disk::is_python_cache(path) || self.excludes_by_option(path)
    }

    pub(crate) fn excludes_by_option(&self, path: &Path) -> bool {
        self.rule(path, |_| true) == Some(Rule::Excluded)
    }

    pub(crate) fn excluded(&self) -> impl Iterator<Item = PathBuf> {
        self.rules.iter().filter(|(_, rule)| *rule == Rule::Excluded).map(|(path, _)| path.to_path_buf())
    }

    pub(crate) fn domain(&self, path: &Path, medium: Medium) -> Domain {
        self.owner(path).unwrap_or_else(|| match self.is_shared(path, medium) {
            true => Domain::Shared,
            false => self.directory_of(path).map_or(Domain::Local, |(domain, _)| domain),
        })
    }

    fn is_shared(&self, path: &Path, medium: Medium) -> bool {
        let rule = self.rule(path, |rule| rule != Rule::Excluded);
        rule.map_or(medium == Medium::Network, |rule| rule == Rule::Shared)
    }

    pub(crate) fn is_shared_directory(&self, path: &Path) -> bool {
        medium_at(nearest_existing(path)).is_ok_and(|medium| self.is_shared(path, medium))
    }

    /// The rule about the innermost directory decides.
    fn rule(&self, path: &Path, counts: impl Fn(Rule) -> bool) -> Option<Rule> {
        let matching = self.rules.iter().filter(|(top, rule)| counts(*rule) && path.starts_with(&**top));
        matching.max_by_key(|(top, _)| top.as_os_str().len()).map(|(_, rule)| *rule)
    }
}

/// What a user is told about a write in [`Domain::Local`]. It goes on from the name of a rank.
pub(crate) fn refusal_of_write(path: &Path) -> String {
    format!(
        "writes {}, which lies on this machine's own disk outside the working directory and $TMPDIR, and would be \
         lost with the machine; use --local {} to have the files there travel with their ranks, or --exclude {0} if \
         the job can do without it (or --shared, if every machine sees the same directory)",
        path.display(),
        path.parent().unwrap_or(path).display()
    )
}

/// How the user's shell spells the working `directory`, and so how the program is likely to.
pub fn spelling_of(directory: &Path) -> PathBuf {
    let is_it = |it: &PathBuf| it.is_absolute() && it.to_str().is_some() && canonical(it) == directory;
    std::env::var_os("PWD")
        .map(|it| Path::new(&it).components().collect())
        .filter(is_it)
        .unwrap_or(directory.into())
}

fn hidden_journal_in(directory: &Path, job: JobId) -> RawPath {
    (&directory.join(format!("{HIDDEN_PREFIX}{job}"))).into()
}

fn nearest_existing(path: &Path) -> &Path {
    path.ancestors().find(|it| it.exists()).unwrap_or(path)
}

pub(crate) fn medium_at(path: &Path) -> io::Result<Medium> {
    Medium::of(rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

fn is_writable(folder: &Path) -> bool {
    rustix::fs::access(folder, Access::WRITE_OK).is_ok()
}

/// Resolves links in as much of `path` as exists yet.
fn canonical(path: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let resolved = |top: &Path| moved(&path, top, &cutline_undo::identity::real_path(top).ok()?);
    path.ancestors().find_map(resolved).unwrap_or_else(|| path.clone())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_innermost_rule_decides_and_the_file_system_only_without_one() {
        let top = tempfile::tempdir().unwrap();
        let path = |name: &str| top.path().canonicalize().unwrap().join(name);
        let layout = Layout::find(&Places {
            working_folder: path("run"),
            shared: vec![path("data")],
            local: vec![path("data/scratch"), "inside".into()],
            excluded: vec![path("data/trace")],
            ..Places::default()
        });
        let domain = |name: &str, medium| layout.domain(&path(name), medium);
        assert_eq!(domain("data/out.nc", Medium::Attached), Domain::Shared);
        assert_eq!(domain("run/inside/a", Medium::Attached), Domain::Directory(0));
        assert_eq!(domain("data/scratch/a", Medium::Network), Domain::Directory(1));
        assert_eq!(domain("database/a", Medium::Attached), Domain::Local);
        assert_eq!(domain("elsewhere/a", Medium::Network), Domain::Shared);
        assert!(layout.excludes(&path("data/trace/0")) && !layout.excludes(&path("data/traces")));
    }
}
