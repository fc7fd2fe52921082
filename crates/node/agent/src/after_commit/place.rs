//! The directory in which a command starts. The job may have removed the caller's since the call.
//!
//! The command then gets an empty one at the same depth, so that `../jan.tar` means what it did. In the nearest directory that
//! is left, `rm *` would take the wrong files.

use std::path::{Path, PathBuf};
use std::{fs, io};

pub(super) struct Place {
    path: PathBuf,
    /// So many of its last parts have been made for the command.
    made: usize,
}

impl Place {
    pub(super) fn find(directory: &Path) -> io::Result<Self> {
        let mut above = directory.ancestors().enumerate();
        let (made, nearest) = above.find(|(_, it)| it.is_dir()).ok_or(io::ErrorKind::NotFound)?;
        // Under other names, since the job may make its own again.
        let name = format!(".cutline-call-{}", std::process::id());
        let place = Self { path: (0..made).fold(nearest.into(), |path: PathBuf, _| path.join(&name)), made };
        fs::create_dir_all(&place.path).map(|()| place)
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn is_stand_in(&self) -> bool {
        self.made > 0
    }
}

impl Drop for Place {
    /// Whatever the command has written there stays.
    fn drop(&mut self) {
        self.path.ancestors().take(self.made).for_each(|it| _ = fs::remove_dir(it));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_directory_that_has_gone_gets_an_empty_stand_in_at_the_same_depth() {
        let top = tempfile::tempdir().unwrap();
        fs::write(top.path().join("jan.tar"), "").unwrap();
        assert_eq!(Place::find(top.path()).unwrap().path(), top.path());
        let place = Place::find(&top.path().join("jan/day")).unwrap();
        assert!(place.path().join("../../jan.tar").exists() && !top.path().join("jan").exists());
        assert_eq!(fs::read_dir(place.path()).unwrap().count(), 0);
        drop(place);
        assert_eq!(fs::read_dir(&top).unwrap().count(), 1);
    }
}
