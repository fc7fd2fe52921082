//! Stores a runtime, finds it again, and makes a copy that can be run. The places and the packed form are frozen.
//!
//! ```text
//! DIR/cutline-runtime/           runtime.json, and the files that it lists
//! ARCHIVE/cutline-runtime/JOB/   the same
//! ```
//!
//! Packed for another machine, a runtime is `runtime.json` followed by each file.

use super::elf::copy_listed;
use super::manifest::{self, Entry, Hashing, Manifest};
use super::{COMMAND, Runtime};
use cutline_private::{Anchor, Missing, OFlags, Untrusted, with_retries};
use rustix::process::{Resource, geteuid, getrlimit};
use std::fs::{self, File, Permissions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufRead, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

pub(crate) const DIRECTORY: &str = "cutline-runtime";
/// Of a copy that can be run. Every build looks for programs in `../lib`, which must not be in a directory like `/tmp`.
const RUNNABLE: &str = "bin";
/// A runtime leaves this much of a disk to the job's records.
const RESERVE_BYTES: u64 = 8 << 20;
const MANIFEST_BYTES_MAX: u64 = 64 << 10;

impl Runtime {
    /// Checks the owner and mode of each file. Their digests are checked whenever they are copied.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let mut text = Vec::new();
        open_private(&directory.join(manifest::NAME))?.take(MANIFEST_BYTES_MAX).read_to_end(&mut text)?;
        let manifest = Manifest::parse(text)?;
        let files = manifest.contents.files.iter().map(|entry| open_private(&directory.join(&entry.name)));
        Ok(Self { files: files.collect::<io::Result<_>>()?, manifest })
    }

    /// Durably. A copy that is there already is read, and replaced unless it is intact.
    pub fn store(&self, directory: &Path) -> io::Result<()> {
        with_retries(|| match holds(directory, &self.manifest.digest()) {
            true => Ok(()),
            false => write(&self.manifest, directory, |index, to| self.copy(index, to)),
        })
    }

    /// Returns the command in a copy on this machine. The stored one may lie on a `noexec` mount, or on a file server
    /// from which another machine removes it at the job's end.
    pub fn make_runnable(&self) -> io::Result<PathBuf> {
        in_any_place(&self.manifest.digest(), |directory| self.store(directory))
    }

    pub fn pack(&self) -> io::Result<Vec<u8>> {
        let mut packed = self.manifest.text.clone();
        packed.reserve_exact(self.manifest.bytes() as usize);
        (0..self.files.len()).try_for_each(|index| self.copy(index, &mut packed))?;
        Ok(packed)
    }

    fn copy(&self, index: usize, to: &mut impl Write) -> io::Result<()> {
        copy_listed(&self.manifest.contents.files[index], &self.files[index], to)
    }
}

/// Like [`Runtime::make_runnable`], for a packed runtime that must have this digest.
pub fn unpack(mut packed: impl BufRead, digest: &str) -> io::Result<PathBuf> {
    let (mut text, mut files) = (Vec::new(), Vec::new());
    (&mut packed).take(MANIFEST_BYTES_MAX).read_until(b'\n', &mut text)?;
    let manifest = Some(Manifest::parse(text)?).filter(|it| it.digest() == digest);
    let manifest = manifest.ok_or_else(|| changed(manifest::NAME))?;
    for entry in &manifest.contents.files {
        let mut bytes = Vec::new();
        (&mut packed).take(entry.bytes).read_to_end(&mut bytes)?;
        files.push(bytes);
    }
    in_any_place(digest, |directory| match holds(directory, digest) {
        true => Ok(()),
        false => write(&manifest, directory, |index, to| to.write_all(&files[index])),
    })
}

/// The command of a runtime that has been made runnable on this machine before.
pub fn find_runnable(digest: &str) -> Option<PathBuf> {
    places(digest)
        .filter(|it| cutline_private::is_own_directory(it))
        .map(|it| it.join(RUNNABLE))
        .find(|directory| holds(directory, digest))
        .map(|directory| directory.join(COMMAND))
}

/// The directories in which a `--dir` or an archive may hold a runtime.
pub fn directories_in(top: &Path) -> Vec<PathBuf> {
    let directory = top.join(DIRECTORY);
    let inner = fs::read_dir(&directory).into_iter().flatten().flatten().map(|entry| entry.path());
    inner.chain([directory]).filter(|it| is_stored(it)).collect()
}

/// The manifest is written last.
fn is_stored(directory: &Path) -> bool {
    directory.join(manifest::NAME).exists()
}

/// Reads every byte of a stored runtime.
pub fn is_intact(directory: &Path) -> bool {
    Runtime::open(directory).is_ok_and(|it| holds(directory, &it.manifest.digest()))
}

/// On one machine the job uses `$TMPDIR` too, and may copy or remove all that it finds. So the copy there is named like an undo
/// journal, which the ranks of earlier builds neither see nor change either.
fn places(digest: &str) -> impl Iterator<Item = PathBuf> {
    let name = format!("{DIRECTORY}-{}-{digest:.16}", geteuid().as_raw());
    let cache = std::env::home_dir().map(|home| home.join(".cache"));
    let hidden = std::env::temp_dir().join(format!(".cutline-{digest:.16}.runtime-{}", geteuid().as_raw()));
    let others =
        ["/var/tmp".into(), "/dev/shm".into()].into_iter().chain(cache).map(move |it| it.join(&name));
    [hidden]
        .into_iter()
        .chain(others)
        .filter(|it| it.parent().is_some_and(cutline_private::is_fit_for_programs))
}

