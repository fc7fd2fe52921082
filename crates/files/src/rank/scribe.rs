//! Writes this process's records into one domain's log, and remembers what they already cover.

use super::state::page;
use super::turn::Stall;
use crate::identity::{FileId, Medium};
use crate::journal::head::Head;
use crate::journal::record::{Change, Record};
use crate::journal::segment::Segment;
use crate::journal::stamps::{Slot, Stamps};
use crate::journal::{Journal, Life, sync};
use crate::page::{Settings, now_ns};
use crate::places::medium_at;
use cutline_protocol::{Block, Epoch};
use rustix::time::ClockId;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// How long the first change after a cut waits for operations that began before it. One that takes longer
/// finds out by itself whether it was overtaken.
const GATE_PATIENCE_NS: u64 = 8_000_000;

/// What need not be recorded again in this epoch.
#[derive(Default)]
pub(super) struct Covered {
    pub files: BTreeMap<FileId, super::contents::Saved>,
    pub locks: BTreeSet<FileId>,
    /// The size in the first record about each file, whoever wrote it. Bytes beyond it were not there.
    first_sizes: BTreeMap<FileId, u64>,
}

/// Marks changes to one file as the job's own. It must not be kept across lowering the shield.
#[derive(Clone, Copy)]
pub(super) struct Stamp(Option<&'static Slot>);

impl Stamp {
    /// Makes a change that the journal covers by now, if the lease allows.
    pub(super) fn on(self, change: impl FnOnce() -> isize) -> Result<isize, Stall> {
        self.around(|| super::turn::leased(change))
    }

    pub(super) fn around<T>(self, change: impl FnOnce() -> T) -> T {
        match self.0 {
            Some(slot) => slot.around(change),
            None => change(),
        }
    }

    pub(super) fn give_up(self) {
        self.0.inspect(|slot| slot.give_up());
    }
}

pub(super) struct Scribe {
    pub life: Life,
    block: Block,
    stamps: Option<Stamps>,
    is_remote: bool,
    /// The epoch that this process last published, which `covered` is about.
    epoch: Option<Epoch>,
    covered: Covered,
    /// Which segment has been read, and how far.
    segment: Epoch,
    read_bytes: u64,
}

impl Scribe {
    pub(super) fn new(journal: &Journal, settings: &Settings) -> io::Result<Self> {
        Ok(Self {
            life: journal.life(settings.incarnation),
            block: settings.block,
            stamps: Stamps::open(journal)?,
            is_remote: medium_at(&journal.folder)? != Medium::Attached,
            epoch: None,
            covered: Covered::default(),
            segment: Epoch(0),
            read_bytes: 0,
        })
    }

    pub(super) fn is_remote(&self) -> bool {
        self.is_remote
    }

    pub(super) fn stamp(&self, key: u64) -> Stamp {
        // SAFETY: the table stays mapped until the next restore, and none comes while the shield is up.
        Stamp(self.stamps.as_ref().map(|stamps| unsafe { &*std::ptr::from_ref(stamps.slot(key)) }))
    }

    /// None until something has been recorded in this epoch.
    pub(super) fn covered(&mut self) -> Option<&mut Covered> {
        (self.epoch == Some(page().epoch())).then_some(&mut self.covered)
    }

    /// Takes the log. Nobody else can record anything, or change a name, until the pen is dropped.
    pub(super) fn pen(&mut self) -> Result<Pen<'_>, Stall> {
        let epoch = page().epoch();
        if self.epoch != Some(epoch) {
            self.publish(epoch)?;
            (self.epoch, self.covered, self.read_bytes) = (Some(epoch), Covered::default(), 0);
        }
        let head = Head::in_order(&self.life)?;
        let published = head.published()?;
        if published != self.segment {
            (self.segment, self.read_bytes) = (published, 0);
        }
        let segment = Segment::create(&self.life, published)?;
        for entry in segment.entries(self.read_bytes)? {
            self.read_bytes = entry.end();
            if let Change::Reshaped { file, was, .. } = entry.record.change
                && entry.record.epoch >= epoch
            {
                self.covered.first_sizes.entry(file).or_insert(was.size_bytes);
            }
        }
        if segment.len_bytes()? > self.read_bytes && segment.goes_on_after(self.read_bytes)? {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the undo log is damaged").into());
        }
        super::turn::check_lease()?;
        segment.cut_off(self.read_bytes)?;
        Ok(Pen { end: self.read_bytes, head: Some(head), segment, scribe: self })
    }

    /// Makes ranks that have not cut do so before their next operation, and lets those under way finish.
    fn publish(&self, epoch: Epoch) -> io::Result<()> {
        Head::in_order(&self.life)?.publish(epoch)?;
        let (head, deadline_ns) = (Head::open(&self.life)?, now_ns(ClockId::Monotonic) + GATE_PATIENCE_NS);
        while !head.gate_is_empty()? && now_ns(ClockId::Monotonic) < deadline_ns {
            super::turn::nap_ns(100_000);
        }
        Ok(())
    }
}

pub(super) struct Pen<'a> {
    scribe: &'a mut Scribe,
    head: Option<Head>,
    segment: Segment,
    end: u64,
}

impl<'a> Pen<'a> {
    pub(super) fn first_size(&self, file: FileId) -> Option<u64> {
        self.scribe.covered.first_sizes.get(&file).copied()
    }

    /// Where a deleted file is kept for as long as the records that are being written.
    pub(super) fn kept_path(&self, file: FileId) -> std::path::PathBuf {
        self.scribe.life.kept_path(self.scribe.segment, file)
    }

    pub(super) fn write(&mut self, change: Change, payload: &[u8]) -> Result<(), Stall> {
        if self.end == 0 {
            sync(&self.scribe.life.folder)?;
        }
        // What was read for the record may be a later incarnation's, if this process was frozen meanwhile.
        super::turn::check_lease()?;
        let record = Record { epoch: page().epoch(), block: self.scribe.block, change };
        self.end = self.segment.write(self.end, &record, payload)?;
        Ok(())
    }

    /// Makes the records durable and then, still in order, the change that they describe. If that fails, or
    /// is not made, they are taken back.
    pub(super) fn then(&mut self, change: impl FnOnce() -> Result<isize, Stall>) -> Result<isize, Stall> {
        let result = self.segment.sync().map_err(Stall::from).and_then(|()| change());
        if !matches!(result, Ok(0..)) {
            self.take_back()?;
        }
        result
    }

    pub(super) fn take_back(&mut self) -> io::Result<()> {
        self.end = self.scribe.read_bytes;
        self.segment.cut_off(self.end).and_then(|()| self.segment.sync())
    }

    /// Lets go of the log. Others can write to it while this process waits for the disk, unless they are on
    /// other machines and would not see what it has written.
    pub(super) fn finish(mut self, durably: bool) -> io::Result<&'a mut Covered> {
        if !self.scribe.is_remote {
            self.head = None;
        }
        if durably || self.scribe.is_remote {
            self.segment.sync()?;
        }
        Ok(&mut self.scribe.covered)
    }
}
