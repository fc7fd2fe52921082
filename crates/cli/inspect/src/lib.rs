//! Tells, before any rank starts, whether a program can run under cutline.
//!
//! Our runtime gets into a rank by being preloaded, and gets beneath its MPI by standing in for libfabric.
//! A program that would escape either is refused here, with the cure. What only shows later, such as an
//! MPI that Python loads, is refused by the runtime when `MPI_Init` is called.

mod libraries;

use goblin::elf::{Elf, header::EM_X86_64};
use memmap2::Mmap;
use rustix::fs::{Access, access};
use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};
use std::path::{Path, PathBuf};
use std::{env, io};

/// As many as the kernel follows.
const INTERPRETERS_MAX: usize = 4;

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
    #[error("it needs {0}, which the loader cannot find; load its module or set LD_LIBRARY_PATH")]
    MissingLibrary(String),
    #[error("its MPI is linked into it, out of cutline's reach; link it against a shared libmpi")]
    StaticMpi,
    #[error(
        "its MPI, {}, was built without libfabric, so its messages would bypass cutline; run it on an \
         MPICH built with --with-device=ch4:ofi, such as `pip install mpich`, or on Open MPI",
        .0.display()
    )]
    MpiWithoutFabric(PathBuf),
}

/// Checks the file that `exec` would run for `program`, looking along `PATH` for a bare name.
/// A script is as suitable as its interpreter.
pub fn inspect(program: &Path) -> Result<(), Unsuitable> {
    let mut path = locate(program).ok_or(Unsuitable { program: program.into(), flaw: Flaw::Missing })?;
    for _ in 0..=INTERPRETERS_MAX {
        match inspect_file(&path).map_err(|flaw| Unsuitable { program: path, flaw })? {
            Some(interpreter) => path = interpreter,
            None => return Ok(()),
        }
    }
    Err(Unsuitable { program: program.into(), flaw: Flaw::EndlessInterpreters })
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

/// Returns the interpreter, if the file is a script.
fn inspect_file(path: &Path) -> Result<Option<PathBuf>, Flaw> {
    if !can_run(path) {
        return Err(if path.exists() { Flaw::NotExecutable } else { Flaw::Missing });
    }
    let bytes = map(path).map_err(Flaw::Unreadable)?;
    if let Some(line) = bytes.strip_prefix(b"#!") {
        let mut words = line.split(|byte| b" \t\n".contains(byte)).filter(|word| !word.is_empty());
        return Ok(Some(OsStr::from_bytes(words.next().ok_or(Flaw::UnknownFormat)?).into()));
    }
    let elf = Elf::parse(&bytes).map_err(|_| Flaw::UnknownFormat)?;
    if !elf.is_64 || elf.header.e_machine != EM_X86_64 {
        return Err(Flaw::ForeignProcessor);
    }
    let loader = elf.interpreter.ok_or(Flaw::Static)?;
    if is_privileged(path) {
        return Err(Flaw::Privileged);
    }
    libraries::inspect(path, &elf, Path::new(loader)).map(|()| None)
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
