//! Keeps all records of one name on one *sheet*, which takes no inode and no block of its own.
//!
//! A sheet is an extended attribute of a *pad*, a small file that holds about twenty. A hard link to the pad leads to it, so one
//! call reads or replaces it, and the first to make the link wins. Like a symbolic link, both are written in order with the
//! job's own changes. Sheets are used where the journal lies on the job's own ext4, XFS or tmpfs. See journal/file-costs.md.
//!
//! ```text
//! epoch.7.3/sheets/pads/NUMBER   a pad. Its bytes repeat what each name had led to, for a copy of the journal without attributes
//! epoch.7.3/sheets/1f/STEM       a link to the pad whose attribute `user.STEM` is the sheet
//! epoch.7.3/1f/KEY               such a link too, for a directory's record or for a claim
//! ```
//!
//! A name that has a sheet has no other records of these [`KINDS`]. One for whose sheet there is no room has links, as on a file
//! server. An empty attribute says so, or a mark in the pad's place.

mod name_records;
#[cfg(test)]
mod tests;

use crate::codec::{authentic, damaged, decode, encode};
use crate::disk::{Entry, entries};
use crate::parallel;
use crate::record::{Key, Name};
use crate::records::Records;
use crate::remembered::Remembered;
use crate::taken::events::{ARRIVING, ARRIVING_AGAIN, EMPTIED, EMPTIED_AGAIN, MISSED, PLACED, REFILLED};
use crate::taken::turns::{CHANGING, LEFT};
pub(crate) use name_records::{Form, NameRecords};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The record of what the name had led to.
pub(crate) const NAME: &str = "name";
/// A sheet has their positions, so the order is part of the format.
const KINDS: [&str; 10] =
    [NAME, CHANGING, LEFT, PLACED, EMPTIED, EMPTIED_AGAIN, ARRIVING, ARRIVING_AGAIN, REFILLED, MISSED];
/// A new sheet has so much room for the records of later calls.
const SPARE_BYTES: usize = 96;
/// No sheet is longer, with the longest name and one record of each kind.
const BYTES_MAX: usize = 2048;
/// A pad's bytes are never so many.
const PAD_BYTES_MAX: u64 = 1 << 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sheet {
    name: Name,
    /// By kind, the bytes of each record that follow the name.
    parts: BTreeMap<u8, Vec<u8>>,
}

/// What an epoch has in the place of a name's sheet.
pub(crate) enum Found {
    Nothing,
    /// With the length of its attribute.
    Sheet(Sheet, usize),
    /// The name's records are links. In a copy of the journal, that of the kind [`NAME`] is on this sheet instead.
    Links(Option<Sheet>),
}

pub(crate) fn has_kind(kind: &str) -> bool {
    KINDS.contains(&kind)
}

fn number_of(kind: &str) -> Option<u8> {
    KINDS.iter().position(|it| *it == kind).map(|it| it as u8)
}

impl Sheet {
    fn empty(name: &Name) -> Self {
        Self { name: name.clone(), parts: BTreeMap::new() }
    }

    /// What each record of this kind begins with. One of them is the first variant of [`Record`](crate::record::Record).
    fn head(&self, kind: &str) -> Vec<u8> {
        postcard::to_extend(&self.name, Vec::from_iter((kind == NAME).then_some(0)))
            .expect("it is plain data")
    }

    fn body(&self, kind: &str) -> Option<Vec<u8>> {
        Some([&self.head(kind)[..], self.parts.get(&number_of(kind)?)?].concat())
    }

    pub(crate) fn kinds(&self) -> impl Iterator<Item = &'static str> {
        self.parts.keys().filter_map(|it| KINDS.get(usize::from(*it)).copied())
    }

    fn has(&self, kind: &str) -> bool {
        number_of(kind).is_some_and(|it| self.parts.contains_key(&it))
    }

    pub(crate) fn read<T: DeserializeOwned>(&self, kind: &str) -> io::Result<Option<T>> {
        self.body(kind).map(|it| postcard::from_bytes(&it).map_err(|_| damaged(kind))).transpose()
    }

    /// False if it has such a record already.
    fn add(&mut self, kind: &str, record: &impl Serialize) -> bool {
        let body = postcard::to_stdvec(record).expect("records are plain data");
        let part = body.strip_prefix(&self.head(kind)[..]).expect("the record is about this name");
        let is_first = !self.has(kind);
        self.parts.entry(number_of(kind).expect("it belongs on a sheet")).or_insert_with(|| part.into());
        is_first
    }

    fn remove(&mut self, kind: &str) -> bool {
        number_of(kind).is_some_and(|it| self.parts.remove(&it).is_some())
    }
}

/// Where the sheet of one name is.
#[derive(Clone)]
pub(crate) struct Stem {
    shard: u8,
    pub text: String,
}

impl Stem {
    pub(crate) fn of(name: &Name) -> Self {
        Self::of_key(&Key::of_name(name, NAME)).expect("it belongs on a sheet").0
    }

    /// With the kind. None for a record that is never on a sheet.
    pub(crate) fn of_key(key: &Key) -> Option<(Self, &str)> {
        let (text, kind) = key.name.split_once('.').filter(|(_, kind)| has_kind(kind))?;
        Some((Self { shard: key.shard, text: text.into() }, kind))
    }

