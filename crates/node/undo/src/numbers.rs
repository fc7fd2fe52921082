//! The inode numbers that the program is shown, where a restore has had to make a file or directory again.
//!
//! `rmtree` and `find` fail if a directory has another number when they open it, and `tar -g` takes it for a new one. So
//! the new inode is shown under the old one's number. A file that the kernel later gives that number is shown another.
//! The time of birth, which nobody can set either, is kept in the same table.

use crate::disk::{make_directory, open_or_create, parent, sync, unless_absent};
use crate::identity::{FileId, Inode, RawPath, Status, kernel_name};
use crate::journal::Journal;
use rustix::fd::AsFd;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// A device and an inode number.
pub type InodeNumber = (u64, u64);

/// Shows no two files under one number.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Numbers {
    by_real: BTreeMap<InodeNumber, InodeNumber>,
    /// Each that has ever been given out, with the file that has it now. A file that has had to give way to one of
    /// them must not get its own number back.
    given: BTreeMap<InodeNumber, Option<InodeNumber>>,
    /// The times of birth to show, by a file's real inode number and its real time of birth.
    births: BTreeMap<(u64, u64), u64>,
    /// The devices to show for this machine's. They only trade places, so no two look the same.
    #[serde(skip)]
    devices: BTreeMap<u64, u64>,
}

impl Numbers {
    pub const fn new() -> Self {
        Self {
            by_real: BTreeMap::new(),
            given: BTreeMap::new(),
            births: BTreeMap::new(),
            devices: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.given.is_empty() && self.by_real.is_empty() && self.births.is_empty() && self.devices.is_empty()
    }

    pub fn device(&self, real: u64) -> u64 {
        self.devices.get(&real).copied().unwrap_or(real)
    }

    /// Comes before any number is given. The device that has been shown as `shown` takes the place of `real`.
    pub fn give_device(&mut self, real: u64, shown: u64) {
        let (freed, other) =
            (self.device(real), self.devices.iter().find(|it| *it.1 == shown).map_or(shown, |it| *it.0));
        if freed != shown {
            self.devices.extend([(real, shown), (other, freed)]);
        }
    }

    /// For a `copy` that stands in for a file which is still there, under another name or descriptor. The two are one to the program.
    pub fn share(&mut self, copy: InodeNumber, original: InodeNumber) {
        self.by_real.insert(copy, self.shown(original));
    }

    pub fn shown(&self, real: InodeNumber) -> InodeNumber {
        let mut shown = (self.device(real.0), real.1);
        while self.given.contains_key(&shown) {
            shown.1 = shown.1.wrapping_add(1 << 48);
        }
        self.by_real.get(&real).copied().unwrap_or(shown)
    }

    pub fn birth(&self, real @ (_, born_ns): (u64, u64)) -> u64 {
        self.births.get(&real).copied().unwrap_or(born_ns)
    }

    pub fn give_birth(&mut self, real: (u64, u64), shown_ns: u64) {
        if self.birth(real) != shown_ns {
            self.births.insert(real, shown_ns);
        }
    }

    /// Whether this file has been given a number, or this number has been given to a file.
    pub fn has_either(&self, real: InodeNumber, shown: InodeNumber) -> bool {
        self.by_real.contains_key(&real) || self.given.get(&shown).is_some_and(Option::is_some)
    }

    /// The file that has had the number `shown` until now is gone.
    pub fn give(&mut self, real: InodeNumber, shown: InodeNumber) {
        if self.shown(real) == shown {
            return;
        }
        if let Some(Some(last)) = self.given.insert(shown, Some(real)) {
            self.by_real.remove(&last);
        }
        if let Some(former) = self.by_real.insert(real, shown) {
            self.given.insert(former, None);
        }
    }
}

/// A journal's numbers. Each machine numbers its devices in its own way, so here a device is a position in `mounts`.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Table {
    mounts: Vec<RawPath>,
    numbers: Numbers,
    /// A record from before an earlier restore has a real number, which means something else by now.
    of_files: BTreeMap<FileId, u64>,
}

impl Table {
    fn devices(&self) -> Vec<Option<u64>> {
        self.mounts.iter().map(|it| Some(Status::at(it).ok()?.inode().0)).collect()
    }

    /// For the file `id`, which has or had the `real` number.
    pub(crate) fn shown(&self, id: FileId, real: InodeNumber) -> u64 {
        let position = || self.devices().iter().position(|it| *it == Some(real.0));
        let by_number = || position().map(|it| self.numbers.shown((it as u64, real.1)).1);
        self.of_files.get(&id).copied().or_else(by_number).unwrap_or(real.1)
    }

    pub(crate) fn birth(&self, (number, born_ns): (u64, Option<u64>)) -> Option<u64> {
        born_ns.map(|it| self.numbers.birth((number, it)))
    }

    fn give(&mut self, file: &Inode, shown: u64) -> io::Result<()> {
        let (device, number) = file.glance.inode();
        let position = self.position_of(device);
        if self.numbers.shown((position as u64, number)).1 == shown {
            return Ok(());
        }
        self.add_mount(file)?;
        self.numbers.give((position as u64, number), (position as u64, shown));
        self.of_files.insert(file.id, shown);
        Ok(())
    }

    /// The next free one if it has none.
    fn position_of(&self, device: u64) -> usize {
        self.devices().iter().position(|it| *it == Some(device)).unwrap_or(self.mounts.len())
    }

