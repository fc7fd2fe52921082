//! How far each stream has been printed, kept in a file so that a resumed job goes on where it stopped.

use super::{Place, Stream};
use cutline_protocol::Rank;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// The line, the column, and their checksum.
type Slot = [[u8; 8]; 3];

/// Printing goes on without the file, if it cannot be had.
pub(super) struct Marks(Option<File>);

impl Marks {
    pub(super) fn open(path: &Path) -> Self {
        Self(File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path).ok())
    }

    /// A damaged mark is as good as none. That may repeat lines, where believing it could swallow them all.
    pub(super) fn read(&self, rank: Rank, stream: Stream) -> Place {
        let mut slot = Slot::default();
        let _ = self.0.as_ref().map(|file| file.read_exact_at(slot.as_flattened_mut(), offset(rank, stream)));
        let [line, column, _] = slot.map(u64::from_le_bytes);
        Some(Place { line, column }).filter(|&mark| encode(mark) == slot).unwrap_or_default()
    }

    pub(super) fn write(&self, rank: Rank, stream: Stream, mark: Place) {
        let _ =
            self.0.as_ref().map(|file| file.write_all_at(encode(mark).as_flattened(), offset(rank, stream)));
    }
}

fn offset(rank: Rank, stream: Stream) -> u64 {
    (u64::from(rank.0) * 2 + stream as u64) * size_of::<Slot>() as u64
}

fn encode(mark: Place) -> Slot {
    let [line, column] = [mark.line, mark.column].map(u64::to_le_bytes);
    [line, column, xxhash_rust::xxh3::xxh3_64([line, column].as_flattened()).to_le_bytes()]
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn printed_marks() {
        let (folder, written) = (cutline_fuzz::scratch_folder(), Place { line: 3, column: 1 });
        let path = folder.path().join("marks");
        Marks::open(&path).write(Rank(0), Stream::Out, written);
        cutline_fuzz::check("printed_marks", &[std::fs::read(&path).unwrap()], |bytes| {
            std::fs::write(&path, bytes).unwrap();
            let read = Marks::open(&path).read(Rank(0), Stream::Out);
            assert!(read == written || read == Place::default(), "{read:?} is believed");
            read == written
        });
    }
}
