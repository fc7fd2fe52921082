//! Asks a program's own loader what it would load, as `ldd` does, since only that knows all the rules of the search.

use crate::{Flaw, map};
use goblin::elf::Elf;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

/// The oldest glibc is 2.28.
const GLIBC_MINOR_MIN: u32 = 28;
/// cutline's library has no path, so the loader is given it as its standard input.
const RUNTIME: &str = "/proc/self/fd/0";

/// A program or a library, and how it is loaded.
pub(crate) struct Loading<'a> {
    pub(crate) file: PathBuf,
    pub(crate) loader: PathBuf,
    /// In the place of this process's `LD_LIBRARY_PATH`.
    pub(crate) search_path: Option<&'a OsStr>,
    pub(crate) runtime: Option<BorrowedFd<'a>>,
}

pub(crate) struct Library {
    /// By which it is asked for.
    pub(crate) name: String,
    pub(crate) path: PathBuf,
}

impl Loading<'_> {
    /// In the order in which they are searched for symbols.
    pub(crate) fn libraries(&self) -> Result<Vec<Library>, Flaw> {
        let missing_loader = |_| Flaw::MissingLibrary(self.loader.display().to_string());
        // Any other loader would take the question for an order to run the program.
        let bytes = map(&self.loader).map_err(missing_loader)?;
        if !Elf::parse(&bytes).is_ok_and(|elf| glibc_minor(&elf).is_some()) {
            return Err(Flaw::OtherCLibrary(self.loader.clone()));
        }
        let output = self.trace(&mut Command::new(&self.loader), "".as_ref())?;
        let (libraries, said) = (listed(&output)?, [output.stdout, output.stderr].concat());
        let lacks_version =
            memchr::memmem::find(&said, format!("not found (required by {RUNTIME})").as_bytes());
        match c_library_minor(&libraries) {
            Some(minor @ ..GLIBC_MINOR_MIN) => Err(Flaw::OldCLibrary(minor)),
            Some(minor) if lacks_version.is_some() => Err(Flaw::OlderThanBuild(minor)),
            _ => Ok(libraries),
        }
    }

    /// Has the loader bind every import, with `preload` ahead of all else. Returns the libraries that it found by itself, and
    /// what it has to object: each symbol or version that is missing, and each variable of another size.
    pub(crate) fn bind(&self, preload: &OsStr) -> Result<(Vec<Library>, BTreeSet<String>), Flaw> {
        let mut loader = Command::new(&self.loader);
        let output = self.trace(loader.env("LD_BIND_NOW", "1").env("LD_WARN", "1"), preload)?;
        let [listing, complaints] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        let is_listed = |line: &&str| line.starts_with('\t');
        let objections = complaints.lines().chain(listing.lines().filter(|line| !is_listed(line)));
        let objections = objections.map(|line| line.replace('\t', " "));
        let failure = (!output.status.success()).then(|| format!("the loader ended with {}", output.status));
        Ok((listed(&output)?, objections.chain(failure).collect()))
    }

    fn trace(&self, loader: &mut Command, preload: &OsStr) -> Result<Output, Flaw> {
        let runtime = self.runtime.map(|it| it.try_clone_to_owned()).transpose().map_err(Flaw::Unreadable)?;
        let first = runtime.map_or("", |it| {
            loader.stdin(it);
            RUNTIME
        });
        let users = std::env::var_os("LD_PRELOAD").unwrap_or_default();
        loader.env("LD_PRELOAD", [first.as_ref(), &*users, preload].join(":".as_ref()));
        loader.arg(&self.file).env("LD_TRACE_LOADED_OBJECTS", "1");
        loader.envs(self.search_path.map(|path| ("LD_LIBRARY_PATH", path)));
        loader.output().map_err(|_| Flaw::MissingLibrary(self.loader.display().to_string()))
    }
}

fn listed(output: &Output) -> Result<Vec<Library>, Flaw> {
    String::from_utf8_lossy(&output.stdout)
        .lines()
        .filter_map(|line| line.trim().split_once(" => "))
        .map(|(name, place)| match place.rsplit_once(" (0x") {
            Some((path, _address)) => Ok(Library { name: name.into(), path: path.into() }),
            None => Err(Flaw::MissingLibrary(name.into())),
        })
        .collect()
}

/// The N of glibc 2.N, or a little less for a release that added no symbol.
fn c_library_minor(libraries: &[Library]) -> Option<u32> {
    with_elf(&libraries.iter().find(|it| it.name == "libc.so.6")?.path, |elf, _| glibc_minor(elf))?
}

fn glibc_minor(elf: &Elf) -> Option<u32> {
    let versions = Vec::from_iter(elf.verdef.as_ref()?.iter());
    let names = versions.iter().filter_map(|it| elf.dynstrtab.get_at(it.iter().next()?.vda_name));
    names.filter_map(|name| name.strip_prefix("GLIBC_2.")?.split('.').next()?.parse().ok()).max()
}

/// `None` if the file cannot be read as a library, which the loader will then say too.
pub(crate) fn with_elf<T>(path: &Path, look: impl FnOnce(&Elf, &[u8]) -> T) -> Option<T> {
    let bytes = map(path).ok()?;
    Some(look(&Elf::parse(&bytes).ok()?, &bytes))
}

pub(crate) fn defines(elf: &Elf, name: &str) -> bool {
    [(&elf.dynsyms, &elf.dynstrtab), (&elf.syms, &elf.strtab)].into_iter().any(|(symbols, names)| {
        symbols.iter().any(|symbol| symbol.st_shndx != 0 && names.get_at(symbol.st_name) == Some(name))
    })
}

/// The names of the functions that it exports.
pub(crate) fn exported_functions<'a>(elf: &'a Elf) -> impl Iterator<Item = &'a str> {
    let exported = elf.dynsyms.iter().filter(|it| it.st_shndx != 0 && it.is_function());
    exported.filter_map(|it| elf.dynstrtab.get_at(it.st_name))
}
