//! Takes a shared log out of the reach of a lost client, which may still send the lines in its cache.
//!
//! Such a log usually keeps its inode, for the sake of the others who have it open. But the client would put its lines at
//! their old offsets, over whatever is there by then. So that inode is set aside, with the others' lines and
//! descriptors, and the job goes on in a new one. The late lines may overwrite those there, so they are copied too (B2810).

use super::files::{Plan, open_regardless};
use super::names::Names;
use super::ownership::Ownership;
use super::verdict::Verdict;
use crate::RollbackError;
use crate::disk::read_or_zeros;
use crate::identity::{FileId, Inode};
use crate::unproved::Copier;
use rangemap::RangeSet;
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
        if let (Verdict::Shared { theirs, doubtful, .. }, Some(copier)) =
            (&*verdict, Copier::of(&names.watch.journal))
        {
            let parts =
                RangeSet::from_iter(theirs.iter().chain(doubtful).filter(|it| !it.is_empty()).cloned());
            let log = open_regardless(&file).map_err(&failed)?;
            let read = |buffer: &mut [u8], offset| read_or_zeros(&log, buffer, offset);
            copier
                .copy((&path, &read), &Vec::from_iter(parts), true)
                .and_then(|()| copier.sync())
                .map_err(&failed)?;
        }
        *verdict = Verdict::Foreign;
    }
    Ok(())
}
