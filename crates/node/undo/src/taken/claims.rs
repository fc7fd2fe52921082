//! Keeps the job's claims to names true while a rollback is under way, so that another attempt can rely on them.

use super::events::{Event, MISSED, PLACED};
use super::survey::{Look, look, look_all};
use super::turns::{CHANGING, INTERRUPTED, Intent, Interrupted, LEFT, State, Step, Story};
use crate::disk;
use crate::identity::{FileId, Inode};
use crate::journal::Journal;
use crate::past::Past;
use crate::record::{Key, Name};
use crate::records::Records;
use crate::tree::Tree;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

/// Makes the claims that processes have died before making. It comes before any attempt has changed a name.
pub(crate) fn complete(journal: &Journal, past: &Past, tree: &Tree) -> io::Result<()> {
    if have_any_begun(&past.epochs)? {
        return Ok(());
    }
    // Each with what its name has led to afterwards, and whether it is the last call there.
    let (mut interrupted, mut calls) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for records in &past.epochs {
        let all = records.all::<Interrupted>(&[INTERRUPTED])?;
        interrupted.extend(all.into_iter().map(|(name, step, next)| ((records, name, step), next, false)));
    }
    for (name, story) in Story::all(past)? {
        let mut steps = story.latest().peekable();
        while let Some(it) = steps.next() {
            if !matches!(it.2.state, State::Changing(..)) {
                continue;
            } else if let Some(next) = steps.peek() {
                let is_comparable = next.0.incarnation == it.0.incarnation;
                interrupted.extend(is_comparable.then(|| (it.clone(), next.2.first_found, false)));
            } else if let Look::In(_, now) = look(past, tree, &name)? {
                interrupted.push((it.clone(), now, true));
            }
        }
    }
    for (it, now, is_last) in &interrupted {
        if let State::Changing(intent, found) = it.2.state {
            calls.entry(it.2.call).or_default().push((intent, found, *now, *is_last, it));
        }
    }
    for names in calls.values() {
        let of = |intent| names.iter().find(|it| it.0 == intent);
        let Some(&(_, found, now, is_last, (records, name, step))) = of(Intent::Fill) else { continue };
        // A file that is being renamed has one of its two names, whenever the process dies.
        let file = match of(Intent::Empty) {
            Some(&(_, moved, at_source, ..)) => moved.filter(|_| at_source != moved),
            None => now.filter(|_| now != found),
        };
        let Some(file) = file else { continue };
        if is_last {
            claim(
                records,
                name,
                Event::Placed(Some(file)),
                Step { state: State::Filled(Some(file)), ..*step },
            )?;
        } else if now != Some(file) && tree.has(name.directory) {
            journal.note_taken(&tree.path_of(name))?;
        }
    }
    Ok(())
}

fn claim(records: &Records, name: &Name, event: Event, step: Step) -> io::Result<()> {
    records.replace_step(name, step)?;
    records.create(&event.key(name), &(name, event))?;
    records.remove(&Key::of_name(name, CHANGING)).map(drop)
}

const REPAIRING: &str = "repairing";

fn begun_key() -> Key {
    Key::of_file(FileId(0), "surveyed")
}

pub(crate) fn have_any_begun(epochs: &[Records]) -> io::Result<bool> {
    epochs.iter().try_fold(false, |found, it| Ok(found || it.read::<()>(&begun_key())?.is_some()))
}

/// The records by which the lost work claims each name.
#[derive(Default)]
pub(crate) struct Claims {
    records: BTreeMap<Name, Vec<(Records, Name)>>,
    names: BTreeMap<FileId, Vec<Name>>,
    /// The names whose changes become durable in order with those of the journal.
    ordered: BTreeSet<Name>,
    /// None unless a taken file stops the run.
    journal: Option<Journal>,
}

impl Claims {
    /// Comes before the rollback changes anything.
    pub(crate) fn begin(journal: &Journal, past: &Past, tree: &Tree) -> io::Result<Self> {
        let mut changed = BTreeSet::new();
        for records in &past.epochs {
            records.create(&begun_key(), &())?;
            changed.extend([records.shard(&begun_key()), records.directory.clone()]);
        }
        disk::sync_all(&changed, &mut Default::default())?;
        Ok(Self { journal: journal.stops_if_taken.then(|| journal.clone()), ..Self::read(past, tree)? })
    }

    /// For a file that has been taken from `name` since the survey. It comes before the claim is withdrawn.
    pub(crate) fn note_taken(&self, name: &Name, path: &Path) -> io::Result<()> {
        self.journal.iter().filter(|_| self.has(name)).try_for_each(|it| it.note_taken(path))
    }

