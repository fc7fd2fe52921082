//! The environment that steers each MPI onto our channels, and keeps its state in private memory.
//!
//! A rank does not know which MPI it will load, so it gets the settings of all. The environment outranks
//! an MPI's configuration files, and ours outranks the user's. Nothing here chooses a collective algorithm.

use crate::{World, phantom};
use std::env;
use std::ffi::OsStr;

const OPEN_MPI: &[(&str, &str)] = &[
    // That leaves version 4 with Flux's plug-in, which takes its PMI from any library that we name.
    // Version 5 would object to hearing of that one.
    ("OMPI_MCA_pmix", "^isolated,ext1x,ext2x,ext3x,pmix3x,s1,s2,cray"),
    ("OMPI_MCA_ess", "pmi"),
    ("OMPI_MCA_schizo", "flux,ompi,orte"),
    // Every message goes through libfabric, one-sided ones included.
    ("OMPI_MCA_pml", "cm"),
    ("OMPI_MCA_mtl", "ofi"),
    ("OMPI_MCA_mtl_ofi_provider_include", "cutline"),
    ("OMPI_MCA_mtl_ofi_tag_mode", "ofi_tag_full"),
    ("OMPI_MCA_mtl_ofi_enable_sep", "0"),
    ("OMPI_MCA_btl", "self,ofi"),
    ("OMPI_MCA_osc", "sm,rdma"),
    ("OMPI_MCA_osc_rdma_btls", "ofi"),
    ("OMPI_MCA_osc_rdma_acc_use_amo", "0"),
    // Or a short fetching accumulate into a derived datatype is unpacked from beyond its buffer.
    ("OMPI_MCA_osc_rdma_network_max_amo", "0"),
    // The default, on which `errata::windows` counts.
    ("OMPI_MCA_osc_pt2pt_buffer_size", "8192"),
    // An accumulate that waits for the one before it polls meanwhile. With a second receive, that would start on the next fragment.
    ("OMPI_MCA_osc_pt2pt_receive_count", "1"),
    ("OMPI_MCA_btl_ofi_mode", "0"),
    ("OMPI_MCA_mpi_leave_pinned", "0"),
    // It is for several ranks on each of several nodes. Here each rank is alone, so it would only hand every call on, and
    // lose memory with each communicator.
    ("OMPI_MCA_coll_han_priority", "-1"),
    ("OMPI_MCA_coll_hcoll_enable", "0"),
    ("OMPI_MCA_coll_ucc_enable", "0"),
    // No session directory, no shared segment or semaphore, no patches to the C library.
    ("OMPI_MCA_orte_create_session_dirs", "0"),
    ("OMPI_MCA_shmem", "mmap"),
    ("OMPI_MCA_sharedfp", "^sm"),
    ("OMPI_MCA_memory", "^patcher"),
];

/// Intel MPI descends from MPICH.
const MPICH: &[(&str, &str)] = &[
    ("MPIR_CVAR_CH4_NETMOD", "ofi"),
    ("I_MPI_FABRICS", "ofi"),
    // Or Intel MPI squeezes the sender into the tag, and allows smaller tags than in a plain run.
    ("MPIR_CVAR_CH4_OFI_ENABLE_DATA", "1"),
    // Left to what we offer: see `errata::must_fetch_long_messages`.
    ("MPIR_CVAR_CH4_OFI_ENABLE_RMA", "-1"),
    ("MPIR_CVAR_CH4_OFI_AM_LONG_FORCE_PIPELINE", "0"),
    // Above it, messages would be written to remote memory.
    ("MPIR_CVAR_CH4_OFI_EAGER_THRESHOLD", "-1"),
    // It would spare a copy only for a datatype of one block, and crashes in a matched receive of one from any source.
    ("MPIR_CVAR_CH4_OFI_ENABLE_PT2PT_NOPACK", "0"),
    ("I_MPI_PMI", "pmi1"),
    ("MPIR_CVAR_PMI_VERSION", "1"),
    // With more, a second endpoint would be opened.
    ("MPIR_CVAR_CH4_NUM_VCIS", "1"),
    ("MPIR_CVAR_CH4_RESERVE_VCIS", "0"),
];

