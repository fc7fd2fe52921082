//! This process's runtime. Once it is loaded, the install may be replaced or removed.

use super::elf::copy_stripped;
use super::manifest::{Hashing, Manifest};
use super::{COMMAND, ETCD, LIBRARY, RESTORER};
use rustix::fs::{MemfdFlags, SealFlags, memfd_create};
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

const EXECUTABLE: &str = "/proc/self/exe";
/// The manifest and the descriptors of the files, for a process of the same command.
const INHERITED_VARIABLE: &str = "CUTLINE_INHERITED_RUNTIME";

static OWN: OnceLock<io::Result<Runtime>> = OnceLock::new();

pub struct Runtime {
    pub manifest: Manifest,
    /// In the manifest's order.
    pub(super) files: Vec<File>,
}

/// Only a command that `starts_ranks` copies files into memory. An error is kept for [`own`],
/// since some commands need no library. Returns whether the runtime is that of the [`Runtime::command`]
/// which started this process.
///
/// # Safety
/// The process must have only one thread.
pub unsafe fn load_own(version: &str, starts_ranks: bool) -> bool {
    let inherited = std::env::var(INHERITED_VARIABLE).ok();
    // SAFETY: there is one thread.
    unsafe { std::env::remove_var(INHERITED_VARIABLE) };
    let installed = || cutline_private::with_retries(|| Runtime::from_install(version, starts_ranks));
    if let Ok(runtime) = OWN.get_or_init(|| inherited.as_deref().map_or_else(installed, Runtime::inherit)) {
        cutline_net::runtime::set_own(*runtime.manifest.hash().as_bytes());
    }
    inherited.is_some()
}

pub fn own() -> io::Result<&'static Runtime> {
    let loaded = OWN.get().ok_or_else(|| io::Error::other("no runtime has been loaded"))?;
    loaded.as_ref().map_err(|error| match error.raw_os_error() {
        Some(code) => io::Error::from_raw_os_error(code),
        None => io::Error::new(error.kind(), error.to_string()),
    })
}

impl Runtime {
    fn from_install(version: &str, starts_ranks: bool) -> io::Result<Self> {
        let directory = find_library_directory(version)?;
        let paths = [
            (COMMAND, Some(EXECUTABLE.into())),
            (LIBRARY, Some(directory.join(LIBRARY))),
            (RESTORER, Some(directory.join(RESTORER))),
            (ETCD, cutline_ledger::find_bundled_etcd()),
        ];
        let (mut entries, mut files) = (Vec::new(), Vec::new());
        for (name, path) in paths.into_iter().filter_map(|(name, path)| Some((name, path?))) {
            let file = File::open(path)?;
            let mut hashing = Hashing::new(io::sink());
            let file =
                if starts_ranks && [LIBRARY, RESTORER].contains(&name) { seal(name, file)? } else { file };
            copy_stripped(name, &file, &mut hashing)?;
            entries.push(hashing.finish(name));
            files.push(file);
        }
        Ok(Self { manifest: Manifest::new(version, entries), files })
    }

    fn inherit(variable: &str) -> io::Result<Self> {
        let (text, descriptors): (String, Vec<RawFd>) = serde_json::from_str(variable)?;
        // The kernel has named the process after `/proc/self/exe`.
        rustix::thread::set_name(c"cutline")?;
        let adopt = |fd| {
            // SAFETY: `command` has left it open for this process, in which nothing else owns it.
            let file = unsafe { File::from_raw_fd(fd) };
            fcntl_setfd(&file, FdFlags::CLOEXEC).map(|()| file)
        };
        let files = descriptors.into_iter().map(adopt).collect::<Result<_, _>>()?;
        Ok(Self { manifest: Manifest::parse(text.into())?, files })
    }

    /// This very command, whatever has become of its path.
    pub fn command(&'static self) -> Command {
        let descriptors = Vec::from_iter(self.files.iter().map(AsRawFd::as_raw_fd));
        let variable = serde_json::json!([String::from_utf8_lossy(&self.manifest.text), descriptors]);
        let mut command = Command::new(EXECUTABLE);
        command.arg0(std::env::args_os().next().unwrap_or(COMMAND.into()));
        command.env(INHERITED_VARIABLE, variable.to_string());
        let pass_on = || Ok(self.files.iter().try_for_each(|file| fcntl_setfd(file, FdFlags::empty()))?);
        // SAFETY: between `fork` and `exec` this makes only system calls.
        unsafe { command.pre_exec(pass_on) };
        command
    }

    pub fn library(&self) -> BorrowedFd<'_> {
        self.file(LIBRARY).as_fd()
    }

    pub(crate) fn restorer(&self) -> Command {
        let mut command = Command::new(format!("/proc/self/fd/{}", self.file(RESTORER).as_raw_fd()));
        command.arg0(RESTORER);
        command
    }

    fn file(&self, name: &str) -> &File {
        let index = self.manifest.contents.files.iter().position(|entry| entry.name == name);
        &self.files[index.expect("this build's runtime has it")]
    }
}

/// Beside the command in a build tree or a stored runtime, and in `../lib/cutline/build-COMMIT` once installed. So a
/// command that starts in the middle of an upgrade never finds the other commit's library.
fn find_library_directory(version: &str) -> io::Result<PathBuf> {
    let installed = format!("../lib/cutline/build-{}", version.split(['(', ')']).nth(1).unwrap_or_default());
    let command = std::env::current_exe()?;
    // An install may have only just created it. Any other part of a program fails when it is read.
    let has = |directory: &Path, name| match directory.join(name).metadata() {
        Err(absent) if absent.kind() == io::ErrorKind::NotFound => Ok(false),
        status => status.map(|it| it.len() > 0),
    };
    for directory in ["", &installed].map(|it| command.with_file_name(it)) {
        if has(&directory, LIBRARY)? && has(&directory, RESTORER)? {
            return Ok(directory);
        }
    }
    Err(io::Error::other(format!("{LIBRARY} and {RESTORER} are missing; install with `make install`")))
}

/// A copy in memory that nobody can change. Where `vm.memfd_noexec` or `ulimit -f` forbids one, the open file has to
/// do: it outlasts an upgrade that replaces it, as `install`, `tar` and package managers do.
fn seal(name: &str, file: File) -> io::Result<File> {
    if getrlimit(Resource::Fsize)
        .current
        .is_some_and(|limit| file.metadata().is_ok_and(|it| it.len() > limit))
    {
        return Ok(file);
    }
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let mut copy = File::from(match memfd_create(name, flags | MemfdFlags::EXEC) {
        // Linux before 6.3 does not know that flag, and needs none.
        Err(Errno::INVAL) => memfd_create(name, flags)?,
        Err(Errno::ACCESS) => return Ok(file),
        copy => copy?,
    });
    copy_stripped(name, &file, &mut copy)?;
    cutline_private::add_seals(
        &copy,
        SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL,
    )?;
    Ok(copy)
}
