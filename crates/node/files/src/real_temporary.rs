//! The `$TMPDIR` of a job whose nodes are all on one machine.
//!
//! Its ranks use the real one, which a script may fill before and empty afterwards. But a reboot or a batch system
//! empties it, so what the job has changed there travels. Others write there too, so it is never listed.
//!
//! A restored rank remembers the first path. So the job stays in that directory for as long as there is one, and only
//! then moves to the present command's. A note in the journal of shared files tells every process which it is.

use cutline_private::{check_owner, with_retries};
use cutline_protocol::{Epoch, JobId};
use cutline_undo::Journal;
use cutline_undo::disk::{parent, sync, unless_absent};
use cutline_undo::identity::{RawPath, hash_path, moved};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RealTemporary {
    /// None if the job's first `$TMPDIR` was not one that travels. All its nodes must go on agreeing about that.
    pub path: Option<RawPath>,
    /// Each directory that the job has used, with the value of the variable that led there.
    used: BTreeSet<(RawPath, RawPath)>,
    /// The one in which a job without a commit had begun before. Its new ranks are told the present one.
    pub left: Option<RawPath>,
}

impl RealTemporary {
    /// `given` is this command's, if that can travel: the directory, and the value of the variable.
    pub(crate) fn choose((shared, job): (&Journal, JobId), given: Option<(PathBuf, PathBuf)>) -> Self {
        let noted = Self::read(shared, job);
        let is_first = noted.is_none();
        let mut chosen = noted.unwrap_or_default();
        let Some((path, value)) = given.filter(|_| is_first || chosen.path.is_some()) else { return chosen };
        if let Some(noted) = chosen.path.clone().filter(|it| **it != *path && is_still_ours(it)) {
            if has_commit(shared).is_ok_and(|it| !it) {
                chosen.left = Some(noted);
            } else if chosen.used.iter().all(|(used, _)| **used != *path) {
                return chosen;
            }
        }
        chosen.left.take_if(|it| **it == *path);
        chosen.used.insert(((&path).into(), (&value).into()));
        Self { path: Some((&path).into()), ..chosen }
    }

    /// For a job that is now in `root`, where `locate` leads its old paths. Unless it `is_only_renamed`, it takes this command's
    /// `$TMPDIR` at once, since the original may be using the old one.
    pub(crate) fn after_move(
        &self,
        root: &Path,
        locate: impl Fn(&Path) -> PathBuf,
        is_only_renamed: bool,
    ) -> Self {
        let mut moved = self.clone();
        moved.path = self.path.as_ref().filter(|it| !root.starts_with(&***it)).map(|it| (&locate(it)).into());
        let value = root.join(std::env::temp_dir());
        if let Some(path) = value.canonicalize().ok().filter(|_| !is_only_renamed) {
            moved.used.insert(((&path).into(), (&value).into()));
        }
        moved
    }

    /// The paths by which ranks may know the directory `former`, and that do not lead to the present one.
    pub(crate) fn paths_of<'a>(&'a self, former: &'a RawPath) -> impl Iterator<Item = RawPath> {
        let values = self.used.iter().filter(move |(path, _)| path == former).map(|(_, value)| value);
        values.chain([former]).filter(|it| !self.is_at(it)).cloned()
    }

    pub(crate) fn is_at(&self, path: &Path) -> bool {
        self.path.as_deref().is_some_and(|now| path.canonicalize().is_ok_and(|it| it == now))
    }

    pub(crate) fn has_moved(&self) -> bool {
        self.used.iter().any(|(path, _)| Some(path) != self.path.as_ref())
    }

    /// If `path` lies in a directory that the job has used: the name of that, and where the file is now.
    fn locate(&self, path: &Path) -> Option<(&Path, PathBuf)> {
        let names = self.used.iter().flat_map(|(path, value)| [&**path, &**value]);
        let around = names.filter(|it| path.starts_with(it)).max_by_key(|it| it.iter().count())?;
        Some((around, moved(path, around, self.path.as_ref()?)?))
    }

    /// Whether a symbolic link in `directory` would have to change if the job moved.
    pub(crate) fn is_named_by(&self, directory: &Path, target: &Path) -> bool {
        let around = self.locate(&end_of(directory, target));
        around.is_some_and(|(around, _)| target.is_absolute() || !directory.starts_with(around))
    }

    /// What a symbolic link in `directory` has to say instead of `target`, if that has moved.
    pub(crate) fn moved_target(&self, directory: &Path, target: &Path) -> Option<PathBuf> {
        let (former, now) =
            self.locate(&end_of(directory, target)).filter(|(former, _)| !self.is_at(former))?;
        // One that is still there may be `/tmp`, with files that were never the job's.
        (!is_still_ours(former) || now.symlink_metadata().is_ok()).then_some(now)
    }

    fn read(shared: &Journal, job: JobId) -> Option<Self> {
        let bytes = with_retries(|| unless_absent(cutline_private::read_file(&note_in(shared, job))));
        postcard::from_bytes(&bytes.ok()??).ok()
    }

    /// Durably, before any rank runs. The directory that has been left has been rolled back by then.
    pub(crate) fn note(&self, shared: &Journal, job: JobId) -> io::Result<()> {
        let (note, path) = (Self { left: None, ..self.clone() }, note_in(shared, job));
        if Self::read(shared, job).as_ref() == Some(&note) {
            return Ok(());
        }
        write_note(&path, &note)
    }
}

