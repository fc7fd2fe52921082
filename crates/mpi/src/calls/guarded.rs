//! The calls that could take a program beyond our protection, or to a wrong answer.

use crate::{fabric, pmi, refuse, settings, this_rank};
use std::ffi::c_int;

intercept!(MPI_Init(argc argv) |real| start(real));
intercept!(MPI_Init_thread(argc argv required provided) |real| start(real));

fn start(initialize: impl FnOnce() -> c_int) -> c_int {
    // In a rank's child, this is as far as it gets.
    this_rank();
    let result = settings::with_plain_topology(initialize);
    if result == 0 && !(fabric::is_in_use() && crate::phase() == crate::Phase::Running) {
        refuse(
            "this MPI started without cutline beneath it, so its messages could not be saved; use Open MPI \
             4.1 built with libfabric, or an MPICH built with --with-device=ch4:ofi (`pip install mpich`)",
        );
    }
    result
}

macro_rules! dynamic_processes {
    ($($name:ident)*) => {$(
        intercept!($name() |_real| pmi::refuse_dynamic_processes(stringify!($name)));
    )*};
}

dynamic_processes!(MPI_Comm_spawn MPI_Comm_spawn_multiple MPI_Open_port MPI_Comm_accept MPI_Comm_connect);
dynamic_processes!(MPI_Comm_join MPI_Publish_name MPI_Lookup_name);

intercept!(MPI_Win_allocate_shared(size unit info communicator base window) |real| {
    let mut ranks: c_int = 0;
    // SAFETY: the communicator is the program's, and the MPI checks it.
    unsafe { call!(PMPI_Comm_size(communicator, &raw mut ranks)) };
    if ranks > 1 {
        refuse(
            "MPI_Win_allocate_shared was called for several ranks, but ranks share no memory under cutline; \
             call it on a communicator from MPI_Comm_split_type(MPI_COMM_TYPE_SHARED), as a cluster requires",
        );
    }
    real()
});
