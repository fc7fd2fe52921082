//! Tells the log which notes from the time of a cut may lack the record that would explain another answer.
//!
//! A note whose path still has the same answer when all ranks have cut is as good as one that is made then. So is one whose path
//! the job has not changed in the work before the snapshot.

use super::super::process::{page, settings};
use super::names::what_is_seen;
use super::owners::end_of;
use super::{listed, syncing, with};
use crate::read_counts::name_in_key;
use cutline_protocol::Epoch;
use cutline_undo::reads::{EarlierWork, Kept, Limit, Read};
use cutline_undo::{Name, disk};
use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

/// Comes when all ranks have cut for `epoch`, and before its commit.
pub(super) fn note_outdated(epoch: Epoch) -> io::Result<()> {
    for (domain, journal) in settings().layout.journals() {
        // The lock waits for a note that is being written.
        if with(|_| page().reads.log_bytes(domain).load(SeqCst)) == 0 {
            continue;
        }
        let reads = journal.records(settings().incarnation, epoch).reads_during_cut(settings().rank)?;
        let earlier = (!reads.is_empty()).then(|| journal.work_before(settings().incarnation, epoch));
        let Some(earlier) = earlier.transpose()?.flatten() else { continue };
        let (is_remote, mut has_any) = (journal.is_remote()?, false);
        for (read, copy) in reads {
            // A path that cannot be looked at stays in doubt.
            if may_be_outdated((&read, &copy), &earlier, is_remote).unwrap_or(true) {
                let mark = Read::without_file(&read.path, &read.real, read.first, Kept::Outdated, &[]);
                with(|it| {
                    it.follow_cut();
                    it.append(domain, &Read { is_own: true, ..mark }, (0, true, Limit::default()), &[])
                })?;
                has_any = true;
            }
        }
        has_any.then(|| syncing::sync(domain)).transpose()?;
    }
    Ok(())
}

/// A network client may answer from its cache, so where the journal `is_remote` only the records count.
fn may_be_outdated((read, copy): (&Read, &[u8]), earlier: &EarlierWork, is_remote: bool) -> io::Result<bool> {
    let is_by_name = read.is_file() || matches!(read.kept, Kept::Absence | Kept::Presence);
    let name = if is_by_name { name_in_key(&read.path) } else { &read.real };
    let now = what_is_seen(name)?;
    let found = now.as_ref().map(|it| it.0.id);
    if read.kept == Kept::Listing && found == Some(read.file) && !is_remote {
        let then = BTreeSet::from_iter(listed::names_in(copy).map(Path::to_path_buf));
        let now = BTreeSet::from_iter(
            disk::entries(name)?.iter().filter_map(|it| it.path.file_name().map(PathBuf::from)),
        );
        let entry = |name: &PathBuf| Name { directory: read.file, name: name.into() };
        return earlier.has_any_entry(then.symmetric_difference(&now).map(entry));
    }
    let is_same_entry = is_by_name && !is_remote && read.end.is_some() && end_of(name, found) == read.end;
    let is_same = match &now {
        None => read.kept == Kept::Absence,
        Some((file, it)) => {
            (file.id, it.size_bytes(), it.modified_ns(), it.mode())
                == (read.file, read.size_bytes, read.modified_ns, read.mode)
        }
    };
    Ok(!(is_same_entry && is_same)
        && (earlier.has_file(read.file)?
            || earlier.has_any_entry(read.end.clone())?
            || (!is_same_entry
                && (earlier.has_changed_way(name)? || earlier.has_changed_way(&read.real)?))))
}
