//! Cures for bugs that an MPI has only when it runs over a provider like ours.
//!
//! A plain run takes another path and never meets them, so without these we would turn a
//! right answer into a wrong one. Each cure is harmless in a release that no longer has the bug.

mod communicators;
mod copies;
mod long_structures;
mod matched;
mod own_unit;
mod own_window;
mod receives;
mod sends;
mod shared_pointers;
#[expect(non_snake_case, reason = "Open MPI's own names")]
mod tables;
mod window_buffers;
mod window_numbers;
mod windows;

pub(crate) use matched::{acknowledge, hide_acknowledged};
pub(crate) use receives::{free_unused_buffer, take_over_truncation};
pub(crate) use window_numbers::make_window;

use crate::calls::{call, intercept};
use crate::symbols::{self, Foreign};
use std::ffi::c_int;
use std::sync::{Once, OnceLock};

pub(crate) fn is_open_mpi() -> bool {
    static ANSWER: OnceLock<bool> = OnceLock::new();
    *ANSWER.get_or_init(|| symbols::find(c"ompi_mpi_init").is_some())
}

pub(crate) fn is_open_mpi_4() -> bool {
    static ANSWER: OnceLock<bool> = OnceLock::new();
    *ANSWER.get_or_init(|| is_open_mpi() && symbols::find(c"PMPI_Session_init").is_none())
}

/// A line of MPICH's description of itself, such as `Version`. This may be asked before `MPI_Init`.
pub(crate) fn stated_by_mpich(heading: &str) -> Option<String> {
    const DESCRIPTION_BYTES_MAX: usize = 8192;
    symbols::find(c"PMPI_Get_library_version")?;
    let (mut description, mut len) = (vec![0u8; DESCRIPTION_BYTES_MAX], 0 as c_int);
    // SAFETY: no MPI needs more room.
    unsafe { call!(PMPI_Get_library_version(description.as_mut_ptr(), &raw mut len)) };
    let heading = format!("MPICH {heading}:");
    String::from_utf8_lossy(&description)
        .lines()
        .find_map(|line| Some(line.strip_prefix(&heading)?.trim().into()))
}

/// Whether a handle is a pointer, as in `libmpi_abi`, and not the `int` of MPICH's own interface.
fn has_standard_handles() -> bool {
    static ANSWER: OnceLock<bool> = OnceLock::new();
    *ANSWER.get_or_init(|| {
        let (mut major, mut minor): (c_int, c_int) = (-1, -1);
        if symbols::find(c"PMPI_Abi_get_version").is_some() {
            // SAFETY: this is the call's type.
            unsafe { call!(PMPI_Abi_get_version(&raw mut major, &raw mut minor)) };
        }
        major >= 1
    })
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

/// Before 5.0.9 only `pml ob1` starts the transports from which Open MPI 5 makes windows.
#[unsafe(no_mangle)]
unsafe extern "C" fn mca_pml_base_select(has_progress_threads: bool, is_threaded: bool) -> c_int {
    // SAFETY: Open MPI's own call, and the second does nothing if it has been made already.
    unsafe {
        match call!(mca_pml_base_select(has_progress_threads, is_threaded)) {
            0 if !is_open_mpi_4() => call!(mca_bml_base_init(has_progress_threads, is_threaded)),
            result => result,
        }
    }
}

/// While Open MPI waits in a blocking send it polls only us, and its nonblocking collectives stand still.
/// The receiver may be waiting for one of those. So whenever a wait begins to drag, we drive them.
#[inline]
pub(crate) fn drive_collectives(fruitless_polls: u32) {
    if matches!(fruitless_polls, 32 | 40 | 48 | 56) {
        progress();
    }
}

fn progress() {
    static PROGRESS: Foreign = Foreign::named("opal_progress\0");
    if is_open_mpi() {
        // SAFETY: this is its type, and it is written to be called from within its own callbacks.
        unsafe { PROGRESS.get::<unsafe extern "C" fn()>()() }
    }
}

fn serve_windows() {
    const MPIX_STREAM_NULL: usize = 0x3c00_0000;
    static HAS_STREAMS: OnceLock<bool> = OnceLock::new();
    if is_open_mpi() {
        progress();
    } else if *HAS_STREAMS.get_or_init(|| symbols::find(c"PMPIX_Stream_progress").is_some()) {
        // SAFETY: this is MPICH's own call for one poll of everything.
        unsafe { call!(PMPIX_Stream_progress(MPIX_STREAM_NULL)) };
    } else {
        probe_in_vain();
    }
}

/// Older MPICH, `libmpi_abi` and Intel MPI have no call that only polls.
fn probe_in_vain() {
    /// The highest that every MPI allows. A probe that finds a message takes nothing, but does not poll.
    const TAG: usize = 32767;
    let (own_rank, mut answer): (_, c_int) = (crate::this_rank().world.rank.0, 0);
    // A probe on `MPI_COMM_SELF` would not poll.
    let (world, mut status) = (if has_standard_handles() { 0x101 } else { 0x4400_0000 }, [0 as c_int; 8]);
    // SAFETY: these are the calls' types, and no status is longer. A program that has only sessions has no such communicator.
    unsafe {
        call!(PMPI_Initialized(&raw mut answer));
        if answer != 0 {
            call!(PMPI_Iprobe(own_rank, TAG, world, &raw mut answer, status.as_mut_ptr()));
        }
    }
}

/// A rank serves the others' one-sided calls only when it polls. An MPI does not poll to complete an access to the
/// rank's own window, so a rank that waits there for another's flag would wait for ever.
/// `MPI_Rget` and `MPI_Rget_accumulate` poll first too, in [`long_structures`].
macro_rules! polling_first {
    ($($name:ident $arguments:tt)*) => {$(
        intercept!($name $arguments |real| {
            serve_windows();
            real()
        });
    )*};
}

polling_first! {
    MPI_Win_flush(a b) MPI_Win_flush_local(a b) MPI_Win_flush_all(a) MPI_Win_flush_local_all(a)
    MPI_Win_unlock(a b) MPI_Win_unlock_all(a) MPI_Win_sync(a)
}
