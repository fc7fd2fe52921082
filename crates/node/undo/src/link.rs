//! The *links* in which a journal keeps its records and marks: names that come with a short text, at one instant.
//!
//! People remove symbolic links (`find -type l -delete`), so a link is a small [`file`]. It is a symbolic link only where no such file
//! can be made, in the journals of earlier releases, and beside a file if it is a [`lasting`] one.
//!
//! People also remove links that lead nowhere (`find -xtype l -delete`), so the symbolic ones lead somewhere. In the root directory, `/`,
//! `./` and `../` all stay there, and a text is spelt in those three steps. See journal/links-that-are-files.md.

mod file;
mod lasting;

pub(crate) use file::is_draft;
pub(crate) use lasting::{SPARE, bring_back, spare_of};
pub use lasting::{bring_back_if_tidied, make_lasting, remove_lasting, rename_lasting};

use crate::disk::{parent, unless_absent};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use rustix::fd::BorrowedFd;
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, readlinkat, symlinkat, utimensat};
use rustix::io::Errno;
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

/// Every machine has this file, only its owner may read it, and nobody can change it or its mode through a link.
const END: &[u8] = b"proc/self/auxv";

/// The longest text whose spelling always fits into a path.
pub(crate) const TEXT_BYTES_MAX: usize = (4095 - 1 - END.len()) / 12;

/// A second name begins with this, and holds at most so much of the text. A longer text goes through directories.
const SECOND: char = '+';
const NAMED_BYTES_MAX: usize = 96;

/// The link by whose absence a journal is known to have lost links.
pub(crate) const WITNESS: &str = "created";

/// Makes a link that says nothing but that it is there. It takes no block.
pub fn mark(path: impl AsRef<Path>) -> rustix::io::Result<()> {
    make("", path)
}

pub fn make(text: impl AsRef<OsStr>, path: impl AsRef<Path>) -> rustix::io::Result<()> {
    make_at(text, CWD, path)
}

pub fn make_at(text: impl AsRef<OsStr>, at: BorrowedFd, path: impl AsRef<Path>) -> rustix::io::Result<()> {
    let (text, path) = (text.as_ref(), path.as_ref());
    if file::make(text.as_bytes(), at, path)? { Ok(()) } else { make_symbolic(text, at, path) }
}

/// Whether there is a link at `path`, of either form.
pub fn exists(path: &Path) -> bool {
    crate::identity::Status::at(path).is_ok()
}

pub(crate) fn make_symbolic(text: &OsStr, at: BorrowedFd, path: &Path) -> rustix::io::Result<()> {
    match symlinkat(spell(text.as_bytes()), at, path) {
        // The bare text may still fit. It leads nowhere, so from now on the witness must not either.
        Err(error @ (Errno::NOSPC | Errno::DQUOT | Errno::NAMETOOLONG)) if !text.is_empty() => {
            expose_witness(parent(&file::whole(at, path)))
                .map_err(|it| Errno::from_io_error(&it).unwrap_or(error))?;
            symlinkat(text, at, path)
        }
        result => result,
    }
}

/// Like [`make`], in a directory whose readers pass over [second names](is_second_name). Up to 43 bytes then need no free block.
pub(crate) fn make_short(text: &OsStr, path: &Path) -> rustix::io::Result<()> {
    if file::make(text.as_bytes(), CWD, path)? { Ok(()) } else { make_with_second_name(text, path) }
}

/// A symbolic link that leads to a mark beside it, whose name is the text.
fn make_with_second_name(text: &OsStr, path: &Path) -> rustix::io::Result<()> {
    let name = |part| format!("{SECOND}{}", BASE64_URL_SAFE_NO_PAD.encode(part));
    let target = PathBuf::from_iter(text.as_bytes().chunks(NAMED_BYTES_MAX).map(name));
    let make_both = || {
        let mut second = parent(path).to_path_buf();
        for (at, name) in target.iter().enumerate() {
            second.push(name);
            let is_last = at + 1 == target.iter().count();
            match if is_last { mark(&second) } else { rustix::fs::mkdir(&second, rustix::fs::Mode::RWXU) } {
                Err(Errno::EXIST) => {}
                made => made?,
            }
        }
        symlinkat(&target, CWD, path)
    };
    match make_both() {
        Ok(()) => Ok(()),
        Err(Errno::EXIST) => Err(Errno::EXIST),
        Err(_) => {
            // A client that has had to repeat its request may have made the link all the same.
            if !std::fs::read_link(path).is_ok_and(|it| it == target) {
                remove_second_name(path, &target);
            }
            make_symbolic(text, CWD, path)
        }
    }
}

pub(crate) fn is_second_name(name: &str) -> bool {
    name.len() > 16 && unname(name.as_bytes()).is_some()
}

fn unname(target: &[u8]) -> Option<Vec<u8>> {
    let part = |it: &[u8]| BASE64_URL_SAFE_NO_PAD.decode(it.strip_prefix(&[SECOND as u8])?).ok();
    target.split(|it| *it == b'/').map(part).collect::<Option<Vec<_>>>().map(|it| it.concat())
}

/// Lets `change` remove or replace what is at `path`, and then removes the second name that it had.
pub(crate) fn supersede(path: &Path, change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let old = std::fs::read_link(path).ok().filter(|it| unname(it.as_os_str().as_bytes()).is_some());
    change()?;
    if let Some(old) = old.filter(|old| !std::fs::read_link(path).is_ok_and(|it| it == *old)) {
        remove_second_name(path, &old);
    }
    Ok(())
}

