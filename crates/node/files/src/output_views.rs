//! What a rank and its agent agree on about the files that the command's own output is printed to.
//!
//! Such a file is not rolled back, so after a restore it has the lines of the lost work. A process of the job that reads it gets a
//! *view* instead: a file that its agent fills from the ranks' logs, and that is saved with the block.

use cutline_undo::identity::{RawPath, Status, hash_path};
use serde::{Deserialize, Serialize};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

const WRITER_MARK: char = '+';

/// For one block on one machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OutputViews {
    /// Where the views are.
    pub directory: RawPath,
    /// The block has been restored with some, which its processes may have open.
    pub has_any: bool,
    pub files: Vec<PrintedFile>,
    /// The directory of `--output-filename`, without symbolic links.
    pub rank_files: Option<RawPath>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrintedFile {
    pub path: RawPath,
    /// Its device and number on this machine.
    pub inode: (u64, u64),
    /// The name of its view.
    pub view: String,
}

impl OutputViews {
    /// The name of the view for the file at `path`, which has no symbolic links. A mount may show the file in another directory.
    pub(crate) fn view_of(&self, path: &Path) -> Option<String> {
        let is_it = |it: &&PrintedFile| {
            it.path.file_name() == path.file_name()
                && Status::at(path).is_ok_and(|now| now.inode() == it.inode)
        };
        let printed = self.files.iter().find(is_it).map(|it| it.view.clone());
        printed.or_else(|| {
            let inside = path.strip_prefix(self.rank_files.as_deref()?).ok()?.to_str()?;
            let (rank, stream) = inside.strip_prefix("1/rank.")?.split_once("/std")?;
            Some(format!("rank.{rank}.{stream}")).filter(|it| rank_of_view(it).is_some())
        })
    }

    /// The file that the `view` stands for, and its device and number. Of several, it is always the same one.
    pub(crate) fn file_of(&self, view: &str) -> Option<(PathBuf, (u64, u64))> {
        let printed =
            self.files.iter().find(|it| it.view == view).map(|it| (it.path.to_path_buf(), it.inode));
        printed.or_else(|| {
            let (rank, stream) = view.rsplit_once('.')?;
            let path = self.rank_files.as_ref()?.join(format!("1/{rank}/std{stream}"));
            Status::at(&path).ok().map(|it| (path, it.inode()))
        })
    }

    /// The name of the view that lies at `path`.
    pub(crate) fn view_at<'a>(&self, path: &'a Path) -> Option<&'a str> {
        self.name_at(path)?.split(WRITER_MARK).next()
    }

    fn name_at<'a>(&self, path: &'a Path) -> Option<&'a str> {
        path.file_name()?.to_str().filter(|_| path.parent() == Some(&self.directory))
    }

    /// A second name for the `view`, by which it is opened for a program that may yet write to the `file`.
    pub(crate) fn link_for_writer(&self, view: &str, file: &Path) -> io::Result<PathBuf> {
        self.link(view, &format!("{view}{WRITER_MARK}{}", tag_of(file)))
    }

    fn link(&self, view: &str, name: &str) -> io::Result<PathBuf> {
        let path = self.directory.join(name);
        match std::fs::hard_link(self.directory.join(view), &path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => Ok(path),
        }
    }

    /// Where the view is now that lay at `path` among the `former` ones.
    pub(crate) fn relocate(&self, former: &Self, path: &Path) -> Option<io::Result<PathBuf>> {
        let (view, name) = former.view_at(path).zip(former.name_at(path))?;
        Some(if view == name { Ok(self.directory.join(view)) } else { self.link(view, name) })
    }

    /// The file that the program has meant, if `path` is from [`Self::link_for_writer`].
    pub(crate) fn file_of_writer(&self, path: &Path) -> Option<PathBuf> {
        let (view, tag) = self.name_at(path)?.split_once(WRITER_MARK)?;
        let printed = self.files.iter().find(|it| it.view == view && tag_of(&it.path) == tag);
        printed.map(|it| it.path.to_path_buf()).or_else(|| Some(self.file_of(view)?.0))
    }
}

/// Tells the files of one view apart, as behind `tee` in a batch job.
fn tag_of(file: &Path) -> String {
    format!("{:016x}", hash_path(file.file_name().unwrap_or_default().as_ref()))
}

/// For the view of a file of `--output-filename`: the rank, and whether the stream is its standard error.
pub fn rank_of_view(view: &str) -> Option<(u32, bool)> {
    let (rank, stream) = view.strip_prefix("rank.")?.split_once('.')?;
    Some((rank.parse().ok()?, ["out", "err"].iter().position(|it| *it == stream)? == 1))
}

/// A process draws a ticket and tells its agent, which then brings the views up to date.
#[repr(C)]
pub(crate) struct Tickets {
    pub drawn: AtomicU64,
    pub served: AtomicU64,
}
