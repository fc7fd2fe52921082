//! Tells the threads that an MPI has started for itself from those of the program.

use std::cell::Cell;

struct Role {
    is_starting_mpi: Cell<bool>,
    is_of_mpi: Cell<bool>,
}

crate::per_thread!(unsafe fn role() -> &Role = "cutline_mpi_thread_role");

/// The threads that `initialize` starts are the MPI's.
pub fn start_mpi<T>(initialize: impl FnOnce() -> T) -> T {
    role().is_starting_mpi.set(true);
    let result = initialize();
    role().is_starting_mpi.set(false);
    result
}

/// Whether a thread that this one starts now is the MPI's.
pub fn would_start_one() -> bool {
    role().is_starting_mpi.get()
}

/// As a thread begins, with the answer that its creator got from [`would_start_one`].
pub fn begin_thread(is_of_mpi: bool) {
    role().is_of_mpi.set(is_of_mpi);
}

pub fn is_this_one() -> bool {
    role().is_of_mpi.get()
}
