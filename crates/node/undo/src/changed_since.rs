//! Says where the files differ from what they were at a cut, for whoever reads that through a [`View`](crate::View).

use crate::identity::FileId;
use crate::journal::Journal;
use crate::past::Past;
use crate::record::{Entry, Name, Record};
use crate::tree::Tree;
use cutline_protocol::Epoch;
use rangemap::RangeSet;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

#[derive(Default)]
pub struct ChangedSince {
    /// The present paths of all names, files and directories that have records.
    pub paths: BTreeSet<PathBuf>,
    /// Each file that has a record, with the bytes that the job has overwritten or cut off.
    pub files: BTreeMap<FileId, RangeSet<u64>>,
    /// The directories that the job has renamed or removed. What lies in one need have no record.
    pub displaced: BTreeSet<FileId>,
}

impl Journal {
    /// From the records themselves, since a rank that is killed may not have written its last notes. No rank may be running.
    pub fn changed_since(&self, cut: Epoch) -> io::Result<ChangedSince> {
        let past = Past::read(self, self.epochs_from(cut)?, &Record::KINDS)?;
        let (tree, mut changed) = (Tree::find(&past, false)?, ChangedSince::default());
        let mut names = Vec::<Name>::new();
        for (name, entry) in past.all_names() {
            changed.displaced.extend(if let Entry::Directory(id) = entry { Some(id) } else { None });
            names.push(name);
        }
        for (id, original) in &past.originals {
            names.extend(original.as_ref().and_then(|it| it.home.clone()));
            changed.paths.extend(tree.has(*id).then(|| tree.path(*id)));
            changed.files.entry(*id).or_default();
        }
        for (id, extents) in &past.extents {
            let ranges = extents.iter().map(|(_, it)| it.range.clone()).filter(|it| !it.is_empty());
            changed.files.entry(*id).or_default().extend(ranges);
        }
        changed.paths.extend(names.iter().filter(|it| tree.has(it.directory)).map(|it| tree.path_of(it)));
        Ok(changed)
    }
}
