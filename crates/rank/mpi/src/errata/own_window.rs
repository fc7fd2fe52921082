//! Has Open MPI's windows poll as in [`super::serve_windows`] for a caller that bypasses our exported functions.
//!
//! One that is bound to the library itself, as by `RTLD_DEEPBIND`, reaches only the entries of the window's own table.

use super::progress;
use super::tables::{Original, WindowCalls};
use crate::calls::Word;
use std::ffi::c_int;

/// For a window that has just been made. A process makes all of them with one plugin, so their tables start alike.
pub(super) fn patch(calls: &mut WindowCalls) {
    macro_rules! poll_before {
        ($($entry:ident)*) => {$({
            static ORIGINAL: Original<super::tables::Synchronize> = Original::new();
            unsafe extern "C" fn polling(first: Word, second: Word) -> c_int {
                progress();
                // SAFETY: the MPI's own call.
                unsafe { ORIGINAL.get()(first, second) }
            }
            ORIGINAL.replace(&mut calls.$entry, polling);
        })*};
    }
    poll_before!(osc_unlock osc_unlock_all osc_sync osc_flush osc_flush_all osc_flush_local osc_flush_local_all);
}
