//! Finds the MPI among a program's libraries, and tells whether cutline can sit beneath it.

use crate::libraries::{Library, defines, with_elf};
use goblin::elf::Elf;
use std::path::{Path, PathBuf};

/// Stubs for serial runs and profiling tools define `MPI_Init`, but only an MPI defines this.
pub(crate) const HALLMARK: &str = "PMPI_Comm_create_group";

/// Where Open MPI's plug-ins lie, from the folder of its library: as it installs them, and as Debian does.
const PLUG_IN_FOLDERS: [&str; 2] = ["openmpi", "openmpi/lib/openmpi3"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Family {
    /// Also version 3, which has the same binary interface.
    OpenMpi4,
    OpenMpi5,
    /// Whatever is not Open MPI. Its soname tells whether it has MPICH's binary interface.
    Mpich,
}

pub(crate) struct Found<'a> {
    pub(crate) library: &'a Library,
    pub(crate) family: Family,
    /// Why cutline cannot sit beneath it. What is in doubt is left to `MPI_Init`.
    pub(crate) obstacle: Option<&'static str>,
}

pub(crate) fn find(libraries: &[Library]) -> Option<Found<'_>> {
    libraries.iter().filter(|it| it.name.starts_with("libmpi")).find_map(|library| {
        let (family, obstacle) = with_elf(&library.path, |elf, bytes| judge(&library.path, elf, bytes))??;
        Some(Found { library, family, obstacle })
    })
}

fn judge(path: &Path, elf: &Elf, bytes: &[u8]) -> Option<(Family, Option<&'static str>)> {
    const NO_FABRIC: &str = "was built without libfabric as a shared library";
    if !defines(elf, HALLMARK) {
        return None;
    }
    // The name is there whether the library is linked or opened by hand.
    let names_fabric = memchr::memmem::find(bytes, b"libfabric.so.1").is_some();
    if !defines(elf, "ompi_mpi_comm_world") {
        let is_crays = elf.libraries.iter().any(|name| name.starts_with("libpals."))
            || memchr::memmem::find(bytes, b"CRAY MPICH").is_some();
        let obstacle = is_crays.then_some("needs Cray's launcher").or((!names_fabric).then_some(NO_FABRIC));
        return Some((Family::Mpich, obstacle));
    }
    let family = if defines(elf, "PMPI_Session_init") { Family::OpenMpi5 } else { Family::OpenMpi4 };
    let folders = plug_in_folders(path);
    let has_plug_in = |name: &str| folders.iter().any(|it| it.join(format!("mca_{name}.so")).exists());
    // Every build has this one, in the same way as the others.
    let are_all_known = has_plug_in("pml_ob1") || defines(elf, "mca_pml_ob1_component");
    let obstacle = match () {
        _ if !are_all_known => None,
        _ if !names_fabric && !has_plug_in("mtl_ofi") => Some(NO_FABRIC),
        _ if family == Family::OpenMpi4 && !has_plug_in("pmix_flux") => {
            Some("was built without the plug-in `pmix flux`")
        }
        _ => None,
    };
    Some((family, obstacle))
}

fn plug_in_folders(library: &Path) -> Vec<PathBuf> {
    let real = library.canonicalize().unwrap_or_else(|_| library.into());
    let named = std::env::var_os("OMPI_MCA_mca_base_component_path");
    let named = named.iter().flat_map(std::env::split_paths);
    PLUG_IN_FOLDERS.iter().map(|it| real.with_file_name(it)).chain(named).collect()
}

#[cfg(test)]
mod fuzz {
    use super::*;

    /// Stops short of running the loader that the bytes name.
    #[test]
    fn program_file() {
        cutline_fuzz::check("program_file", &[std::fs::read("/bin/true").unwrap()], |bytes| {
            Elf::parse(bytes).is_ok_and(|elf| judge(Path::new("libmpi.so"), &elf, bytes).is_none())
        });
    }
}