fn in_any_place(digest: &str, store: impl Fn(&Path) -> io::Result<()>) -> io::Result<PathBuf> {
    let mut failure =
        io::Error::other("there is no place for a copy; set TMPDIR to one that allows programs");
    for top in places(digest).map(|it| cutline_private::claim(&it)) {
        let directory = top.join(RUNNABLE);
        let stored = cutline_private::directory(&top, Missing::Create).and_then(|_| store(&directory));
        let Err(error) = stored else { return Ok(directory.join(COMMAND)) };
        [&directory, &top].iter().for_each(|it| _ = fs::remove_dir(it));
        if error.kind() == io::ErrorKind::InvalidData {
            return Err(error);
        }
        failure = io::Error::new(error.kind(), format!("cannot copy it to {}: {error}", directory.display()));
    }
    Err(failure)
}

fn open_private(path: &Path) -> io::Result<File> {
    let file = cutline_private::file(path, OFlags::RDONLY | OFlags::NONBLOCK)?;
    let status = file.metadata()?;
    cutline_private::check_owner(status.uid(), path)?;
    if status.mode() & 0o022 != 0 {
        return Err(Untrusted::WritableByOthers { path: path.into(), mode: status.mode() & 0o7777 }.into());
    }
    Ok(file)
}

fn holds(directory: &Path, digest: &str) -> bool {
    let is_intact = |(entry, file): (&Entry, &File)| {
        let mut hashing = Hashing::new(io::sink());
        copy_listed(entry, file, &mut hashing).is_ok() && hashing.finish(&entry.name) == *entry
    };
    Runtime::open(directory).is_ok_and(|it| {
        it.manifest.digest() == digest && it.manifest.contents.files.iter().zip(&it.files).all(is_intact)
    })
}

/// `fill` writes the file that has this index in the manifest.
fn write(
    manifest: &Manifest,
    directory: &Path,
    fill: impl Fn(usize, &mut Hashing<&File>) -> io::Result<()>,
) -> io::Result<()> {
    let opened = File::from(cutline_private::directory(directory, Missing::Create)?);
    let disk = rustix::fs::fstatvfs(&opened)?;
    let free_bytes = disk.f_bavail.saturating_mul(disk.f_frsize);
    if disk.f_blocks > 0 && free_bytes.saturating_sub(RESERVE_BYTES) < manifest.bytes() {
        return Err(rustix::io::Errno::NOSPC.into());
    }
    // Writing beyond this limit would kill the process.
    let limit = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
    if manifest.contents.files.iter().any(|entry| entry.bytes > limit) {
        return Err(rustix::io::Errno::FBIG.into());
    }
    for (index, entry) in manifest.contents.files.iter().enumerate() {
        replace(&directory.join(&entry.name), |file| {
            let mut hashing = Hashing::new(file);
            fill(index, &mut hashing)?;
            if hashing.finish(&entry.name) != *entry {
                return Err(changed(&entry.name));
            }
            file.set_permissions(Permissions::from_mode(0o700))
        })?;
    }
    cutline_private::sync_names(&opened)?;
    replace(&directory.join(manifest::NAME), |mut file| file.write_all(&manifest.text))?;
    Ok(cutline_private::sync_names(&opened)?)
}

/// Several commands may do this at once.
fn replace(path: &Path, fill: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    let draft = path.with_extension(format!("{:016x}.new", RandomState::new().hash_one(())));
    let written =
        cutline_private::create_file(&draft).and_then(|file| fill(&file).and_then(|()| file.sync_all()));
    let draft = Anchor::private(&draft)?;
    written
        .and_then(|()| fs::rename(&*draft, &*Anchor::private(path)?))
        .inspect_err(|_| _ = fs::remove_file(&*draft))
}

fn changed(name: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("its file {name} has been changed"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn golden_runtime(directory: &Path) -> Runtime {
        for (name, text) in [(manifest::NAME, include_str!("golden/runtime.json")), (COMMAND, "abc")] {
            cutline_private::create_file(&directory.join(name)).unwrap().write_all(text.as_bytes()).unwrap();
        }
        Runtime::open(directory).unwrap()
    }

    #[test]
    fn a_stored_runtime_that_has_been_changed_is_never_copied_and_is_mended_by_its_own_build() {
        let top = cutline_fuzz::scratch_folder();
        let (own, stored) = (golden_runtime(&top.path().join("own")), top.path().join("stored"));
        own.store(&stored).unwrap();
        fs::write(stored.join(COMMAND), "abd").unwrap();
        let refusal = Runtime::open(&stored).unwrap().store(&top.path().join("copy")).unwrap_err();
        assert_eq!(refusal.to_string(), "its file cutline has been changed");
        assert_eq!(fs::read_dir(top.path().join("copy")).unwrap().count(), 0);
        own.store(&stored).unwrap();
        assert_eq!(fs::read(stored.join(COMMAND)).unwrap(), b"abc");
    }

    #[test]
    fn a_runtime_that_others_can_write_is_refused() {
        let top = cutline_fuzz::scratch_folder();
        golden_runtime(top.path());
        fs::set_permissions(top.path().join(COMMAND), Permissions::from_mode(0o770)).unwrap();
        assert!(Runtime::open(top.path()).is_err_and(|error| Untrusted::behind(&error).is_some()));
    }

    #[test]
    fn the_packed_form_is_frozen_and_is_taken_only_with_the_right_digest() {
        let top = cutline_fuzz::scratch_folder();
        let packed = golden_runtime(top.path()).pack().unwrap();
        assert_eq!(packed, [&include_bytes!("golden/runtime.json")[..], b"abc"].concat());
        assert_eq!(unpack(&packed[..], "0123").unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
