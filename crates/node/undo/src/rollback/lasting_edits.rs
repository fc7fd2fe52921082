//! Keeps `--if-taken redo` from leaving another program's edit in a file unnoticed (B2548).
//!
//! The journal has only the bytes that the job has written over, unless it has a copy. An edit of any others cannot be undone, or
//! even found. So the user has to undo it or accept it, and a new time of modification shows that they have.

use super::audit;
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
    if edits.is_empty() && !ownership.is_remote {
        return Ok(paths);
    }
    let mut stopping = lost.changed_by_others()?;
    // A file server keeps no seals, so there the receipts tell.
    if ownership.is_remote {
        stopping.extend(audit::edited_by_others(journal, (names, ownership), verdicts, false)?);
    }
    let newest = names.past.epochs.last().expect("there is something to undo");
    for plan in plans.iter().filter(|it| verdicts.get(&it.id) != Some(&Verdict::Foreign)) {
        // What makes a log longer may be a colleague's line. An edit beside it does no harm unless the job reads the log.
        let is_read = lost.has_read_back(plan.id);
        let edit = edits.get(&plan.id).filter(|it| is_read || !(it.is_log && it.has_only_grown));
        let is_on_server = ownership.is_remote && (is_read || !ownership.is_log(plan.id));
        let is_written_over = edit.map(|it| it.is_written_over).or(is_on_server.then_some(true));
        let Some((is_written_over, path)) =
            is_written_over.zip(plan.source_path(names).filter(|it| stopping.contains(it)))
        else {
            continue;
        };
        let size_bytes = plan.original().attributes.size_bytes;
        if ownership.is_created(plan.id) || is_restorable(&names.past, plan.id, size_bytes, 0) {
            continue;
        }
        // A client may remember the time from before the user has seen to the file.
        ownership.is_remote.then(|| drop(Status::fresh(&path)));
        let now = Inode::expect(&path, plan.id)?.status()?;
        // `check` has held the file against a copy, which proves something only if it is older than the edit.
        if let Some((copy, _)) = plan.open_copy(names)?.filter(|it| it.1 >= size_bytes && !is_written_over)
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
