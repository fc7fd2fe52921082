//! What a machine has in the place of a block's inputs, and that is not known to be what its first machine had.
//!
//! The ranks can read such a copy before their agent refuses it. That read must not bind redone work, or the user could not
//! mend the copy. So the agent stores its doubts before the ranks run, in `incarnation.3/doubts.BLOCK`, and a rollback voids
//! the reads that have met one. The redone work finds what is there, and the agent judges that anew.

use super::{Kept, Read};
use crate::codec::{decode, encode};
use crate::disk::{self, entries, open_or_create, write_all_at};
use crate::identity::{FileId, RawPath};
use crate::journal::Journal;
use crate::records::{Records, random};
use cutline_protocol::{Block, Incarnation};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io;

const PREFIX: &str = "doubts.";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Doubts {
    /// Each with its time of modification, since a version that is written later is no copy.
    pub files: BTreeSet<(FileId, u64)>,
    /// The first machine had something there, and this one has not.
    pub missing: BTreeSet<RawPath>,
    /// Directories and links to them. Each stands for what lies below it too.
    pub trees: BTreeSet<RawPath>,
    /// The directories that have other names in them.
    pub listings: BTreeSet<RawPath>,
}

impl Doubts {
    /// Whether `read` has found something that is in doubt.
    pub(super) fn cover(&self, read: &Read) -> bool {
        let is_in = |paths: &BTreeSet<RawPath>| {
            read.path.ancestors().chain(read.real.ancestors()).any(|it| paths.contains(it))
        };
        is_in(&self.trees)
            || match read.kept {
                Kept::Absence => is_in(&self.missing),
                Kept::Listing => self.listings.contains(&read.real),
                _ => self.files.contains(&(read.file, read.modified_ns)),
            }
    }

    /// Those of all blocks, in the incarnations of `epochs`.
    pub(super) fn during(journal: &Journal, epochs: &[Records]) -> io::Result<Self> {
        let mut all = Self::default();
        for incarnation in BTreeSet::from_iter(epochs.iter().map(|it| it.incarnation)) {
            let place = journal.rollback_records(incarnation);
            for stored in entries(&place.directory)?.iter().filter(|it| it.name().starts_with(PREFIX)) {
                let Self { files, missing, trees, listings } =
                    decode(&place.key, &place.place(stored.name()), &std::fs::read(&stored.path)?)?;
                all.files.extend(files);
                all.missing.extend(missing);
                all.trees.extend(trees);
                all.listings.extend(listings);
            }
        }
        Ok(all)
    }

    /// Durably, in the place of the block's earlier ones.
    pub fn store(&self, journal: &Journal, incarnation: Incarnation, block: Block) -> io::Result<()> {
        let (place, name) = (journal.rollback_records(incarnation), format!("{PREFIX}{}", block.0));
        let draft = place.directory.join(format!("draft.{:x}", random()?));
        let file = open_or_create(&draft)?;
        write_all_at(&file, &encode(&place.key, &place.place(&name), self), 0)?;
        rustix::fs::fdatasync(file)?;
        std::fs::rename(draft, place.directory.join(name))?;
        disk::sync(&place.directory)
    }
}
