//! Takes a shared log out of the reach of a lost client, which may still send the lines in its cache.
//!
//! Such a log usually keeps its inode, for the sake of the others who have it open. But the client would put its lines at
//! their old offsets, over whatever is there by then. So that inode is set aside, with the others' lines and
//! descriptors, and the job goes on in a new one.

use super::files::Plan;
use super::names::Names;
use super::ownership::Ownership;
use super::verdict::Verdict;
use crate::identity::{FileId, Inode};
use std::collections::BTreeMap;
use std::io;

/// Comes once all else is decided.
pub(super) fn fence(
    (names, ownership): (&Names, &Ownership),
    plans: &mut [Plan],
    verdicts: &mut BTreeMap<FileId, Verdict>,
) -> io::Result<()> {
    for (name, log) in &names.tree.occupants {
        let Some(verdict @ Verdict::Shared { .. }) = verdicts.get_mut(&log.id) else { continue };
        if ownership.may_have_cached_appends(log.id)
            && Inode::open(&names.tree.path_of(name))?.is_some_and(|it| it.file_system.accepts_stale_writes())
            && plans.iter_mut().find(|it| it.id == log.id).is_none_or(Plan::try_to_rebuild)
        {
            *verdict = Verdict::Foreign;
        }
    }
    Ok(())
}
