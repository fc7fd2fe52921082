//! A bundled MPI that the launch has put in the place of the program's own.

use crate::settings::{remove, set};
use crate::{refuse, symbols};
use cutline_guest::MPI_SWAP_VARIABLE;
use std::env;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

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

/// The bundled Open MPI's directory of plug-ins.
static PLUG_INS: OnceLock<PathBuf> = OnceLock::new();

/// Open MPI loads some only at their first use. Without them MPI-IO returns errors, which few programs look at.
pub(crate) fn require_plug_ins() {
    if let Some(gone) =
        PLUG_INS.get().filter(|it| matches!(rustix::fs::stat(*it), Err(rustix::io::Errno::NOENT)))
    {
        refuse(&format!(
            "its MPI needs {}, which is gone; put that install of cutline back, or a link to it, and run the same command again",
            gone.display()
        ));
    }
}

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
    let plug_ins = bundle.join("lib/openmpi");
    rustix::fs::stat(&plug_ins).is_ok().then(|| PLUG_INS.set(plug_ins));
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
