//! Names the sender of a signal by the id that the program knows.

use cutline_guest::identity::{Ids, has_aliases};
use cutline_guest::taken;
use libc::siginfo_t;

/// In the field for an error number, which the kernel leaves zero: the sender has been translated, in an earlier life.
pub(super) const TRANSLATED: i32 = i32::from_le_bytes(*b"cutl");

/// `words` begin with the signal, the error number and the code.
fn translate(words: &mut [i32], sender: usize, mark: i32, ids: Ids) {
    if has_sender(words) {
        if words[1] != TRANSLATED {
            words[sender] = ids.known(words[sender]);
        }
        words[1] = mark;
    }
}

/// Whether the kernel has named a process. With other codes the program has.
fn has_sender(words: &[i32]) -> bool {
    matches!(
        words[..3],
        [1..=64, 0 | TRANSLATED, libc::SI_USER | libc::SI_TKILL] | [libc::SIGCHLD, 0 | TRANSLATED, 1..=6]
    )
}

fn words_of(info: &mut siginfo_t) -> &mut [i32; 32] {
    // SAFETY: the structure is that many plain numbers.
    unsafe { &mut *(&raw mut *info).cast() }
}

/// For a pending signal that goes into an image.
pub(super) fn keep(info: &mut siginfo_t) {
    translate(words_of(info), 4, TRANSLATED, Ids::now());
}

/// For a signal that is about to be shown to the program.
pub(super) fn show(info: &mut siginfo_t, taken_under: Ids) {
    translate(words_of(info), 4, 0, taken_under);
}

/// Likewise for `bytes` that the program has read, if they are from a `signalfd`.
#[inline]
pub(super) fn show_in_read(bytes: &mut [u8], is_signalfd: impl FnOnce() -> bool) {
    let (records @ [_, ..], []) = bytes.as_chunks_mut::<{ size_of::<libc::signalfd_siginfo>() }>() else {
        return;
    };
    let head = |record: &[u8]| -> [i32; 4] {
        std::array::from_fn(|at| i32::from_ne_bytes(record.as_chunks().0[at]))
    };
    if (1..=64).contains(&head(&records[0])[0]) && has_aliases() && is_signalfd() {
        for record in records {
            let mut words = head(record);
            translate(&mut words, 3, 0, taken::ids());
            record[..size_of_val(&words)].copy_from_slice(words.map(i32::to_ne_bytes).as_flattened());
        }
    }
}
