//! What a rank and its agent agree on about the files that the command's own output is printed to.
//!
//! Such a file is not rolled back, so after a restore it has the lines of the lost work. A process of the job that reads it gets a
//! *view* instead: a file that its agent fills from the ranks' logs, and that is saved with the block.

use cutline_undo::identity::{RawPath, Status};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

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
        path.file_name()?.to_str().filter(|_| path.parent() == Some(&self.directory))
    }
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
