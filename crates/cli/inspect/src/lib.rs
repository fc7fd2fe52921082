//! Tells, before any rank starts, whether a program can run under cutline.
//!
//! Our runtime gets into a rank by being preloaded, and gets beneath its MPI by standing in for libfabric.
//! An MPI that cannot use libfabric is swapped for a bundled one where that is sound. Any other program that would escape
//! is refused here, with the cure. What only shows later, such as an MPI that Python loads, is refused by the runtime when
//! `MPI_Init` is called.

mod fortran;
mod libraries;
mod mpi;
mod sanitizers;
mod swap;

pub use sanitizers::SanitizerOptions;
pub use swap::{Swap, Unsound};

use goblin::elf::{Elf, header::EM_X86_64};
use libraries::Loading;
use memmap2::Mmap;
use rustix::fs::{Access, access};
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};
use std::path::{Path, PathBuf};
use std::{env, io};

/// As many as the kernel follows.
const INTERPRETERS_MAX: usize = 4;
/// A library names no loader.
const SYSTEM_LOADER: &str = "/lib64/ld-linux-x86-64.so.2";
/// No script that only starts a program is longer.
const SCRIPT_BYTES_MAX: usize = 64 << 10;

/// How a rank would be started.
#[derive(Clone, Copy)]
pub struct Launch<'a> {
    pub program: &'a Path,
    pub arguments: &'a [OsString],
    /// Where it starts.
    pub folder: &'a Path,
    /// Its `LD_LIBRARY_PATH`, if that is not this process's.
    pub search_path: Option<&'a OsStr>,
    /// A program or library that loads the MPI, where neither the arguments nor a script name it.
    pub loads_mpi: Option<&'a Path>,
    /// The folder with the MPIs that may be swapped in.
    pub bundles: &'a Path,
    /// cutline's own library, which is the rank's libfabric.
    pub runtime: Option<std::os::fd::BorrowedFd<'a>>,
    pub sanitizer_options: SanitizerOptions<'a>,
}

/// The MPI that a rank would load by itself.
#[derive(Debug)]
pub struct Mpi {
    pub library: PathBuf,
    pub is_open_mpi_5: bool,
    /// Why it has to be replaced, and by what.
    pub swap: Option<(&'static str, Swap)>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot run {}: {flaw}", program.display())]
pub struct Unsuitable {
    pub program: PathBuf,
    pub flaw: Flaw,
}

#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("there is no such program; check its name, and that it is on this machine too")]
    Missing,
    #[error("it is not an executable file; name the program itself, or allow it with `chmod +x`")]
    NotExecutable,
    #[error("it cannot be read ({0}); allow that with `chmod +r`")]
    Unreadable(io::Error),
    #[error("it is neither a program nor a script; if it is a script, begin it with a `#!` line")]
    UnknownFormat,
    #[error("its `#!` line leads to script after script; name a real interpreter there")]
    EndlessInterpreters,
    #[error("it was not built for x86-64, the only processor that cutline supports; rebuild it")]
    ForeignProcessor,
    #[error(
        "it is statically linked, so cutline's library cannot be loaded into it; link it without -static"
    )]
    Static,
    #[error(
        "it is setuid, setgid or has file capabilities, so the loader would not put cutline's library \
         into it; run a plain copy of it"
    )]
    Privileged,
    #[error(
        "it starts a container, which no snapshot could restore; start cutline inside the container, as in \
         `apptainer exec IMAGE cutline run ...`. Under Slurm or on one machine, cutline does that itself for a line of \
         the form `cutline run apptainer exec IMAGE PROGRAM`"
    )]
    ContainerRuntime,
    #[error("it needs {0}, which the loader cannot find; load its module or set LD_LIBRARY_PATH")]
    MissingLibrary(String),
    #[error("its MPI is linked into it, out of cutline's reach; link it against a shared libmpi")]
    StaticMpi,
    #[error("it has ThreadSanitizer, whose memory cannot be saved; build it without -fsanitize=thread")]
    ThreadSanitizer,
    #[error(
        "its AddressSanitizer insists on being loaded before cutline's library; add \
         verify_asan_link_order=0:detect_leaks=0 to ASAN_OPTIONS"
    )]
    SanitizerFirst,
    #[error(
        "its sanitizer would trace it at its end to look for leaks, which fails the job; add detect_leaks=0 to {0}"
    )]
    LeakCheck(&'static str),
    #[error("its loader, {}, is not glibc's, the only C library that cutline can intercept; rebuild it", .0.display())]
    OtherCLibrary(PathBuf),
    #[error("its C library is glibc 2.{0}; run it on 2.28 or later, as in a container of EL8")]
    OldCLibrary(u32),
    #[error(
        "its C library, glibc 2.{0}, is older than this cutline was built for; install one from `make dist`"
    )]
    OlderThanBuild(u32),
    #[error(
        "its MPI, {}, {obstacle}, so its messages would bypass cutline, and {unsound}; build it with an MPI that \
         uses libfabric: Intel MPI, Open MPI --with-ofi, or MPICH --with-device=ch4:ofi --with-libfabric=DIR",
        library.display()
    )]
    MpiWithoutFabric { library: PathBuf, obstacle: &'static str, unsound: Box<Unsound> },
}

