//! Takes a shared log out of the reach of a lost client, which may still send the lines in its cache.
//!
//! Such a log usually keeps its inode, for the sake of the others who have it open. But the client would put its lines at
//! their old offsets, over whatever is there by then. So that inode is set aside, with the others' lines and
//! descriptors, and the job goes on in a new one.

use super::files::Plan;
use super::names::Names;
use super::ownership::Ownership;
use super::verdict::Verdict;
use crate::RollbackError;
use crate::identity::{FileId, Inode};
use std::collections::BTreeMap;

/// Comes once all else is decided.
pub(super) fn fence(
    (names, ownership): (&Names, &Ownership),
    plans: &mut [Plan],
    verdicts: &mut BTreeMap<FileId, Verdict>,
) -> Result<(), RollbackError> {
    for (name, log) in &names.tree.occupants {
        let Some(verdict @ Verdict::Shared { .. }) = verdicts.get_mut(&log.id) else { continue };
        let path = names.tree.path_of(name);
        let failed = RollbackError::at::<std::io::Error>(&path);
        let file = ownership.may_have_cached_appends(log.id).then(|| Inode::open(&path)).transpose();
        let Some(file) = file.map_err(&failed)?.flatten().filter(|it| it.file_system.accepts_stale_writes())
        else {
            continue;
        };
        if let Some(plan) = plans.iter_mut().find(|it| it.id == log.id) {
            // The other names may have been replaced by copies since the snapshot, as the message advises.
            let known_count = names.tree.occupants.values().filter(|it| it.id == log.id).count();
            let count = names.watch.journal.count_names(&file).map_err(&failed)?.1 as usize;
            if plan.has_unknown_names() && count > known_count {
                return Err(RollbackError::NotFenced(path.clone()));
            }
            plan.rebuild();
        }
        *verdict = Verdict::Foreign;
    }
    Ok(())
}
