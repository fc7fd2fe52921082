//! Keeps a copy of what a rollback takes out of a log without being sure that it is the job's.
//!
//! A lost client of a file server takes the notes of its last lines with it, so nothing tells those from a line that
//! somebody else has appended after them. They cannot stay in the log or beside it, since every ordinary loss leaves
//! some. The same goes for a log whose verdict dates from an earlier attempt at the rollback.

use super::logs;
use super::names::Names;
use super::ownership::Ownership;
use crate::disk::{self, make_directory, open_or_create, read_or_zeros, write_all_at};
use crate::identity::{FileId, Inode};
use crate::journal::Journal;
use std::io;
use xxhash_rust::xxh3::xxh3_64;

/// Of each log, so that a loss in the middle of a large output does not fill a disk. The last bytes are kept.
const KEPT_BYTES_MAX: u64 = 16 << 20;

/// Comes before the rollback changes any file. `is_own` says which logs it will simply cut back.
pub(super) fn keep(
    journal: &Journal,
    (names, ownership): (&Names, &Ownership),
    is_own: impl Fn(FileId) -> bool,
    is_repeated: bool,
) -> io::Result<()> {
    let is_unsure = |id| ownership.is_log(id) && is_own(id) && (is_repeated || ownership.may_lack_runs(id));
    for (name, it) in names.tree.occupants.iter().filter(|(_, it)| is_unsure(it.id)) {
        let inode = Inode::open(&names.tree.path_of(name))?.filter(|now| now.id == it.id);
        let Some(inode) = inode.filter(|it| it.glance.is_regular()) else { continue };
        let log = match disk::open_unseen(&inode.magic_link()) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => continue,
            opened => opened?,
        };
        let original = names.past.original(it.id).filter(|_| !ownership.is_created(it.id));
        let added = original.map_or(0, |it| it.attributes.size_bytes)..inode.status()?.size_bytes();
        let mut bytes = Vec::new();
        for range in logs::unexplained(&log, ownership.runs(it.id), added)?.into_iter().rev() {
            let mut part =
                vec![0; (range.end - range.start).min(KEPT_BYTES_MAX - bytes.len() as u64) as usize];
            let start = range.end - part.len() as u64;
            read_or_zeros(&log, &mut part, start)?;
            bytes.splice(0..0, part);
        }
        if !bytes.is_empty() {
            // Named after its bytes, so that another attempt makes no second copy.
            let stem = String::from_iter(name.name.to_string_lossy().chars().take(50));
            let directory = journal.doubtful_directory();
            let kept = directory.join(format!("{stem}.{:016x}", xxh3_64(&bytes)));
            let written = make_directory(&directory)
                .and_then(|()| write_all_at(open_or_create(&kept)?, &bytes, 0))
                .and_then(|()| {
                    [&kept, &directory, &journal.directory].into_iter().try_for_each(|it| disk::sync(it))
                });
            match written {
                // Only the rollback would make room.
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOSPC | libc::EDQUOT)) => {}
                written => written?,
            }
        }
    }
    Ok(())
}
