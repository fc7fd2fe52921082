//! Tells whether a program and its MPI take Fortran's types as the bundled MPIs do.
//!
//! An MPI is built for one Fortran compiler, and takes its sizes and its bits for `.true.` from that: 1 for gfortran, and -1 for
//! Intel's and NVIDIA's. If two MPIs agree on those, a swap changes nothing for a program, whatever has compiled it.

use crate::libraries::{Library, defines, imports, with_elf};
use crate::mpi::{Family, Found};
use goblin::elf::{Elf, program_header::PT_LOAD};
use std::path::{Path, PathBuf};

/// Where Open MPI's description of a type has its size.
const SIZE_OFFSET: u64 = 24;

/// How the names in the runtimes of Intel's and NVIDIA's Fortran begin.
const OTHER_RUNTIMES: [&str; 6] =
    ["for_rtl_init", "for_set_reentrancy", "for_write_", "for_read_", "pgf90", "pghpf_"];

#[derive(PartialEq)]
pub(crate) enum Compiler {
    /// As far as the file shows. Every trace of another one can be stripped.
    Gfortran,
    Other,
}

/// None if the file does not call MPI from Fortran.
pub(crate) fn compiler_of_calls(file: &Path) -> Option<Compiler> {
    with_elf(file, |elf, bytes| {
        imports(elf).find(|name| name.starts_with("mpi_") && name.ends_with('_'))?;
        // Linking against libgfortran, as for a library of numerics, does not make the code gfortran's.
        let is_gfortrans =
            imports(elf).any(|name| name.starts_with("_gfortran_")) || defines(elf, "_gfortran_set_args");
        let is_another_runtimes = |name: &str| OTHER_RUNTIMES.iter().any(|it| name.starts_with(it));
        let defined = elf.syms.iter().filter_map(|it| elf.strtab.get_at(it.st_name));
        let is_mixed = imports(elf).chain(defined).any(is_another_runtimes) || has_anothers_note(elf, bytes);
        Some(if is_gfortrans && !is_mixed { Compiler::Gfortran } else { Compiler::Other })
    })?
}

/// Compilers leave their names in `.comment`. gfortran's is just "GCC".
fn has_anothers_note(elf: &Elf, bytes: &[u8]) -> bool {
    let sections =
        elf.section_headers.iter().filter(|it| elf.shdr_strtab.get_at(it.sh_name) == Some(".comment"));
    let mut notes = sections.filter_map(|it| bytes.get(it.file_range()?));
    notes.any(|it| String::from_utf8_lossy(it).contains("Fortran"))
}

/// Also if the MPI was built without Fortran.
pub(crate) fn is_gfortrans_default(mpi: &Found, loaded: &[Library]) -> bool {
    let mut bindings = bindings(mpi, loaded);
    let look = |elf: &Elf, bytes: &[u8]| (defines(elf, "mpi_send_"), has_wider_reals(elf, bytes));
    let Some((has_bindings, false)) = with_elf(&mpi.library.path, look) else { return false };
    bindings.extend(has_bindings.then(|| mpi.library.path.clone()));
    bindings.is_empty()
        || bindings.iter().any(|it| with_elf(it, |elf, _| has_gfortrans_module(elf)) == Some(true))
}

/// Those that the program loads, and those beside the MPI: `mpif.h` alone loads none with a module.
fn bindings(mpi: &Found, loaded: &[Library]) -> Vec<PathBuf> {
    let starts = match mpi.family {
        Family::Mpich => ["libmpifort", "libmpichfort"],
        Family::OpenMpi4 | Family::OpenMpi5 => ["libmpi_mpifh", "libmpi_usempi"],
    };
    let folder = mpi.library.path.canonicalize().and_then(|it| it.with_file_name("").read_dir());
    let beside = folder.into_iter().flatten().flatten().map(|it| it.path());
    let is_binding = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().as_encoded_bytes();
        starts.iter().any(|it| name.starts_with(it.as_bytes()))
    };
    loaded.iter().map(|it| it.path.clone()).chain(beside).filter(is_binding).collect()
}

/// Only gfortran gives this name to the first value of a `TYPE(MPI_Comm)`, which is one default `INTEGER`.
fn has_gfortrans_module(elf: &Elf) -> bool {
    let names =
        elf.dynsyms.iter().filter(|it| it.st_size == 4).filter_map(|it| elf.dynstrtab.get_at(it.st_name));
    names.into_iter().any(|name| name.contains("_MOD___def_init_") && name.ends_with("_Mpi_comm"))
}

/// As `-fdefault-real-8` gives Open MPI. MPICH's handles have the size in them, so there the program brings its own.
fn has_wider_reals(elf: &Elf, bytes: &[u8]) -> bool {
    let size_of = |name| {
        let symbol = elf.dynsyms.iter().find(|it| elf.dynstrtab.get_at(it.st_name) == Some(name))?;
        let address = symbol.st_value.checked_add(SIZE_OFFSET)?;
        let mut loads = elf.program_headers.iter().filter(|it| it.p_type == PT_LOAD);
        let load = loads.find(|it| it.vm_range().contains(&(address as usize)))?;
        let at = (address - load.p_vaddr).checked_add(load.p_offset)?;
        bytes.get(at as usize..)?.first_chunk().map(|it| u64::from_le_bytes(*it))
    };
    [("ompi_mpi_real", 4), ("ompi_mpi_dblprec", 8)].into_iter().any(|(name, size)| size_of(name) > Some(size))
}