/// Checks the file that `exec` would run, looking along `PATH` for a bare name. A script is as suitable as its interpreter.
/// Returns the MPI, if one can be seen from here.
pub fn inspect(launch: Launch) -> Result<Option<Mpi>, Unsuitable> {
    let program = launch.program;
    let first = locate(program).ok_or(Unsuitable { program: program.into(), flaw: Flaw::Missing })?;
    if starts_container(program, launch.arguments) {
        return Err(Unsuitable { program: first, flaw: Flaw::ContainerRuntime });
    }
    let mut path = first.clone();
    for _ in 0..=INTERPRETERS_MAX {
        match inspect_file(&path, launch).map_err(|flaw| Unsuitable { program: path, flaw })? {
            Kind::Script { interpreter } => path = interpreter,
            Kind::Program(None) => return look_behind(&first, launch),
            Kind::Program(mpi) => return Ok(mpi),
        }
    }
    Err(Unsuitable { program: program.into(), flaw: Flaw::EndlessInterpreters })
}

/// Only for the message's sake. Any other container is refused when it is made.
fn starts_container(program: &Path, arguments: &[OsString]) -> bool {
    ["apptainer", "singularity", "podman", "docker"].iter().any(|name| program.ends_with(name))
        && arguments.iter().any(|word| word == "exec" || word == "run")
}

/// For a wrapper, such as `numactl` or a script: the MPI of the programs that its arguments or its text name. It may start
/// none of them, so their flaws are left to show when it does, and a rank makes sure that it is one of those that were checked.
fn look_behind(wrapper: &Path, launch: Launch) -> Result<Option<Mpi>, Unsuitable> {
    if let Some(file) = launch.loads_mpi {
        let loader = libraries::with_elf(file, |elf, _| elf.interpreter.map(PathBuf::from)).flatten();
        let mpi = inspect_libraries(file, loader.unwrap_or(SYSTEM_LOADER.into()), launch);
        return mpi.map_err(|flaw| Unsuitable { program: file.into(), flaw });
    }
    let script = map(wrapper).ok().filter(|it| it.starts_with(b"#!") && it.len() <= SCRIPT_BYTES_MAX);
    let words = script.as_deref().unwrap_or_default().split(|byte| b" \t\r\n\"'=;".contains(byte));
    let paths = words.filter(|word| word.contains(&b'/')).map(OsStr::from_bytes);
    let named =
        launch.arguments.iter().map(OsString::as_os_str).chain(paths).map(|it| launch.folder.join(it));
    let named = std::collections::BTreeSet::from_iter(named.filter(|it| can_run(it)));
    // The wrapper may set these.
    let launch = Launch { sanitizer_options: SanitizerOptions::SUITABLE, ..launch };
    let mut mpis = named.iter().filter_map(|file| match inspect_file(file, launch) {
        Ok(Kind::Program(mpi)) => mpi,
        Ok(Kind::Script { .. }) | Err(_) => None,
    });
    let mut first = mpis.next();
    if let Some((_, swap)) = first.as_mut().and_then(|it| it.swap.as_mut()) {
        mpis.filter_map(|it| it.swap).for_each(|(_, other)| swap.absorb(other));
    }
    Ok(first)
}

