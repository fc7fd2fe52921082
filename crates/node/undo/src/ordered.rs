//! Which kinds of change the job may have made to a file that is older than the cut.
//!
//! A power cut takes notes and receipts. These are records, so on a disk that writes names, sizes and attributes in order, no
//! such change outlasts a power cut without them. Any other is then somebody else's.
//!
//! ```text
//! epoch.7.3/00/….ordered               the job's processes keep these records
//! epoch.7.3/1f/FILE.erased             it may have any size
//! epoch.7.3/1f/FILE.lengthened         it may be longer
//! epoch.7.3/1f/FILE.relabelling.WRITER it may have any attributes, until this is removed
//! epoch.7.3/1f/FILE.labels.MODE.HASH   it may have these
//! ```

use crate::attributes::Labels;
use crate::identity::FileId;
use crate::record::Key;
use crate::records::Records;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Ordered,
    Erased,
    Lengthened,
    Relabelling(u64),
    Labels(Labels),
}

impl Kind {
    pub(crate) fn key(self, file: FileId) -> Key {
        match self {
            Self::Ordered => Key::of_file(file, "ordered"),
            Self::Erased => Key::of_file(file, "erased"),
            Self::Lengthened => Key::of_file(file, "lengthened"),
            Self::Relabelling(writer) => Key::of_file(file, format_args!("relabelling.{writer:x}")),
            Self::Labels(Labels { permissions, xattrs }) => {
                Key::of_file(file, format_args!("labels.{permissions:o}.{:x}", xattrs.unwrap_or(1)))
            }
        }
    }

    pub(crate) fn record(self, records: &Records, file: FileId) -> io::Result<()> {
        records.create(&self.key(file), &(file, self)).map(drop)
    }
}

/// None if a build has run that keeps no such records.
pub(crate) fn read(epochs: &[Records]) -> io::Result<Option<BTreeMap<FileId, Vec<Kind>>>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for records in epochs {
        for (file, kind) in records.all(&["ordered", "erased", "lengthened", "relabelling", "labels"])? {
            all.entry(file).or_default().push(kind);
        }
    }
    Ok(all.remove(&FileId(0)).map(|_| all))
}