/// What cannot be removed goes with the directory.
fn remove_second_name(link: &Path, target: &Path) {
    let _ = std::fs::remove_file(parent(link).join(target));
    for above in target.ancestors().skip(1).filter(|it| !it.as_os_str().is_empty()) {
        let _ = std::fs::remove_dir(parent(link).join(above));
    }
}

/// Otherwise a tidying could take some records unnoticed, and a rollback would go wrong.
fn expose_witness(below: &Path) -> io::Result<()> {
    let below = below.canonicalize()?;
    below
        .ancestors()
        .map(|it| it.join(WITNESS))
        .find(|it| it.is_symlink())
        .map_or(Ok(()), |it| bare_witness(&it))
}

fn bare_witness(witness: &Path) -> io::Result<()> {
    let target = unless_absent(std::fs::read_link(witness))?.unwrap_or_default();
    // One that is not spelt is bare already, or is none of ours.
    let Some(text) = unspell(target.as_os_str().as_bytes()) else { return Ok(()) };
    let made = rustix::fs::lstat(witness)?;
    let time = Timespec { tv_sec: made.st_mtime, tv_nsec: made.st_mtime_nsec as _ };
    let draft = witness.with_extension(format!("{:x}", crate::records::random()?));
    rustix::fs::symlink(text, &draft)?;
    // Its time says when the journal was made.
    utimensat(
        CWD,
        &draft,
        &Timestamps { last_access: time, last_modification: time },
        AtFlags::SYMLINK_NOFOLLOW,
    )?;
    std::fs::rename(draft, witness)
}

pub fn read(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    read_at(CWD, path.as_ref())
}

pub fn read_at(at: BorrowedFd, path: &Path) -> io::Result<PathBuf> {
    // With less room, a long target is asked for several times.
    let target = match readlinkat(at, path, Vec::with_capacity(libc::PATH_MAX as usize)) {
        Err(Errno::INVAL) => return Ok(OsString::from_vec(file::read(at, path)?).into()),
        target => target?.into_bytes(),
    };
    Ok(OsString::from_vec(unspell(&target).or_else(|| unname(&target)).unwrap_or(target)).into())
}

/// `/` stands for the bit 0, `./` for 10 and `../` for 11.
fn spell(text: &[u8]) -> Vec<u8> {
    let mut bits = text.iter().flat_map(|byte| (0..8).map(move |at| byte >> at & 1 == 1));
    let mut target = Vec::with_capacity(text.len() * 10 + 1 + END.len());
    target.push(b'/');
    while let Some(bit) = bits.next() {
        let dots = if bit { 1 + usize::from(bits.next() == Some(true)) } else { 0 };
        target.extend(&b"../"[2 - dots..]);
    }
    target.extend(END);
    target
}

fn unspell(target: &[u8]) -> Option<Vec<u8>> {
    let (mut text, mut bits, mut count, mut dots) = (Vec::with_capacity(target.len() / 8), 0u32, 0, 0);
    for byte in target.strip_prefix(b"/")?.strip_suffix(END)? {
        match (byte, dots) {
            (b'.', 0 | 1) => dots += 1,
            (b'/', _) => {
                (bits, count, dots) = (bits | ((1 << dots) - 1) << count, count + 1 + dots.min(1), 0)
            }
            _ => return None,
        }
        if count >= 8 {
            text.push(bits as u8);
            (bits, count) = (bits >> 8, count - 8);
        }
    }
    (dots == 0).then_some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_leads_somewhere_and_gives_its_text_back() {
        let top = tempfile::tempdir().unwrap();
        let texts = (0..=255).map(|it| vec![it, it]).chain([vec![], b"/a/../b".to_vec()]);
        for (at, text) in texts.enumerate() {
            let (path, text) = (top.path().join(at.to_string()), OsString::from_vec(text));
            let symbolic = path.with_extension("symbolic");
            make(&text, &path).and_then(|()| make_symbolic(&text, CWD, &symbolic)).unwrap();
            assert!(!path.is_symlink());
            for path in [path, symbolic] {
                assert!(path.exists() && read(&path).unwrap().into_os_string() == text, "{text:?}");
            }
        }
        assert!(spell(&[255; TEXT_BYTES_MAX]).len() <= 4095);
    }

    #[test]
    fn a_text_that_cannot_be_spelt_leads_to_a_second_name_which_goes_with_it() {
        let top = tempfile::tempdir().unwrap();
        let (witness, link) = (top.path().join(WITNESS), top.path().join("link"));
        make_symbolic("17".as_ref(), CWD, &witness).unwrap();
        for (text, is_short) in [("/".repeat(43), true), ("x/".repeat(300), false)] {
            make_with_second_name(text.as_ref(), &link).unwrap();
            assert!(link.exists() && witness.exists() && read(&link).unwrap().as_os_str() == &*text);
            assert_eq!(std::fs::read_link(&link).unwrap().as_os_str().len() < 60, is_short);
            supersede(&link, || std::fs::remove_file(&link)).unwrap();
            assert_eq!(std::fs::read_dir(top.path()).unwrap().count(), 1);
        }
    }

    #[test]
    fn the_witness_leads_nowhere_once_any_link_does() {
        let top = tempfile::tempdir().unwrap();
        let (witness, long) = (top.path().join(WITNESS), top.path().join("epoch/long"));
        std::fs::create_dir(parent(&long)).unwrap();
        make_symbolic("17".as_ref(), CWD, &witness).unwrap();
        assert!(witness.exists());
        make_symbolic("x/".repeat(450).as_ref(), CWD, &long).unwrap();
        assert!(!long.exists() && !witness.exists());
        assert_eq!((read(&witness).unwrap(), read(&long).unwrap()), ("17".into(), "x/".repeat(450).into()));
    }
}
