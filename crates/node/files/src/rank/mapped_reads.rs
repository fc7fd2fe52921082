//! What a rank may have read through mappings while others had cut and it had not.
//!
//! A load cannot look for a marker as a call does. So every range that is mapped at some time between the announcement
//! of a snapshot and the cut counts as read just before the cut. Children hear of no announcement, so they mark on the
//! page every file that they map or inherit mapped.

use super::conflicts;
use super::process::{Part, has_descendants, is_rank, page, settings, spoil};
use cutline_protocol::Epoch;
use cutline_undo::Access;
use cutline_undo::identity::{FileId, kernel_name};
use rustix::fd::BorrowedFd;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

pub(super) struct MappedReads {
    /// By file, start and end, each with the file's name.
    own: BTreeMap<(FileId, u64, u64), PathBuf>,
    /// The page's marks, as they were at the cut.
    childrens: Vec<u64>,
}

pub(super) static MAPPED_READS: Part<MappedReads> =
    Part::new(MappedReads { own: BTreeMap::new(), childrens: Vec::new() });

/// In a rank it does nothing unless a cut is expected.
pub(super) fn note(fd: BorrowedFd, file: FileId, bytes: Range<u64>) -> io::Result<()> {
    if !is_rank() {
        note_in_child(file);
    } else if page().armed().is_some() {
        MAPPED_READS.lock().own.insert((file, bytes.start, bytes.end), kernel_name(fd)?);
    }
    Ok(())
}

fn marks() -> &'static [AtomicU64] {
    &page().mapped_by_children
}

/// The word and the bit, which the file shares with others.
fn mark_of(file: FileId) -> (usize, u64) {
    (file.0 as usize / 64 % marks().len(), 1 << (file.0 % 64))
}

pub(super) fn note_in_child(file: FileId) {
    let (word, bit) = mark_of(file);
    marks()[word].fetch_or(bit, SeqCst);
}

/// For a child whose marks a cut or a restore has taken.
pub(super) fn note_all_in_child() {
    super::views::MAPPED.lock().keys().copied().for_each(note_in_child);
}

/// When a snapshot is announced. What children have mapped is forgotten too, unless one is still there.
pub(super) fn forget() {
    MAPPED_READS.lock().own.clear();
    // In this order, so that nothing is lost of a child that starts meanwhile.
    let taken = Vec::from_iter(marks().iter().map(|word| word.swap(0, SeqCst)));
    if has_descendants() {
        marks().iter().zip(taken).for_each(|(word, bits)| _ = word.fetch_or(bits, SeqCst));
    }
}

pub(super) fn handle_cut() {
    MAPPED_READS.lock().childrens = marks().iter().map(|word| word.swap(0, SeqCst)).collect();
}

/// Once every rank has cut: gives the snapshot up if another rank has claimed any of those bytes.
pub(super) fn check(epoch: Epoch) -> io::Result<()> {
    let (own, childrens) = {
        let reads = &mut *MAPPED_READS.lock();
        (std::mem::take(&mut reads.own), std::mem::take(&mut reads.childrens))
    };
    let has_childrens = childrens.iter().any(|word| *word != 0);
    for records in if own.is_empty() && !has_childrens { Vec::new() } else { conflicts::marked(epoch)? } {
        let is_claimed = |file, range| {
            records.claimant(file, Access::Write, &range, settings().rank).map(|it| it.is_some())
        };
        for ((file, start, end), name) in &own {
            if is_claimed(*file, *start..*end)? {
                spoil(epoch, &format!("had {} mapped while another process changed it", name.display()));
            }
        }
        for file in if has_childrens { records.files_claimed_for_writing()? } else { Vec::new() } {
            if childrens[mark_of(file).0] & mark_of(file).1 != 0 && is_claimed(file, 0..u64::MAX)? {
                spoil(epoch, "had a child with a file mapped while another process changed it");
            }
        }
    }
    Ok(())
}
