//! Cures for bugs that an MPI has only when it runs over a provider like ours.
//!
//! A plain run takes another path and never meets them, so without these we would turn a
//! right answer into a wrong one. Each cure is harmless in a release that no longer has the bug.

mod matched;
mod tables;

pub(crate) use matched::{acknowledge, hide_acknowledged};

use crate::symbols::{self, Foreign};
use std::sync::{Once, OnceLock};

fn is_open_mpi() -> bool {
    static ANSWER: OnceLock<bool> = OnceLock::new();
    *ANSWER.get_or_init(|| symbols::find(c"ompi_mpi_init").is_some())
}

pub(crate) fn is_open_mpi_4() -> bool {
    is_open_mpi() && symbols::find(c"PMPI_Session_init").is_none()
}

/// Without remote reads MPICH sends a long active message in pieces, and one that has had to wait behind another
/// overwrites its own header. So it is offered them, though not for windows. Intel MPI fetches such messages anyway.
pub(crate) fn must_fetch_long_messages() -> bool {
    static ANSWER: OnceLock<bool> = OnceLock::new();
    *ANSWER.get_or_init(|| !is_open_mpi() && symbols::find(c"I_MPI_Check_image_status").is_none())
}

/// Open MPI's first barrier comes just after it has chosen its transports.
pub(crate) fn handle_barrier() {
    static PATCHED: Once = Once::new();
    if crate::fabric::is_in_use() && is_open_mpi() {
        PATCHED.call_once(tables::patch_tables);
    }
}

/// While Open MPI waits in a blocking send it polls only us, and its nonblocking collectives stand still.
/// The receiver may be waiting for one of those. So whenever a wait begins to drag, we drive them.
#[inline]
pub(crate) fn drive_collectives(fruitless_polls: u32) {
    static PROGRESS: Foreign = Foreign::named("opal_progress\0");
    if matches!(fruitless_polls, 32 | 40 | 48 | 56) && is_open_mpi() {
        // SAFETY: this is its type, and it is written to be called from within its own callbacks.
        unsafe { PROGRESS.get::<unsafe extern "C" fn()>()() }
    }
}
