//! The calls that could take a program beyond our protection, or to a wrong answer.

use crate::{Phase, errata, fabric, pmi, refuse, settings, symbols, this_rank, waiting};
use std::ffi::{CStr, c_char, c_int};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const MPI_THREAD_MULTIPLE: c_int = 3;

const UNSUITABLE_MPI: &str = "this MPI would send its messages past cutline, where they cannot be saved; use one \
    that was built with libfabric, or have it swapped for a bundled one: set CUTLINE_SWAP_MPI_FOR to the program or the \
    Python extension that loads it";

static DYNAMIC_WINDOWS_WOULD_HANG: AtomicBool = AtomicBool::new(false);

intercept!(MPI_Init(argc argv) |real| start(false, real));
intercept!(MPI_Init_thread(argc argv level provided) |real| start(level as c_int == MPI_THREAD_MULTIPLE, real));

fn start(is_threaded: bool, initialize: impl FnOnce() -> c_int) -> c_int {
    // Again, in case the program has changed them.
    settings::apply(&this_rank().world);
    crate::swapped::prepare();
    if is_mpich_without_libfabric() {
        refuse(UNSUITABLE_MPI);
    }
    match (errata::is_open_mpi_4(), is_threaded) {
        (true, false) => settings::build_windows_from_messages(),
        (true, true) => DYNAMIC_WINDOWS_WOULD_HANG.store(true, Relaxed),
        (false, _) => {}
    }
    let count_threads = this_rank().host.count_threads;
    let threads_before = count_threads();
    let result = settings::with_plain_topology(initialize);
    let started = count_threads().zip(threads_before).map_or(0, |(now, before)| now.saturating_sub(before));
    crate::OWN_THREADS.store(started, Relaxed);
    let is_on_our_channels = fabric::is_in_use() && crate::phase() == Phase::Running;
    // Libraries of stubs, for serial runs, have no profiling interface and send nothing.
    if result == 0 && !is_on_our_channels && symbols::find(c"PMPI_Init").is_some() {
        refuse(UNSUITABLE_MPI);
    }
    result
}

/// Open MPI would go on to end the process, with a message that blames a component which we have asked for.
#[unsafe(no_mangle)]
unsafe extern "C" fn mca_base_framework_open(framework: *const [*const c_char; 2], flags: c_int) -> c_int {
    crate::swapped::require_plug_ins();
    // SAFETY: Open MPI's own call. A framework begins with the names of its project and of itself.
    unsafe {
        let result = call!(mca_base_framework_open(framework, flags));
        if result != 0 && is_rank() && [c"mtl", c"btl"].contains(&CStr::from_ptr((*framework)[1])) {
            refuse(UNSUITABLE_MPI);
        }
        result
    }
}

/// Version 4 fails here if it has no plug-in that can use our process manager.
#[unsafe(no_mangle)]
unsafe extern "C" fn orte_init(count: super::Word, arguments: super::Word, kind: super::Word) -> c_int {
    // SAFETY: Open MPI's own call.
    let result = unsafe { call!(orte_init(count, arguments, kind)) };
    if result != 0 && is_rank() { refuse(UNSUITABLE_MPI) } else { result }
}

/// Not one of Open MPI's tools, which a rank may have started.
fn is_rank() -> bool {
    crate::THIS_RANK.get().is_some()
}

/// Asked beforehand, or it would first be refused for the sockets that it opens, with no cure named.
fn is_mpich_without_libfabric() -> bool {
    errata::stated_by_mpich("Device").is_some_and(|device| !device.contains("ofi"))
}

macro_rules! dynamic_processes {
    ($($name:ident)*) => {$(
        intercept!($name() |_real| pmi::refuse_dynamic_processes(stringify!($name)));
    )*};
}

dynamic_processes!(MPI_Comm_spawn MPI_Comm_spawn_multiple MPI_Open_port MPI_Comm_accept MPI_Comm_connect);
dynamic_processes!(MPI_Comm_join MPI_Publish_name MPI_Lookup_name);

