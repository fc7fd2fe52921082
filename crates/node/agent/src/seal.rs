//! The proof that what lies under cutline's names in `--dir` is cutline's.
//!
//! Whoever can write to the directory above can give that name to any directory of the user's, at any moment, and a person
//! may well have `logs` or `nodes`. So a seal is made while no file has one of those names, and nothing is removed without it.

use crate::{Layout, records};
use cutline_private::{Anchor, Pin, with_retries};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

/// An empty file, which takes no room.
pub const NAME: &str = "cutline-seal";
/// See [`Layout::lock`]. A seal would not serve, since a directory that has been wiped gets a new one.
const PIN_SIGN: &str = "lock";

impl Layout {
    /// Makes the seal, or returns what is in its way.
    pub fn seal(&self) -> io::Result<Result<(), PathBuf>> {
        let seal = self.0.join(NAME);
        Self::create_private(&self.0)?;
        // Through one descriptor, so that the directory that has been looked at is the one that is sealed.
        let anchor = with_retries(|| Anchor::private(&seal))?;
        if cutline_private::exists(&anchor)? {
            return Ok(Ok(()));
        }
        for path in self.job_files() {
            let held = anchor.with_file_name(path.file_name().unwrap_or_default());
            // Another command that is starting here makes its seal before its files.
            if with_retries(|| has_files(&held))?
                && !self.has_been_used()
                && !cutline_private::exists(&anchor)?
            {
                return Ok(Err(path));
            }
        }
        with_retries(|| {
            let directory = File::open(anchor.with_file_name(""))?;
            let flags = cutline_private::OFlags::WRONLY | cutline_private::OFlags::CREATE;
            cutline_private::file_in(&directory, NAME.as_ref(), flags)?;
            Ok(cutline_private::sync_names(directory).map(Ok)?)
        })
    }

    /// What would be in the way of [`Self::seal`].
    pub fn find_obstacle_to_seal(&self) -> Option<PathBuf> {
        let is_ours = self.0.join(NAME).exists() || self.has_been_used();
        self.job_files().into_iter().find(|it| !is_ours && has_files(it).is_ok_and(|has| has))
    }

    /// From now on, this process reaches no other job's directory by this one's name.
    pub fn pin(&self) -> io::Result<Pin> {
        Pin::new(&self.0, cutline_private::directory(&self.0, cutline_private::Missing::Fail)?, PIN_SIGN)
    }

    /// Likewise, for a node whose command holds the pin.
    pub fn inherit_pin(&self, identity: (u64, u64)) -> Pin {
        Pin::inherit(&self.0, identity, PIN_SIGN)
    }

    /// The first release made no seal, and a cleaner of `/tmp` may have taken it.
    fn has_been_used(&self) -> bool {
        let config = cutline_private::read_file(&self.config()).unwrap_or_default();
        let config = serde_json::from_slice::<serde_json::Value>(&config).unwrap_or_default();
        config["settings"]["shape"]["command"].is_string()
            || matches!(records::newest_on_disk(self), Ok(Some(_)))
    }

    /// Removes `path`, which lies below this directory, with all that it holds. It need not exist.
    pub fn remove(&self, path: &Path) -> io::Result<()> {
        let remove = || {
            let seal = Anchor::private(&self.0.join(NAME))?;
            let held = seal.with_file_name(path.strip_prefix(&self.0).map_err(io::Error::other)?);
            let is_directory = held.symlink_metadata()?.is_dir();
            if !(seal.try_exists()? || (self.seal()?.is_ok() && seal.try_exists()?)) {
                return Err(io::Error::other(format!(
                    "{} is not cutline's, and has been kept",
                    path.display()
                )));
            }
            if is_directory { fs::remove_dir_all(held) } else { fs::remove_file(held) }
        };
        match remove() {
            Err(absent) if absent.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// Whether cutline uses the name of `path` at the top of such a directory.
    pub fn has_own_name(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        Self::NAMES.contains(&name.strip_suffix(".new").unwrap_or(&name))
    }
}

/// Whether `path` is anything but absent or a tree of empty directories.
pub fn has_files(path: &Path) -> io::Result<bool> {
    match path.symlink_metadata() {
        Err(absent) if matches!(absent.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(false),
        // A node may have been given a disk of its own.
        Ok(status) if status.is_dir() && path.ends_with("lost+found") => Ok(false),
        Ok(status) if status.is_dir() => {
            fs::read_dir(path)?.try_fold(false, |found, entry| Ok(found || has_files(&entry?.path())?))
        }
        status => status.map(|_| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_that_takes_the_place_of_a_sealed_one_loses_nothing() {
        let top = cutline_fuzz::scratch_folder();
        let layout = Layout(top.path().join("state"));
        let fill =
            || ["lock", "logs/chapter"].map(|it| cutline_private::create_file(&layout.0.join(it)).unwrap());
        assert_eq!(layout.seal().unwrap(), Ok(()));
        fill();
        layout.remove(&layout.logs()).unwrap();
        assert!(!layout.logs().exists());

        fs::rename(&layout.0, top.path().join("aside")).unwrap();
        fill();
        assert_eq!(layout.seal().unwrap(), Err(layout.logs()));
        assert!(layout.remove(&layout.logs()).is_err() && layout.0.join("logs/chapter").exists());
    }

    #[test]
    fn a_directory_of_the_first_release_is_known_by_its_configuration() {
        let top = cutline_fuzz::scratch_folder();
        let layout = Layout(top.path().join("state"));
        cutline_private::create_file(&layout.config()).unwrap();
        for (config, is_ours) in
            [(r#"{"settings":{}}"#, false), (r#"{"settings":{"shape":{"command":"-n 1 a"}}}"#, true)]
        {
            fs::write(layout.config(), config).unwrap();
            assert_eq!(layout.seal().unwrap().is_ok(), is_ours);
        }
    }
}
