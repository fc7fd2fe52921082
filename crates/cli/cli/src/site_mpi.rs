//! The MPI that a program was built with, and the bundled one that takes its place if cutline cannot sit beneath it.

use cutline_agent::{Config, MpiSwap, say};
use cutline_inspect::{Launch, Mpi, SanitizerOptions, Unsuitable};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

/// Names the program or library that loads the MPI, where the launch line does not show it.
const LOADER_VARIABLE: &str = "CUTLINE_SWAP_MPI_FOR";

pub(crate) fn inspect(
    program: &Path,
    arguments: &[OsString],
    folder: &Path,
    environment: &[(OsString, OsString)],
) -> Result<Option<Mpi>, Unsuitable> {
    let given = |wanted: &str| environment.iter().rfind(|(name, _)| name == wanted).map(|(_, value)| value);
    let variable = |name: &str| given(name).cloned().or_else(|| std::env::var_os(name));
    let [address, leak] = ["ASAN_OPTIONS", "LSAN_OPTIONS"].map(|it| variable(it).unwrap_or_default());
    let loads_mpi = variable(LOADER_VARIABLE).filter(|it| !it.is_empty()).map(|it| folder.join(it));
    let (search_path, loads_mpi) = (given("LD_LIBRARY_PATH").map(|it| &**it), loads_mpi.as_deref());
    // Whatever needs the library says so if it is missing.
    let runtime = cutline_agent::runtime::own().ok().map(|it| it.library());
    cutline_inspect::inspect(Launch {
        program,
        arguments,
        folder,
        search_path,
        loads_mpi,
        bundles: &bundles(),
        runtime,
        sanitizer_options: SanitizerOptions {
            address: &address.to_string_lossy(),
            leak: &leak.to_string_lossy(),
        },
    })
}

/// Checks the program, and returns what takes the place of its MPI.
pub(crate) fn prepare(
    program: &Path,
    arguments: &[OsString],
    folder: &Path,
    environment: &[(OsString, OsString)],
) -> Result<Option<MpiSwap>, Unsuitable> {
    let Some(mpi) = inspect(program, arguments, folder, environment)? else { return Ok(None) };
    let Some((_, swap)) = &mpi.swap else { return Ok(None) };
    let files = Vec::from_iter([&swap.bundle].into_iter().chain(&swap.checked).map(|it| it.as_os_str()));
    Ok(Some(MpiSwap {
        preload: swap.preload(),
        description: files.join(":".as_ref()),
        notice: describe(&mpi),
    }))
}

/// One line for the job, however many programs and Slurm tasks it has.
pub(crate) fn announce(config: &Config) {
    let swap = config.programs.iter().find_map(|program| program.mpi_swap.as_ref());
    let is_first =
        !config.is_started_together || std::env::var_os("SLURM_NODEID").is_none_or(|node| node == "0");
    if let Some(swap) = swap.filter(|_| is_first) {
        say!("cutline: {}", swap.notice);
    }
}

pub(crate) fn describe(mpi: &Mpi) -> String {
    let library = mpi.library.display();
    match &mpi.swap {
        None => library.to_string(),
        Some((obstacle, swap)) => format!(
            "{library} {obstacle}, so it is swapped for the bundled {}; the last bits of sums may differ from its own",
            swap.name
        ),
    }
}

/// `scripts/install.sh` leaves earlier ones in place, for the jobs that use them.
fn bundles() -> PathBuf {
    let prefix = crate::handover::installed_command().ancestors().nth(2).unwrap_or("/".as_ref());
    let lib = prefix.join("lib/cutline");
    lib.join(std::fs::read_to_string(lib.join("mpi-in-use")).as_deref().map_or("mpi", str::trim))
}