    pub(crate) fn read(past: &Past, tree: &Tree) -> io::Result<Self> {
        let (mut this, mut all_claimed) = (Self::default(), BTreeSet::new());
        for records in &past.epochs {
            let claimed = records.all::<(Name, Event)>(&[PLACED, MISSED])?.into_iter().map(|it| it.0);
            let claimed = BTreeSet::from_iter(claimed);
            let steps = records.all::<(Name, Step)>(&[LEFT, CHANGING])?.into_iter().map(|it| it.0);
            for name in &claimed | &steps.collect() {
                let directory = past.successors.of(name.directory, records.incarnation);
                all_claimed.extend(claimed.contains(&name).then(|| Name { directory, ..name.clone() }));
                this.records
                    .entry(Name { directory, ..name.clone() })
                    .or_default()
                    .push((records.clone(), name));
            }
        }
        this.records.retain(|name, _| all_claimed.contains(name));
        let journal = Inode::open(&past.epochs[0].directory)?.ok_or(io::ErrorKind::NotFound)?;
        for (name, look) in this.records.keys().zip(look_all(past, tree, this.records.keys())?) {
            let Look::In(directory, file) = look else { continue };
            file.inspect(|it| this.names.entry(*it).or_default().push(name.clone()));
            let is_beside = directory.inode().0 == journal.glance.inode().0;
            if is_beside && (journal.file_system.orders_metadata() || journal.file_system.commits_at_once()) {
                this.ordered.insert(name.clone());
            }
        }
        Ok(this)
    }

    pub(crate) fn has(&self, name: &Name) -> bool {
        self.records.contains_key(name)
    }

    /// Whether a power cut could keep the withdrawal of a claim to `name`, and lose an earlier change of that name.
    pub(crate) fn needs_sync(&self, name: &Name) -> bool {
        self.has(name) && !self.ordered.contains(name)
    }

    /// Comes before the rollback changes the bytes of `file`. Its names stay claimed.
    pub(crate) fn begin_repair(&self, file: FileId) -> io::Result<()> {
        let Some(name) = self.names_of(file).next() else { return Ok(()) };
        let (records, key) = (&self.records[name][0].0, Key::of_file(file, REPAIRING));
        records.create(&key, &file)?;
        if self.needs_sync(name) {
            disk::sync(&records.shard(&key)).and_then(|()| disk::sync(&records.directory))?;
        }
        Ok(())
    }

    /// The files that an interrupted attempt may have shortened.
    pub(crate) fn being_repaired(past: &Past) -> io::Result<BTreeSet<FileId>> {
        let mut files = BTreeSet::new();
        for records in &past.epochs {
            let all = records.all::<FileId>(&[REPAIRING])?.into_iter();
            files.extend(all.map(|it| past.successors.of(it, records.incarnation)));
        }
        Ok(files)
    }

    /// Comes while a hidden name or a record still shows that it is the rollback that has emptied `name`.
    pub(crate) fn withdraw(&self, name: &Name) -> io::Result<()> {
        // The steps count only while there is a claim.
        for kinds in [&[MISSED, PLACED][..], &[LEFT, CHANGING]] {
            for (records, recorded) in self.records.get(name).into_iter().flatten() {
                for key in kinds.iter().map(|kind| Key::of_name(recorded, kind)) {
                    if records.remove(&key)? && !self.ordered.contains(name) {
                        disk::sync(&records.shard(&key))?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The claimed names that led to `file` when the rollback began.
    pub(crate) fn names_of(&self, file: FileId) -> impl Iterator<Item = &Name> {
        self.names.get(&file).into_iter().flatten()
    }

    /// Comes after the rollback has put the snapshot's `file` at `name`, where the lost work had left one.
    pub(crate) fn renew(&self, past: &Past, (name, path): (&Name, &Path), file: FileId) -> io::Result<()> {
        let Some((last, recorded)) = self.records.get(name).and_then(|it| it.last()) else { return Ok(()) };
        // A later attempt puts the file's successors in its place.
        if past.successors.of(file, last.incarnation) != file {
            return Ok(());
        }
        self.withdraw(name)?;
        if !self.ordered.contains(name) {
            disk::sync(disk::parent(path))?;
        }
        let state = State::Filled(Some(file));
        let step = Step {
            call: 0,
            epoch: last.epoch,
            first_found: None,
            missed: None,
            state,
            reach: None,
            is_local: false,
        };
        claim(last, recorded, Event::Restored(file), step)
    }
}