    pub(crate) fn key(&self, kind: &str) -> Key {
        Key { shard: self.shard, name: format!("{}.{kind}", self.text) }
    }

    fn spot(&self) -> Spot {
        Spot { path: format!("sheets/{:02x}/{}", self.shard, self.text), attribute: attribute(&self.text) }
    }
}

/// A link to a pad, from the epoch's directory, and the attribute that it stands for.
pub(crate) struct Spot {
    pub path: String,
    pub attribute: String,
}

impl Spot {
    pub(crate) fn of(key: &Key) -> Self {
        Self { path: format!("{:02x}/{}", key.shard, key.name), attribute: attribute(&key.name) }
    }
}

fn attribute(name: &str) -> String {
    format!("user.{name}")
}

/// What a link leads to that may be one to a pad.
pub(crate) enum OnPad {
    NoLink,
    /// The signed bytes, which may be none, and the length of the attribute.
    Attribute(Vec<u8>, usize),
    /// It has no such attribute, but perhaps this in its bytes. `rsync -a` and `tar` leave attributes out.
    Copied(Option<Vec<u8>>),
}

impl Records {
    /// `length: u16 | value`, for the link called `name`. None if that is too long.
    pub(crate) fn frame_for_pad(&self, name: &str, value: &impl Serialize) -> Option<Vec<u8>> {
        let signed = encode(&self.key, &self.place(name), value);
        (signed.len() < BYTES_MAX - 2 * SPARE_BYTES)
            .then(|| [&(signed.len() as u16).to_le_bytes()[..], &signed].concat())
    }

    fn sheet_path(&self, stem: &Stem) -> PathBuf {
        self.directory.join(stem.spot().path)
    }

    /// For the link called `name` at `path`.
    pub(crate) fn on_pad(&self, path: &Path, name: &str) -> io::Result<OnPad> {
        let mut bytes = Vec::with_capacity(BYTES_MAX);
        match rustix::fs::lgetxattr(path, attribute(name), rustix::buffer::spare_capacity(&mut bytes)) {
            Err(Errno::NOENT | Errno::NOTDIR | Errno::STALE) => return Ok(OnPad::NoLink),
            Err(Errno::NODATA | Errno::OPNOTSUPP) => {}
            read => {
                return Ok(
                    read.map(|len| OnPad::Attribute(frames(&bytes).next().unwrap_or_default().into(), len))?
                );
            }
        }
        let pad = match rustix::fs::open(
            path,
            OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC,
            Mode::empty(),
        ) {
            Err(Errno::NOENT) => return Ok(OnPad::NoLink),
            Err(Errno::LOOP) => return Ok(OnPad::Copied(None)),
            opened => std::fs::File::from(opened?),
        };
        pad.take(PAD_BYTES_MAX).read_to_end(&mut bytes)?;
        let place = self.place(name);
        Ok(OnPad::Copied(
            frames(&bytes).filter(|it| authentic(&self.key, &place, it).is_some()).last().map(Vec::from),
        ))
    }

    pub(crate) fn sheet(&self, stem: &Stem) -> io::Result<Found> {
        let decode = |signed: &[u8]| decode::<Sheet>(&self.key, &self.place(&stem.text), signed);
        match self.on_pad(&self.sheet_path(stem), &stem.text)? {
            OnPad::NoLink => Ok(Found::Nothing),
            OnPad::Attribute(_, 0) | OnPad::Copied(None) => Ok(Found::Links(None)),
            OnPad::Attribute(signed, len) => Ok(Found::Sheet(decode(&signed)?, len)),
            OnPad::Copied(Some(signed)) => {
                // The other records are about files that no copy has.
                let mut sheet = decode(&signed)?;
                sheet.parts.retain(|kind, _| Some(*kind) == number_of(NAME));
                Ok(Found::Links(Some(sheet)))
            }
        }
    }

    /// Every sheet that may have one of these `kinds`. Read them before the links, to which a sheet's records may be moving.
    pub(crate) fn sheets(&self, kinds: &[&str]) -> io::Result<Arc<Vec<(Stem, Sheet)>>> {
        if !kinds.iter().any(|it| has_kind(it)) {
            return Ok(Arc::default());
        }
        let read = |stem: &Stem| match self.sheet(stem)? {
            Found::Sheet(sheet, _) | Found::Links(Some(sheet)) => io::Result::Ok(Some((stem.clone(), sheet))),
            Found::Nothing | Found::Links(None) => Ok(None),
        };
        Remembered::whole(self.remembered.as_deref(), &self.sheets_directory(), || {
            Ok(parallel::map(&self.stems()?, read)?.into_iter().flatten().collect())
        })
    }

    pub(crate) fn sheets_directory(&self) -> PathBuf {
        self.directory.join("sheets")
    }

    pub(crate) fn stems(&self) -> io::Result<Vec<Stem>> {
        let list = |shard: &Entry| {
            let Ok(number) = u8::from_str_radix(shard.name(), 16) else { return io::Result::Ok(Vec::new()) };
            Ok(entries(&shard.path)?
                .iter()
                .map(|it| Stem { shard: number, text: it.name().into() })
                .collect())
        };
        Ok(parallel::map(&entries(&self.sheets_directory())?, list)?.concat())
    }
}

fn frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (len, rest) = bytes.split_first_chunk()?;
        let (frame, rest) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
        bytes = rest;
        Some(frame)
    })
}
