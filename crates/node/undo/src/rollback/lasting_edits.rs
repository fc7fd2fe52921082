//! Keeps `--if-taken redo` from leaving another program's edit in a file unnoticed (B2548).
//!
//! The journal has only the bytes that the job has written over, unless it has a copy. An edit of any others cannot be undone, or
//! even found. So the user has to undo it or accept it, and a new time of modification shows that they have.

use super::contents::is_restorable;
use super::files::Plan;
use super::names::Names;
use super::ownership::Ownership;
use super::verdict::Verdict;
use crate::disk;
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::judge::lost_work::LostWork;
use crate::record::Key;
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

/// Notes how such files are now, for a run that stops. Under `--if-taken redo` it returns those that nobody has seen to since.
pub(super) fn find(
    journal: &Journal,
    (names, ownership): (&Names, &Ownership),
    plans: &[Plan],
    verdicts: &BTreeMap<FileId, Verdict>,
) -> io::Result<Vec<PathBuf>> {
    let lost = LostWork::read(journal, &names.past, &names.tree, ownership)?;
    let (edits, mut paths) = (lost.written_by_both()?, Vec::new());
    let stopping = if edits.is_empty() { return Ok(paths) } else { lost.changed_by_others()? };
    let newest = names.past.epochs.last().expect("there is something to undo");
    for plan in plans.iter().filter(|it| verdicts.get(&it.id) != Some(&Verdict::Foreign)) {
        let edit = edits.get(&plan.id).filter(|it| !(it.is_log && it.has_only_grown));
        let Some((edit, path)) = edit.zip(plan.source_path(names).filter(|it| stopping.contains(it))) else {
            continue;
        };
        let size_bytes = plan.original().attributes.size_bytes;
        if ownership.is_created(plan.id) || is_restorable(&names.past, plan.id, size_bytes, 0) {
            continue;
        }
        let now = Inode::expect(&path, plan.id)?.status()?;
        // `check` has held the file against a copy, which proves something only if it is older than the edit.
        if let Some((copy, _)) =
            plan.open_copy(names)?.filter(|it| it.1 >= size_bytes && !edit.is_written_over)
            && Status::cached(&copy)?.modified_ns() < now.modified_ns()
        {
            continue;
        }
        let (key, now) = (Key::of_file(plan.id, "edited-as"), (now.size_bytes(), now.modified_ns()));
        if !journal.stops_if_taken && newest.read::<(u64, u64)>(&key)?.is_some_and(|then| then != now) {
            continue;
        }
        (names.permit)().map_err(io::Error::other)?;
        newest.remove(&key).and_then(|_| newest.create(&key, &now))?;
        disk::sync(&newest.shard(&key))?;
        paths.push(path);
    }
    Ok(paths)
}
