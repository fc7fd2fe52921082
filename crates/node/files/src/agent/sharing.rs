//! Checks that blocks see each other's files as they would have in a plain run.
//!
//! There each block stays on its first machine, so two blocks meet in a directory only if they began in the same one.
//! Such *peers* have to stay together. Other blocks that come to share a directory, as with `--pack`, are
//! *neighbours*. They may go on for as long as neither has used a path that the other has changed.

use super::error::DiskError;
use crate::page::Use;
use cutline_protocol::Block;
use cutline_undo::disk::is_directory;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// A block, and the paths that it has changed in one directory, relative to that.
pub(super) struct Changed {
    pub block: Block,
    pub paths: BTreeSet<PathBuf>,
}

/// Fails if `ours`, which has also made `uses`, has anything to do with what its neighbour `theirs` has changed in
/// `root`. A directory that both have made is no conflict.
pub(super) fn check_apart(
    root: &Path,
    ours: &Changed,
    uses: &[Use],
    theirs: &Changed,
) -> Result<(), DiskError> {
    let is_common = |path: &Path| ours.paths.contains(path) && is_directory(&root.join(path));
    let only_theirs: BTreeSet<&Path> =
        theirs.paths.iter().map(|it| &**it).filter(|it| !is_common(it)).collect();
    if let Some(path) = ours.paths.iter().find(|path| only_theirs.contains(&***path)) {
        return Err(DiskError::Collision { blocks: [theirs.block, ours.block], path: root.join(path) });
    }
    let in_directory = |directory: &Path| {
        let below = theirs.paths.range(directory.to_path_buf()..).take_while(|it| it.starts_with(directory));
        below.map(|it| &**it).find(|it| it.parent() == Some(directory) && !is_common(it))
    };
    let seen = uses.iter().find_map(|used| match used {
        Use::Path(path) | Use::Overwritten(path) => {
            path.strip_prefix(root).ok()?.ancestors().find(|it| only_theirs.contains(it))
        }
        Use::Listing(directory) => in_directory(directory.strip_prefix(root).ok()?),
    });
    seen.map_or(Ok(()), |path| Err(DiskError::Seen { block: ours.block, path: root.join(path) }))
}
