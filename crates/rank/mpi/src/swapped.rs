//! A bundled MPI that the launch has put in the place of the program's own.

use crate::settings::{remove, set};
use crate::{refuse, symbols};
use cutline_guest::MPI_SWAP_VARIABLE;
use std::env;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// Where Open MPI looks for its parts. The site's module may have set any of these for its own.
const FOLDERS: [(&str, &str); 8] = [
    ("OPAL_PREFIX", ""),
    ("OPAL_EXEC_PREFIX", ""),
    ("OPAL_LIBDIR", "lib"),
    ("OPAL_PKGLIBDIR", "lib/openmpi"),
    ("OPAL_SYSCONFDIR", "etc"),
    ("OPAL_PKGDATADIR", "share/openmpi"),
    ("PMIX_PREFIX", ""),
    ("PMIX_INSTALL_PREFIX", ""),
];

/// Call it just before `MPI_Init`, when no wrapper can change the program or its environment any more.
pub(crate) fn prepare() {
    let Some(description) = env::var_os(MPI_SWAP_VARIABLE) else { return };
    let files = Vec::from_iter(env::split_paths(&description));
    let Some((bundle, checked)) = files.split_first() else { return };
    let library = symbols::find(c"PMPI_Comm_create_group").and_then(|it| symbols::path_of(it));
    // Otherwise a wrapper has replaced `LD_PRELOAD`, and the program's own MPI is judged as any other.
    if !library.is_some_and(|it| Path::new(it).starts_with(bundle)) {
        return;
    }
    let libraries = symbols::loaded_libraries();
    let libraries =
        libraries.iter().filter_map(|it| Path::new(OsStr::from_bytes(it.to_bytes())).canonicalize().ok());
    if !env::current_exe().into_iter().chain(libraries).any(|it| checked.contains(&it)) {
        refuse(
            "its MPI was swapped for another program, which its wrapper names too; set CUTLINE_SWAP_MPI_FOR to the \
             program that it runs",
        );
    }
    FOLDERS.iter().for_each(|(name, folder)| set(name, bundle.join(folder)));
    ["OPAL_DESTDIR", "OMPI_MCA_mca_base_component_path", "PMIX_MCA_mca_base_component_path"]
        .into_iter()
        .for_each(remove);
    // The programs that the rank starts from now on keep their own libraries.
    let preload = env::var_os("LD_PRELOAD").unwrap_or_default();
    let others = Vec::from_iter(
        env::split_paths(&preload).filter(|it| !it.starts_with(bundle)).map(PathBuf::into_os_string),
    );
    set("LD_PRELOAD", others.join(OsStr::new(":")));
}