intercept!(MPI_Win_create(base size unit info communicator window) [unit: count] |_real, with| {
    errata::make_window(&"MPI_Win_create", communicator, window, |own| with(base, size, unit, info, own, window))
});

intercept!(MPI_Win_allocate(size unit info communicator base window) [unit: count] |_real, with| {
    errata::make_window(&"MPI_Win_allocate", communicator, window, |own| with(size, unit, info, own, base, window))
});

intercept!(MPI_Win_allocate_shared(size unit info communicator base window) [unit: count] |_real, with| {
    let mut ranks: c_int = 0;
    // SAFETY: the communicator is the program's, and the MPI checks it.
    unsafe { call!(PMPI_Comm_size(communicator, &raw mut ranks)) };
    if ranks > 1 {
        refuse(
            "MPI_Win_allocate_shared was called for several ranks, but ranks share no memory under cutline; \
             call it on a communicator from MPI_Comm_split_type(MPI_COMM_TYPE_SHARED), as a cluster requires",
        );
    }
    errata::make_window(&"MPI_Win_allocate_shared", communicator, window, |own| with(size, unit, info, own, base, window))
});

intercept!(MPI_Win_create_dynamic(info communicator window) |_real, with| {
    if DYNAMIC_WINDOWS_WOULD_HANG.load(Relaxed) {
        refuse(
            "across a network, Open MPI 4 deadlocks on dynamic windows under MPI_THREAD_MULTIPLE; ask for \
             MPI_THREAD_SERIALIZED (with mpi4py, set MPI4PY_RC_THREAD_LEVEL=serialized), or use MPICH",
        );
    }
    errata::make_window(&"MPI_Win_create_dynamic", communicator, window, |own| with(info, own, window))
});

/// Without shared memory Open MPI keeps a shared file pointer in a file beside the one that is open. If it cannot make that,
/// these calls fail, and by default a program goes on after an error on a file.
macro_rules! with_shared_pointer {
    ($($name:ident($file:ident $($argument:ident)*) $([$($wide:tt)*])?)*) => {$(
        intercept!($name($file $($argument)*) $([$($wide)*])? |real| {
            let name = &stringify!($name);
            let is_collective = name.contains("ordered") || name.contains("seek");
            check_shared_pointer(name, $file, if is_collective { waiting::blocking(name, real) } else { real() })
        });
    )*};
}

with_shared_pointer! {
    MPI_File_read_shared(file a b c d) [b: count] MPI_File_write_shared(file a b c d) [b: count]
    MPI_File_iread_shared(file a b c d) [b: count] MPI_File_iwrite_shared(file a b c d) [b: count]
    MPI_File_read_ordered(file a b c d) [b: count] MPI_File_write_ordered(file a b c d) [b: count]
    MPI_File_read_ordered_begin(file a b c) [b: count] MPI_File_write_ordered_begin(file a b c) [b: count]
    MPI_File_seek_shared(file a b) MPI_File_get_position_shared(file a)
}

fn check_shared_pointer(name: &str, file: super::Word, result: c_int) -> c_int {
    const MPI_ERR_OTHER: c_int = 16;
    // For a file that is open for writing, Open MPI's last resort claims to tell the position, and leaves it as it was.
    let mut position = i64::MIN;
    // SAFETY: the file is the program's, and the MPI has just checked it.
    let mut has_no_pointer = || match unsafe { call!(PMPI_File_get_position_shared(file, &raw mut position)) }
    {
        0 => position < 0,
        error => error == result,
    };
    let is_suspect = result == MPI_ERR_OTHER || result == 0 && name == "MPI_File_get_position_shared";
    if is_suspect && errata::is_open_mpi() && has_no_pointer() {
        refuse(&format!(
            "{name} needs a shared file pointer, which Open MPI can keep only in the file's own directory here; \
             link the file into a directory that you can write, or use explicit offsets"
        ));
    }
    result
}
