//! The shared libraries that the job has replaced or removed on a file server, for as long as their pins last (B3340).
//!
//! The loader opens a program's libraries before any code of ours runs. So a client has to be asked about these names before
//! the program is started, when nothing tells which of them it needs.
//!
//! ```text
//! epoch.7.3/libraries/HASH   a link whose text is the library's path
//! ```

use crate::disk::{entries, is_first, make_directory, unless_absent};
use crate::identity::{Status, hash_path};
use crate::journal::Journal;
use crate::records::Records;
use cutline_private::Anchor;
use std::io;
use std::path::{Path, PathBuf};

impl Records {
    fn libraries_directory(&self) -> PathBuf {
        self.directory.join("libraries")
    }

    /// Comes before the job takes the name `path` from a file.
    pub(crate) fn note_if_library(&self, path: &Path) -> io::Result<()> {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if !name.split('.').skip(1).any(|it| it == "so") {
            return Ok(());
        }
        make_directory(&self.libraries_directory())?;
        let link = Anchor::private(&self.libraries_directory().join(format!("{:016x}", hash_path(path))))?;
        is_first(crate::link::make(path, &*link)).map(drop)
    }
}

impl Journal {
    pub fn replaced_libraries(&self) -> io::Result<Vec<PathBuf>> {
        // Each look makes a client forget what it has known of that directory.
        Status::fresh(&self.entrance())?;
        let mut links = Vec::new();
        for records in self.all_epochs()? {
            let directory = records.libraries_directory();
            if unless_absent(Status::fresh(&records.directory).and_then(|_| Status::fresh(&directory)))
                .is_ok_and(|it| it.is_some())
            {
                links.extend(entries(&directory)?);
            }
        }
        // A commit may be removing them, with the pins.
        Ok(links.iter().filter_map(|it| crate::link::read(&it.path).ok()).collect())
    }
}

#[test]
fn only_libraries_are_listed_and_only_until_the_commit() {
    use cutline_protocol::{Epoch, Incarnation, Secret};
    let top = cutline_fuzz::scratch_folder();
    let journal = Journal::at(&top.path().join("journal"), Secret([1; 32]));
    let records = journal.records(Incarnation(1), Epoch(0));
    journal.begin(Incarnation(1)).and_then(|()| records.mark()).unwrap();
    for path in ["/run/lib/libice.so.1", "/run/lib/libice.so.1", "/run/lib.so/so", "/run/ice.solution"] {
        records.note_if_library(path.as_ref()).unwrap();
    }
    assert_eq!(journal.replaced_libraries().unwrap(), [Path::new("/run/lib/libice.so.1")]);
    journal.forget_before(Epoch(1)).unwrap();
    assert!(journal.replaced_libraries().unwrap().is_empty());
}
