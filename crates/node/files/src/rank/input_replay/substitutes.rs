//! Keeps a version that has been replaced looking the same from one look to the next.
//!
//! The look before an open shows the copy that the open is going to get. That is shown under the original's inode number if
//! the rollback has kept this free. Otherwise it has a number of its own, and the later looks at that version must not go back
//! to the original's, or a model would take it for a new one. If earlier ones have shown that on a file server, the run stops.

use super::super::process::{page, settings};
use super::super::virtual_stat;
use super::what_is_at;
use cutline_undo::identity::{FileId, Status};
use cutline_undo::numbers::InodeNumber;
use cutline_undo::reads::{Appearance, Kept, Lost, Read};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;

/// Of the counter that holds the copy's number, for the rank and its children.
fn key(look: &Read) -> PathBuf {
    let Read { file, size_bytes, modified_ns, .. } = look;
    format!("\0inode of {file} {size_bytes} {modified_ns}").into()
}

pub(super) const RENUMBERED: &str = "that file has been replaced since, and its inode number cannot be kept";

/// This process is about to be given `kept` in the place of the version that the `lost` work has opened. Another file may be
/// `present`. False if the rank `has_seen` that version under a number which a file server may have given to another file.
pub(super) fn give_number(
    lost: &Lost,
    kept: &Path,
    present: Option<(FileId, InodeNumber)>,
    has_seen: bool,
) -> bool {
    let (read, Ok(copy)) = (&lost.entry.read, Status::at(kept)) else { return true };
    let edited = present.filter(|it| it.0 == read.file).map(|it| it.1);
    if let Some(shown) = lost.reserved_number() {
        let device = virtual_stat::shown((shown.0, 0)).0;
        virtual_stat::set([(copy.inode(), (device, shown.1))].into_iter());
    } else if let Some(original) = lost.number_in_use().or(edited).filter(|_| read.kept == Kept::Copy) {
        virtual_stat::share(copy.inode(), original);
    } else if read.kept == Kept::Copy
        && read.is_foreign
        && !settings().is_begun_anew
        && lost.journal.is_remote().unwrap_or(false)
    {
        // From now on the rank sees it under the copy's number.
        let given = &page().reads.counter(&key(read).join("given")).count;
        let is_consistent = !has_seen || given.load(SeqCst) > 0;
        is_consistent.then(|| given.fetch_max(1, SeqCst));
        return is_consistent;
    }
    true
}

/// The lost work's `look` has been repeated at `kept`.
pub(super) fn note(look: &Read, kept: &Path) -> io::Result<()> {
    let Some((_, status)) = what_is_at(kept)?.filter(|it| it.0.id != look.file) else { return Ok(()) };
    let counter = Some(page().reads.counter(&key(look))).filter(|it| it.is_own());
    counter.inspect(|it| it.count.store(virtual_stat::shown(status.inode()).1, SeqCst));
    Ok(())
}

pub(super) fn appearance(look: &Read) -> Appearance {
    let inode = page().reads.has_counter(&key(look)).then(|| page().reads.count(&key(look)));
    Appearance { inode: inode.unwrap_or(look.inode), ..look.appearance() }
}