/// What a launcher around ours may have left behind, to lead the MPI to itself.
const OTHER_LAUNCHERS: &[&str] = &[
    "OMPI_MCA_orte_local_daemon_uri",
    "OMPI_MCA_orte_hnp_uri",
    "PMIX_NAMESPACE",
    "PMI_PORT",
    "I_MPI_PMI_LIBRARY",
];

/// What a site sets for its own network. Each would lead the MPI to a provider, a library or a thread that is not there.
const OTHER_NETWORKS: &[&str] = &[
    "I_MPI_OFI_PROVIDER",
    "I_MPI_OFI_LIBRARY",
    "I_MPI_ASYNC_PROGRESS",
    "OMPI_MCA_mtl_ofi_provider_exclude",
    "OMPI_MCA_opal_common_ofi_provider_include",
    "OMPI_MCA_opal_common_ofi_provider_exclude",
    "MPIR_CVAR_OFI_USE_PROVIDER",
];

/// Exploring the real machine is most of `MPI_Init`'s time, and what it found would be wrong after a move.
const PLAIN_TOPOLOGY: &[(&str, &str)] =
    &[("HWLOC_SYNTHETIC", "pack:1 core:1 pu:1"), ("HWLOC_PLUGINS_PATH", "/nonexistent")];

pub(crate) fn apply(world: &World) {
    OTHER_LAUNCHERS.iter().chain(OTHER_NETWORKS).for_each(|name| remove(name));
    OPEN_MPI.iter().chain(MPICH).for_each(|(name, value)| set(name, value));
    // The loader's first name for us holds in every process, and after a restore. Its present one is for debuggers.
    set("FLUX_PMI_LIBRARY_PATH", cutline_guest::LIBRARY_PATH);
    // Open MPI takes the upper half for the job's family, and family 0 for its own daemons.
    set("FLUX_JOB_ID", ((world.job.0 % 0xfff0 + 1) << 16 | 1).to_string());
    set("PMI_FD", phantom::PMI_FD.to_string());
    // Wrapper scripts read these too.
    for name in ["PMI_RANK", "OMPI_COMM_WORLD_RANK"] {
        set(name, world.rank.to_string());
    }
    for name in ["PMI_SIZE", "OMPI_COMM_WORLD_SIZE", "OMPI_UNIVERSE_SIZE"] {
        set(name, world.size.to_string());
    }
}

/// Whether [`apply`] sets this variable in order to lead an MPI to us. Those that only number the rank do not count.
pub fn steers_mpi(name: &OsStr) -> bool {
    let names = OPEN_MPI.iter().chain(MPICH).map(|(name, _)| *name);
    names.chain(["FLUX_PMI_LIBRARY_PATH", "FLUX_JOB_ID", "PMI_FD"]).any(|it| it == name)
}

/// Open MPI 4's other way of making windows. It has fewer bugs, but does not allow `MPI_THREAD_MULTIPLE`.
pub(crate) fn build_windows_from_messages() {
    set("OMPI_MCA_osc", "sm,pt2pt");
    set("OMPI_MCA_btl", "self");
}

/// The program's own use of hwloc, before or after, sees the real machine.
pub(crate) fn with_plain_topology<T>(start_mpi: impl FnOnce() -> T) -> T {
    let ours: Vec<_> = PLAIN_TOPOLOGY.iter().filter(|(name, _)| env::var_os(name).is_none()).collect();
    ours.iter().for_each(|(name, value)| set(name, value));
    let result = start_mpi();
    ours.iter().for_each(|(name, _)| remove(name));
    result
}

pub(crate) fn set(name: &str, value: impl AsRef<OsStr>) {
    // SAFETY: this runs before `main`, or around `MPI_Init`, which changes the environment itself.
    unsafe { env::set_var(name, value) }
}

pub(crate) fn remove(name: &str) {
    // SAFETY: as in `set`.
    unsafe { env::remove_var(name) }
}
