//! Reads and changes the records of one name, whether they are on a sheet or are links.

use super::{Found, KINDS, NAME, SPARE_BYTES, Sheet, Stem};
use crate::codec::sign;
use crate::record::Name;
use crate::recorder::output::Output;
use crate::records::Records;
use rustix::fs::XattrFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;

/// How a name's first record is stored.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Form {
    /// As a link. Nobody makes sheets for that directory, so none is looked for.
    Links,
    Sheet,
}

/// A link changes at once, and a sheet when it is [stored](Self::store). While the job runs, only the holder of the name's lock
/// may change a sheet.
pub(crate) struct NameRecords {
    pub records: Records,
    stem: Stem,
    /// None if the records are links.
    sheet: Option<Sheet>,
    /// That sheet as the disk has it, with the length of its attribute.
    stored: Option<(Sheet, usize)>,
    /// See [`Found::Links`].
    copied: Option<Sheet>,
}

impl NameRecords {
    fn links(records: &Records, stem: Stem) -> Self {
        Self { records: records.clone(), stem, sheet: None, stored: None, copied: None }
    }

    fn with(self, found: Found) -> Self {
        match found {
            Found::Nothing => self,
            Found::Sheet(sheet, len) => {
                Self { sheet: Some(sheet.clone()), stored: Some((sheet, len)), ..self }
            }
            Found::Links(copied) => Self { sheet: None, copied, ..self },
        }
    }

    /// For whoever is no process of the job.
    pub(crate) fn find(records: &Records, stem: Stem) -> io::Result<Self> {
        let found = records.sheet(&stem)?;
        Ok(Self::links(records, stem).with(found))
    }

    /// As if the name had no record yet. Storing a sheet fails with `Interrupted` if it has.
    pub(crate) fn blank(records: &Records, name: &Name, form: Form) -> Self {
        Self {
            sheet: (form == Form::Sheet).then(|| Sheet::empty(name)),
            ..Self::links(records, Stem::of(name))
        }
    }

    pub(crate) fn open(records: &Records, name: &Name, form: Form) -> io::Result<Self> {
        let blank = Self::blank(records, name, form);
        let found = if form == Form::Sheet { records.sheet(&blank.stem)? } else { Found::Nothing };
        Ok(blank.with(found))
    }

    pub(crate) fn is_sheet(&self) -> bool {
        self.sheet.is_some()
    }

    fn sheet_for(&self, kind: &str) -> Option<&Sheet> {
        self.sheet.as_ref().or(self.copied.as_ref().filter(|it| it.has(kind)))
    }

    pub(crate) fn read<T: DeserializeOwned>(&self, kind: &str) -> io::Result<Option<T>> {
        self.sheet_for(kind).map_or_else(|| self.records.read_link(&self.stem.key(kind)), |it| it.read(kind))
    }

    pub(crate) fn has(&self, kind: &str) -> io::Result<bool> {
        self.sheet_for(kind)
            .map_or_else(|| self.records.has_link(&self.stem.key(kind)), |it| Ok(it.has(kind)))
    }

    /// Makes a network client forget what it has found.
    pub(crate) fn refresh(&self) -> io::Result<()> {
        self.records.refresh(&self.stem.key(NAME))
    }

    /// False if there is such a record already.
    pub(crate) fn create(&mut self, kind: &str, record: &impl Serialize) -> io::Result<bool> {
        match &mut self.sheet {
            Some(sheet) => Ok(sheet.add(kind, record)),
            None => self.records.create_link(&self.stem.key(kind), record),
        }
    }

    /// False if there was none.
    pub(crate) fn remove(&mut self, kind: &str) -> io::Result<bool> {
        match &mut self.sheet {
            Some(sheet) => Ok(sheet.remove(kind)),
            None => self.records.remove_link(&self.stem.key(kind)),
        }
    }

    /// Makes all changes since the last call at one instant, if there is room for that. Only a process of the job has an `output`
    /// with pads.
    pub(crate) fn store(&mut self, output: Option<&mut Output>) -> io::Result<()> {
        let stored = self.stored.as_ref();
        let is_changed = |it: &&Sheet| stored.map_or(!it.parts.is_empty(), |(stored, _)| stored != *it);
        let Some(sheet) = self.sheet.as_ref().filter(is_changed) else { return Ok(()) };
        let mut bytes = self.records.frame_for_pad(&self.stem.text, sheet).expect("a name is short");
        let copy = if sheet.has(NAME) { bytes.clone() } else { Vec::new() };
        if let Some((_, len)) = stored.filter(|(stored, _)| stored.has(NAME) == sheet.has(NAME)) {
            bytes.resize(bytes.len().max(*len), 0);
            if self.replace(&bytes).is_ok() {
                self.stored = Some((sheet.clone(), bytes.len()));
                return Ok(());
            }
        }
        bytes.resize(bytes.len() + SPARE_BYTES, 0);
        let spot = self.stem.spot();
        let (place, replaces) = ((&self.records, &spot), stored.is_some());
        let is_first = match output {
            None if !replaces => return Err(io::ErrorKind::Interrupted.into()),
            None => None,
            Some(output) => match output.put_on_pad(place, (&bytes, &copy), replaces) {
                Ok(is_first) => Some(is_first),
                Err(_) if replaces => None,
                Err(_) => (!output.mark_as_links(place)?).then_some(false),
            },
        };
        match is_first {
            Some(true) => self.stored = Some((sheet.clone(), bytes.len())),
            // Unless somebody has moved the journal, the next attempt finds what is in the way.
            Some(false) if self.records.sheet_path(&self.stem).symlink_metadata().is_ok() => {
                return Err(io::ErrorKind::Interrupted.into());
            }
            Some(false) => return Err(rustix::io::Errno::NOENT.into()),
            None => self.move_to_links()?,
        }
        Ok(())
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        let (path, attribute) = (self.records.sheet_path(&self.stem), self.stem.spot().attribute);
        let replaced = rustix::fs::lsetxattr(path, attribute, bytes, XattrFlags::REPLACE);
        self.records.remembered.iter().for_each(|it| it.forget_whole(&self.records.sheets_directory()));
        Ok(replaced?)
    }

    /// Links need no block of a full disk.
    fn move_to_links(&mut self) -> io::Result<()> {
        let Self { records, stem, sheet: Some(sheet), stored, .. } = &*self else { return Ok(()) };
        for (kind, key) in KINDS.map(|it| (it, stem.key(it))) {
            // An earlier attempt may have left some.
            stored.is_some().then(|| records.remove_link(&key)).transpose()?;
            if let Some(body) = sheet.body(kind) {
                records.create_signed(&key, sign(&records.key, &records.place(&key.name), body))?;
            }
        }
        stored.is_some().then(|| self.replace(&[])).transpose()?;
        (self.sheet, self.stored) = (None, None);
        Ok(())
    }
}