fn locate(program: &Path) -> Option<PathBuf> {
    if program.as_os_str().as_bytes().contains(&b'/') {
        return Some(program.into());
    }
    let folders = env::var_os("PATH").unwrap_or_default();
    let on_path = env::split_paths(&folders).map(|folder| folder.join(program)).find(|path| can_run(path));
    // Like mpirun, fall back on the working directory.
    on_path.or_else(|| program.exists().then(|| Path::new(".").join(program)))
}

fn can_run(path: &Path) -> bool {
    path.is_file() && access(path, Access::EXEC_OK).is_ok()
}

enum Kind {
    Script { interpreter: PathBuf },
    Program(Option<Mpi>),
}

fn inspect_file(path: &Path, launch: Launch) -> Result<Kind, Flaw> {
    if !can_run(path) {
        return Err(if path.exists() { Flaw::NotExecutable } else { Flaw::Missing });
    }
    let bytes = map(path).map_err(Flaw::Unreadable)?;
    if let Some(line) = bytes.strip_prefix(b"#!") {
        let mut words = line.split(|byte| b" \t\n".contains(byte)).filter(|word| !word.is_empty());
        return Ok(Kind::Script {
            interpreter: OsStr::from_bytes(words.next().ok_or(Flaw::UnknownFormat)?).into(),
        });
    }
    let elf = Elf::parse(&bytes).map_err(|_| Flaw::UnknownFormat)?;
    if !elf.is_64 || elf.header.e_machine != EM_X86_64 {
        return Err(Flaw::ForeignProcessor);
    }
    let loader = elf.interpreter.ok_or(Flaw::Static)?;
    if is_privileged(path) {
        return Err(Flaw::Privileged);
    }
    if libraries::defines(&elf, mpi::HALLMARK) {
        return Err(Flaw::StaticMpi);
    }
    sanitizers::check(&elf, &bytes, launch.sanitizer_options)?;
    inspect_libraries(path, loader.into(), launch).map(Kind::Program)
}

fn inspect_libraries(file: &Path, loader: PathBuf, launch: Launch) -> Result<Option<Mpi>, Flaw> {
    // `$ORIGIN` is the folder of the program itself, not that of a link to it.
    let file = file.canonicalize().map_err(Flaw::Unreadable)?;
    let loading = Loading { file, loader, search_path: launch.search_path, runtime: launch.runtime };
    let libraries = loading.libraries()?;
    let Some(found) = mpi::find(&libraries) else { return Ok(None) };
    let library = found.library.path.clone();
    let swap =
        found.obstacle.map(|obstacle| match swap::plan(&loading, &libraries, &found, launch.bundles) {
            Ok(swap) => Ok((obstacle, swap)),
            Err(unsound) => {
                Err(Flaw::MpiWithoutFabric { library: library.clone(), obstacle, unsound: unsound.into() })
            }
        });
    Ok(Some(Mpi { swap: swap.transpose()?, library, is_open_mpi_5: found.family == mpi::Family::OpenMpi5 }))
}

fn is_privileged(path: &Path) -> bool {
    const SETUID_OR_SETGID: u32 = 0o6000;
    path.metadata().is_ok_and(|file| file.mode() & SETUID_OR_SETGID != 0)
        || rustix::fs::getxattr(path, "security.capability", &mut [0u8; 0]).is_ok()
}

/// Programs with debugging information run to gigabytes, of which we read a few pages.
fn map(path: &Path) -> io::Result<Mmap> {
    // SAFETY: the bytes are only parsed, with bounds checks, and a program that is about to be run is not
    // being rewritten.
    unsafe { Mmap::map(&File::open(path)?) }
}
