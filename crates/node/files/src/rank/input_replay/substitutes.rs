//! Keeps a version that has been replaced looking the same from one look to the next.
//!
//! The look before an open shows the file that the open is going to get, which has an inode number and a time of change of its own.
//! The later looks at that version must not go back to the original's, or a model would take it for a new one.

use super::super::process::page;
use super::super::virtual_stat;
use super::what_is_at;
use cutline_undo::reads::{Appearance, Read};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;

/// Of the counters that hold those two, for the rank and its children.
fn keys(look: &Read) -> [PathBuf; 2] {
    let Read { file, size_bytes, modified_ns, .. } = look;
    ["inode", "time"].map(|it| format!("\0{it} of {file} {size_bytes} {modified_ns}").into())
}

/// The lost work's `look` has been repeated at `kept`.
pub(super) fn note(look: &Read, kept: &std::path::Path) -> io::Result<()> {
    let Some((_, status)) = what_is_at(kept)?.filter(|it| it.0.id != look.file) else { return Ok(()) };
    for (key, value) in keys(look).iter().zip([virtual_stat::shown(status.inode()).1, status.changed_ns()]) {
        Some(page().reads.counter(key)).filter(|it| it.is_own()).inspect(|it| it.count.store(value, SeqCst));
    }
    Ok(())
}

pub(super) fn appearance(look: &Read) -> Appearance {
    let [inode, changed_ns] =
        keys(look).map(|it| page().reads.has_counter(&it).then(|| page().reads.count(&it)));
    Appearance {
        inode: inode.unwrap_or(look.inode),
        changed_ns: changed_ns.unwrap_or(look.changed_ns),
        ..look.appearance()
    }
}
