//! Finds the MPI that a program would load, and tells whether cutline can sit beneath it.

use crate::{Flaw, map};
use goblin::elf::Elf;
use std::path::{Path, PathBuf};
use std::process::Command;

pub(crate) fn inspect(program: &Path, elf: &Elf, loader: &Path) -> Result<(), Flaw> {
    // Stubs for serial runs and profiling tools define `MPI_Init`, but only an MPI defines this.
    if defines(elf, "PMPI_Comm_create_group") {
        return Err(Flaw::StaticMpi);
    }
    needed_by(program, loader)?.iter().filter(|path| is_named_like_mpi(path)).try_for_each(|path| {
        let bytes = map(path).map_err(Flaw::Unreadable)?;
        Elf::parse(&bytes).map_or(Ok(()), |library| inspect_mpi(path, &library, &bytes))
    })
}

/// Asks the program's own loader, as `ldd` does, since only it knows all the rules of the search.
fn needed_by(program: &Path, loader: &Path) -> Result<Vec<PathBuf>, Flaw> {
    // `$ORIGIN` is the folder of the program itself, not that of a link to it.
    let program = program.canonicalize().map_err(Flaw::Unreadable)?;
    let listing = Command::new(loader).arg(program).env("LD_TRACE_LOADED_OBJECTS", "1").output();
    let listing = listing.map_err(|_| Flaw::MissingLibrary(loader.display().to_string()))?;
    String::from_utf8_lossy(&listing.stdout)
        .lines()
        .filter_map(|line| line.trim().split_once(" => "))
        .map(|(name, place)| match place.rsplit_once(" (0x") {
            Some((path, _address)) => Ok(path.into()),
            None => Err(Flaw::MissingLibrary(name.into())),
        })
        .collect()
}

fn is_named_like_mpi(library: &Path) -> bool {
    library.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"libmpi"))
}

fn inspect_mpi(path: &Path, library: &Elf, bytes: &[u8]) -> Result<(), Flaw> {
    if !defines(library, "PMPI_Comm_create_group") {
        return Ok(());
    }
    if defines(library, "ompi_mpi_comm_world") {
        // Its transports may be plug-ins, so only `MPI_Init` will tell whether it has ours.
        return Ok(());
    }
    // The name is there whether the library is linked or opened by hand.
    let fabric = b"libfabric.so.1";
    let uses_fabric = bytes.windows(fabric.len()).any(|window| window == fabric);
    if uses_fabric { Ok(()) } else { Err(Flaw::MpiWithoutFabric(path.into())) }
}

fn defines(elf: &Elf, name: &str) -> bool {
    [(&elf.dynsyms, &elf.dynstrtab), (&elf.syms, &elf.strtab)].into_iter().any(|(symbols, names)| {
        symbols.iter().any(|symbol| symbol.st_shndx != 0 && names.get_at(symbol.st_name) == Some(name))
    })
}

#[cfg(test)]
mod fuzz {
    use super::*;

    /// Stops short of running the loader that the bytes name.
    #[test]
    fn program_file() {
        cutline_fuzz::check("program_file", &[std::fs::read("/bin/true").unwrap()], |bytes| {
            Elf::parse(bytes).is_ok_and(|elf| inspect_mpi(Path::new("libmpi.so"), &elf, bytes).is_ok())
        });
    }
}