/// Whole and durably. Other nodes may be writing the same.
pub(crate) fn write_note(path: &Path, note: &impl Serialize) -> io::Result<()> {
    let random = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ());
    let draft = path.with_file_name(format!("temporary-draft.{random:016x}"));
    let mut file = cutline_private::create_file(&draft)?;
    file.write_all(&postcard::to_stdvec(note).map_err(io::Error::other)?)?;
    file.sync_data().and_then(|()| std::fs::rename(&draft, path))?;
    sync(parent(path))
}

/// `directory` has no links in its path, so the `..` with which `path` begins can be resolved by their spelling.
pub(crate) fn end_of(directory: &Path, path: &Path) -> PathBuf {
    let (mut end, mut rest) = (directory.to_path_buf(), path.components().peekable());
    while let Some(step) = rest.next_if(|it| matches!(it, Component::CurDir | Component::ParentDir)) {
        if step == Component::ParentDir {
            end.pop();
        }
    }
    end.extend(rest);
    end
}

const LINKS_IN: &str = "links-in.0.0.";

/// For a rank that is about to make a link into `$TMPDIR` in `directory`. The next snapshot makes the note durable.
pub(crate) fn note_link_in(shared: &Journal, directory: &Path) -> rustix::io::Result<()> {
    let note = shared.entrance().join(format!("disk/{LINKS_IN}{:016x}", hash_path(directory)));
    match cutline_undo::link::make_lasting(directory, note) {
        Err(rustix::io::Errno::EXIST) => Ok(()),
        made => made,
    }
}

pub(crate) fn directories_with_links(shared: &Journal) -> io::Result<Vec<PathBuf>> {
    let all = cutline_undo::disk::entries(&shared.entrance().join("disk"))?.into_iter().map(|it| it.path);
    let is_note = |it: &PathBuf| it.file_name().is_some_and(|it| it.to_string_lossy().starts_with(LINKS_IN));
    all.filter(is_note).map(cutline_undo::link::read).collect()
}

const COMMITTED: &str = "disk/committed.0.0";

/// The journal's floor does not show a commit for as long as `--settle-after` holds it back.
pub(crate) fn note_commit(shared: &Journal) -> io::Result<()> {
    let note = shared.entrance().join(COMMITTED);
    if note.try_exists()? {
        return Ok(());
    }
    cutline_undo::disk::open_mark(&note).and_then(|_| sync(parent(&note)))
}

fn has_commit(shared: &Journal) -> io::Result<bool> {
    Ok(shared.floor()? > Epoch(0) || shared.entrance().join(COMMITTED).try_exists()?)
}

fn note_in(shared: &Journal, job: JobId) -> PathBuf {
    shared.directory.join(format!("disk/temporary.{job}"))
}

/// Once it has been removed, any user may have made another under its name.
fn is_still_ours(directory: &Path) -> bool {
    let is_trusted = |path: &Path| {
        path.symlink_metadata().is_ok_and(|it| it.is_dir() && check_owner(it.uid(), path).is_ok())
    };
    is_trusted(directory) && rustix::fs::access(directory, rustix::fs::Access::WRITE_OK).is_ok()
}
