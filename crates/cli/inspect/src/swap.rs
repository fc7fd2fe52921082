//! Puts a bundled MPI with the same binary interface in the place of one that cutline cannot sit beneath.
//!
//! A preloaded library takes the place of any other with its soname, whatever the program's own search path is. The loader
//! itself then shows whether every import is met. `scripts/bundle.sh` makes the bundles.

use crate::fortran::{self, Compiler};
use crate::libraries::{Library, Loading, exported_functions, with_elf};
use crate::mpi::{self, Family, Found};
use std::ffi::OsString;
use std::path::{Path, PathBuf};

#[derive(Debug, PartialEq)]
pub struct Swap {
    /// As in "MPICH 5.0.2".
    pub name: String,
    pub bundle: PathBuf,
    /// The program's own libraries that wrap MPI's functions, and so have to stay ahead of it.
    pub(crate) wrappers: Vec<PathBuf>,
    pub(crate) replacements: Vec<PathBuf>,
    /// The files for which this was found sound.
    pub checked: Vec<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum Unsound {
    #[error("this install has no bundled MPI in {}, as one from `make dist` has", .0.display())]
    NotBundled(PathBuf),
    #[error("no bundled MPI has the binary interface of {0}")]
    OtherInterface(String),
    #[error("the bundled {0} does not fit it: {1}")]
    Objection(String, String),
    #[error(
        "{} calls MPI from Fortran that gfortran has not compiled, so the bundled MPI may take its LOGICAL values for others",
        .0.display()
    )]
    OtherFortran(PathBuf),
    #[error(
        "nothing shows that it was built for gfortran's default types, so the bundled MPI may misread a LOGICAL, INTEGER or REAL"
    )]
    OtherFortranTypes,
    #[error("the loader cannot preload {}, whose path has a space or a colon", .0.display())]
    OddPath(PathBuf),
}

impl Swap {
    /// For `LD_PRELOAD`.
    pub fn preload(&self) -> OsString {
        Vec::from_iter(self.wrappers.iter().chain(&self.replacements).map(|it| it.as_os_str()))
            .join(":".as_ref())
    }

    /// Takes in the swap for another program of the same rank, unless the two would need different libraries.
    pub(crate) fn absorb(&mut self, other: Self) {
        if (&self.bundle, &self.wrappers) == (&other.bundle, &other.wrappers) {
            let new =
                Vec::from_iter(other.replacements.into_iter().filter(|it| !self.replacements.contains(it)));
            self.replacements.extend(new);
            self.checked.extend(other.checked);
        }
    }
}

pub(crate) fn plan(
    loading: &Loading,
    libraries: &[Library],
    mpi: &Found,
    bundles: &Path,
) -> Result<Swap, Unsound> {
    let bundle = bundles.join(match mpi.family {
        Family::OpenMpi4 => "openmpi-4",
        Family::OpenMpi5 => "openmpi-5",
        Family::Mpich => "mpich",
    });
    let name =
        std::fs::read_to_string(bundle.join("name")).map_err(|_| Unsound::NotBundled(bundle.clone()))?;
    let replacement = |library: &Library| {
        Some(bundle.join("lib").join(&library.name)).filter(|it| is_part_of_mpi(library) && it.exists())
    };
    replacement(mpi.library).ok_or_else(|| Unsound::OtherInterface(mpi.library.name.clone()))?;
    let files = libraries.iter().filter(|it| !is_part_of_mpi(it)).map(|it| &it.path).chain([&loading.file]);
    let callers = Vec::from_iter(files.filter_map(|file| Some((file, fortran::compiler_of_calls(file)?))));
    if let Some((file, _)) = callers.iter().find(|(_, compiler)| *compiler == Compiler::Other) {
        return Err(Unsound::OtherFortran(file.into()));
    }
    if !callers.is_empty() && !fortran::is_gfortrans_default(mpi, libraries) {
        return Err(Unsound::OtherFortranTypes);
    }
    let ahead = libraries.iter().take_while(|it| it.name != mpi.library.name);
    let swap = Swap {
        name: name.trim().into(),
        wrappers: ahead
            .filter(|it| !is_part_of_mpi(it) && wraps_mpi(&it.path))
            .map(|it| it.path.clone())
            .collect(),
        replacements: libraries.iter().filter_map(replacement).collect(),
        checked: vec![loading.file.clone()],
        bundle,
    };
    let is_odd =
        |path: &&PathBuf| path.as_os_str().as_encoded_bytes().iter().any(|byte| b" :".contains(byte));
    if let Some(path) = swap.wrappers.iter().chain(&swap.replacements).chain(&swap.checked).find(is_odd) {
        return Err(Unsound::OddPath(path.clone()));
    }
    match objection(loading, &swap) {
        Ok(None) => Ok(swap),
        Ok(Some(objection)) => Err(Unsound::Objection(swap.name, objection)),
        Err(flaw) => Err(Unsound::Objection(swap.name, flaw.to_string())),
    }
}

/// The first that the swap brings about. A library may leave symbols open by itself, as Python's modules do.
fn objection(loading: &Loading, swap: &Swap) -> Result<Option<String>, crate::Flaw> {
    let ((_, before), (left, after)) = (loading.bind("".as_ref())?, loading.bind(&swap.preload())?);
    // It would supply whatever ours lacks, and those functions would work on an MPI that was never started.
    let second = mpi::find(&left).filter(|it| !it.library.path.starts_with(&swap.bundle));
    let second = second.map(|it| format!("{} would be loaded as well", it.library.path.display()));
    // Only the addresses of Open MPI's `MPI_STATUS_IGNORE` and its like matter, and its own libraries differ on their sizes.
    let matters = |it: &&String| !(it.contains("Symbol `mpi_fortran_") && it.contains("has different size"));
    Ok(second.or_else(|| after.difference(&before).find(matters).cloned()))
}

/// Its C library, its bindings, and what only they use. A profiler such as `libmpiP` is not among them.
fn is_part_of_mpi(library: &Library) -> bool {
    ["libmpi.", "libmpi_", "libmpich", "libmpifort", "libmpicxx", "libopen-pal.", "libopen-rte."]
        .iter()
        .any(|start| library.name.starts_with(start))
}

fn wraps_mpi(library: &Path) -> bool {
    let is_mpis = |name: &str| name.starts_with("MPI_") || name.starts_with("mpi_");
    with_elf(library, |elf, _| exported_functions(elf).any(is_mpis)) == Some(true)
}
