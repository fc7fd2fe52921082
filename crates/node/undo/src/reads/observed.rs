//! What lost work has seen of files, for the rollback's [audit](crate::rollback).

use super::{Entry, Kept, Read};
use crate::identity::FileId;
use crate::past::Past;
use std::collections::BTreeMap;
use std::io;

/// Each noted open, read or look, by the regular file that it has found.
pub(crate) fn observed(past: &Past) -> io::Result<BTreeMap<FileId, Vec<Read>>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for records in &past.epochs {
        for log in records.logs()? {
            // These repeat what earlier lost work has seen.
            let is_copied =
                |it: &Entry| it.read.kept == Kept::Redone || (it.read.is_file() && it.numbers.is_empty());
            let reads = records.parse_reads(&log)?.into_iter().filter(|it| !is_copied(it)).map(|it| it.read);
            for read in reads.filter(|it| it.mode & libc::S_IFMT == libc::S_IFREG && it.kept != Kept::Source)
            {
                all.entry(past.successors.of(read.file, records.incarnation)).or_default().push(read);
            }
        }
    }
    Ok(all)
}