    fn add_mount(&mut self, file: &Inode) -> io::Result<()> {
        let device = file.glance.inode().0;
        if self.position_of(device) == self.mounts.len() {
            let path = kernel_name(file.fd.as_fd())?;
            let is_on_it = |it: &&Path| Status::at(it).is_ok_and(|it| it.inode().0 == device);
            self.mounts.push(path.ancestors().take_while(is_on_it).last().unwrap_or(&path).into());
        }
        Ok(())
    }
}

/// Collects the numbers that one restore gives out.
pub struct Renumbering<'a> {
    journal: &'a Journal,
    before: Table,
    after: Table,
}

impl<'a> Renumbering<'a> {
    pub fn begin(journal: &'a Journal) -> io::Result<Self> {
        journal.number_table().map(|before| Self { journal, after: before.clone(), before })
    }

    /// `now` stands for the file `id`, which had the `real` number.
    pub(crate) fn succeed(&mut self, (id, real): (FileId, u64), now: &Inode) -> io::Result<()> {
        if (id, real) == (now.id, now.glance.inode().1) && !self.before.of_files.contains_key(&id) {
            return Ok(());
        }
        let shown = self.before.shown(id, (now.glance.inode().0, real));
        // The kernel often gives the new file the old one's number, and then there is nothing to write.
        self.after.give(now, shown)?;
        self.after.of_files.extend(self.after.of_files.contains_key(&now.id).then_some((id, shown)));
        Ok(())
    }

    /// `now` stands for the file that had this real number and time of birth.
    pub(crate) fn succeed_birth(&mut self, then: (u64, Option<u64>), now: Status) {
        self.give_birth(now, self.before.birth(then));
    }

    pub fn give_birth(&mut self, now: Status, shown_ns: Option<u64>) {
        if let Some((born_ns, shown_ns)) = now.born_ns().zip(shown_ns) {
            self.after.numbers.give_birth((now.inode().1, born_ns), shown_ns);
        }
    }

    pub fn give(&mut self, now: &Inode, shown: u64) -> io::Result<()> {
        self.after.give(now, shown)
    }

    /// Keeps `number` from being shown for any file on the device of `directory`. False if it has been given out before.
    pub(crate) fn reserve(&mut self, directory: &Inode, number: u64) -> io::Result<bool> {
        self.after.add_mount(directory)?;
        let number = (self.after.position_of(directory.glance.inode().0) as u64, number);
        let is_free = !self.after.numbers.given.contains_key(&number);
        self.after.numbers.given.entry(number).or_default();
        Ok(is_free)
    }

    /// Durably, and before any rank runs.
    pub fn finish(self) -> io::Result<()> {
        if self.after == self.before {
            return Ok(());
        }
        let path = self.journal.numbers_path();
        let draft = path.with_extension("draft");
        make_directory(parent(&path))?;
        let mut file = std::fs::File::from(open_or_create(&draft)?);
        file.set_len(0)?;
        file.write_all(&postcard::to_stdvec(&self.after).map_err(io::Error::other)?)?;
        file.sync_data().and_then(|()| std::fs::rename(&draft, &path))?;
        sync(parent(&path))
    }
}

impl Journal {
    fn numbers_path(&self) -> PathBuf {
        self.entrance().join("times/numbers")
    }

    pub(crate) fn number_table(&self) -> io::Result<Table> {
        let path = self.numbers_path();
        // A network client may have cached the last table, or that there was none.
        unless_absent(Status::fresh(parent(&path)))?;
        let bytes = unless_absent(cutline_private::read_file(&path))?;
        Ok(bytes.and_then(|it| postcard::from_bytes(&it).ok()).unwrap_or_default())
    }

    /// Adds this journal's to `numbers`, with this machine's devices.
    pub fn add_numbers_to(&self, numbers: &mut Numbers) -> io::Result<()> {
        let table = self.number_table()?;
        let (devices, mut lapsed) = (table.devices(), BTreeSet::new());
        let here = |it: InodeNumber| Some((devices.get(it.0 as usize).copied()??, it.1));
        for (shown, real) in table.numbers.given.iter().filter_map(|(it, real)| Some((here(*it)?, real))) {
            let shown = (numbers.device(shown.0), shown.1);
            match real.and_then(here) {
                Some(real) => numbers.give(real, shown),
                None => drop(lapsed.insert(shown)),
            }
        }
        numbers.births.extend(&table.numbers.births);
        lapsed.into_iter().for_each(|shown| _ = numbers.given.entry(shown).or_default());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Files are deleted, made again and created at random, and the kernel uses its few numbers again and again.
    #[test]
    fn every_file_keeps_its_number_and_no_two_have_the_same() {
        for seed in 0..200u64 {
            let (mut numbers, mut files) = (Numbers::new(), BTreeMap::new());
            for step in 0..200u64 {
                let random = xxhash_rust::xxh3::xxh3_64_with_seed(&step.to_le_bytes(), seed);
                let (old, new) = ((1, random % 12), (1, (random >> 8) % 12));
                let former = files.remove(&old);
                match former.filter(|_| random >> 16 & 1 == 0) {
                    _ if files.contains_key(&new) => {}
                    Some(shown) => drop((numbers.give(new, shown), files.insert(new, shown))),
                    None => drop(files.insert(new, numbers.shown(new))),
                }
                assert!(files.iter().all(|(real, shown)| numbers.shown(*real) == *shown), "{seed} {step}");
                assert_eq!(BTreeSet::from_iter(files.values()).len(), files.len(), "{seed} {step}");
            }
        }
    }
}
