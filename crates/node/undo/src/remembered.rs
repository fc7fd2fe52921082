//! What a rollback has read of its journal.
//!
//! A dozen of its steps need the same records, notes and receipts. No process of the job runs meanwhile, so each is read
//! once. A record that the rollback itself makes or removes has all of its kind read again.

use crate::disk::Entry;
use crate::parallel::lock;
use std::any::Any;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

/// The checked bodies of records, by their names.
pub(crate) type Bodies = BTreeMap<String, Vec<u8>>;

/// The entries of each log of an epoch, with whose that is.
pub(crate) type Logs<Writer, Entry> = Arc<Vec<(Writer, Vec<Entry>)>>;

#[derive(Debug, Default)]
pub(crate) struct Remembered {
    /// By the directory that has their shards.
    records: Mutex<HashMap<PathBuf, Kinds>>,
    /// By the directory that has them.
    wholes: Mutex<HashMap<OsString, Arc<dyn Any + Send + Sync>>>,
    /// How many processes' notes were known to be complete, by incarnation.
    sealed: Mutex<BTreeMap<u64, usize>>,
}

#[derive(Debug, Default)]
struct Kinds {
    /// The paths of the kinds that have been listed and not read.
    listed: Option<BTreeMap<String, Vec<PathBuf>>>,
    /// Those whose paths are not in `listed`, although there may be some.
    unlisted: BTreeSet<String>,
    read: BTreeMap<String, Arc<Bodies>>,
}

pub(crate) fn kind_of(name: &str) -> &str {
    name.split('.').nth(1).unwrap_or_default()
}

impl Remembered {
    /// `list` gives all that is in the shards of `directory`, and `read` the records at some of those paths.
    pub(crate) fn records(
        &self,
        (directory, kind): (&Path, &str),
        list: impl FnOnce() -> io::Result<Vec<Entry>>,
        read: impl FnOnce(&[PathBuf]) -> io::Result<Bodies>,
    ) -> io::Result<Arc<Bodies>> {
        let mut all = lock(&self.records);
        let kinds = all.entry(directory.into()).or_default();
        if let Some(bodies) = kinds.read.get(kind) {
            return Ok(bodies.clone());
        }
        if kinds.listed.is_none() || kinds.unlisted.contains(kind) {
            let mut listed = BTreeMap::<_, Vec<_>>::new();
            list()?
                .into_iter()
                .for_each(|it| listed.entry(kind_of(it.name()).into()).or_default().push(it.path));
            (kinds.listed, kinds.unlisted) = (Some(listed), BTreeSet::new());
        }
        kinds.unlisted.insert(kind.into());
        let paths = kinds.listed.as_mut().and_then(|it| it.remove(kind)).unwrap_or_default();
        let bodies = Arc::new(read(&paths)?);
        kinds.read.insert(kind.into(), bodies.clone());
        Ok(bodies)
    }

    /// Whether the record called `name` is known to exist.
    pub(crate) fn has(&self, directory: &Path, name: &str) -> bool {
        let has = |kinds: &Kinds| kinds.read.get(kind_of(name)).is_some_and(|it| it.contains_key(name));
        lock(&self.records).get(directory).is_some_and(has)
    }

    /// Comes after anything that may have made or removed the record called `name`.
    pub(crate) fn forget(&self, directory: &Path, name: &str) {
        if let Some(kinds) = lock(&self.records).get_mut(directory) {
            kinds.read.remove(kind_of(name));
            kinds.unlisted.insert(kind_of(name).into());
        }
    }

    /// What `read` makes of all the logs or sheets in `directory`, or of one mark of the watch.
    pub(crate) fn whole<T: Any + Send + Sync>(
        this: Option<&Self>,
        directory: &Path,
        read: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<Arc<T>> {
        if let Some(known) =
            this.and_then(|it| lock(&it.wholes).get(directory.as_os_str())?.clone().downcast().ok())
        {
            return Ok(known);
        }
        read()
            .map(Arc::new)
            .inspect(|whole| this.iter().for_each(|it| it.put_whole(directory, whole.clone())))
    }

    pub(crate) fn put_whole(&self, directory: &Path, whole: Arc<dyn Any + Send + Sync>) {
        lock(&self.wholes).insert(directory.into(), whole);
    }

    /// For a change in `directory`, during which no thread asks for the [`whole`](Self::whole).
    pub(crate) fn forget_whole(&self, directory: &Path) {
        lock(&self.wholes).remove(directory.as_os_str());
    }

    /// Notes that were read before their machine had sealed them may have been short.
    pub(crate) fn handle_sealed(&self, incarnation: u64, count: usize) {
        if lock(&self.sealed).insert(incarnation, count).unwrap_or(0) != count {
            lock(&self.wholes).clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::Journal;
    use crate::identity::FileId;
    use crate::record::Key;
    use cutline_protocol::{Epoch, Incarnation, Secret};

    #[test]
    fn records_are_read_once_and_every_change_through_the_same_journal_shows() {
        let place = tempfile::tempdir_in("/dev/shm").unwrap();
        let plain = Journal::at(&place.path().join("journal"), Secret([1; 32]));
        plain.begin(Incarnation(1)).unwrap();
        let remembering = plain.remembering();
        let records = |journal: &Journal| journal.records(Incarnation(1), Epoch(0));
        let all = |journal: &Journal, kind: &str| {
            let mut all = records(journal).all::<u64>(&[kind]).unwrap();
            all.sort();
            all
        };
        let mut random = 1u64;
        for step in 0..500 {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
            let [file, kind, action] = [40, 44, 48].map(|shift| (random >> shift) % 3);
            let (key, kind) = (Key::of_file(FileId(file), kind), kind.to_string());
            match action {
                0 => drop(records(&remembering).create(&key, &step).unwrap()),
                1 => drop(records(&remembering).remove(&key).unwrap()),
                _ => assert_eq!(all(&remembering, &kind), all(&plain, &kind)),
            }
        }
        records(&remembering).create(&Key::of_file(FileId(7), "last"), &7u64).unwrap();
        assert_eq!(all(&remembering, "last"), [7]);
        std::fs::remove_dir_all(records(&plain).directory).unwrap();
        assert_eq!(all(&remembering, "last"), [7]);
    }
}
