//! Writes this process's records into one domain's log, and remembers what they already cover.

use super::saved::{Reach, Saved};
use super::state::{is_rank, page};
use super::turn::Stall;
use crate::identity::{FileId, Medium, RawPath, Status};
use crate::journal::head::Head;
use crate::journal::record::{Change, Record};
use crate::journal::segment::Segment;
use crate::journal::stamps::{Slot, Stamps};
use crate::journal::{Journal, Life};
use crate::page::{Settings, now_ns};
use crate::places::medium_at;
use cutline_protocol::{Block, Epoch};
use rustix::time::ClockId;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

/// How long the first change after a cut waits for operations that began before it. One that takes longer
/// finds out by itself whether it was overtaken.
const GATE_PATIENCE_NS: u64 = 8_000_000;

/// What need not be recorded again in this epoch.
#[derive(Default)]
pub(super) struct Covered {
    pub files: BTreeMap<FileId, Saved>,
    pub locks: BTreeSet<FileId>,
    /// The size in the first record about each file, whoever wrote it. Bytes beyond it were not there.
    first_sizes: BTreeMap<FileId, u64>,
}

/// When a record has to be durable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    BeforeChange,
    /// Only a restore of the snapshot that is open would need it, and that has not committed yet.
    BeforeSeal,
    Never,
}

impl Urgency {
    /// A file with no link at all is gone when the power is.
    pub(super) fn if_linked(self, status: Status) -> Self {
        if status.links() > 0 { self } else { Self::Never }
    }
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
    /// The log's device, if syncing the log also saves all earlier changes of names there.
    ordered_device: Option<u64>,
    /// The epoch that this process last published, which `covered` is about.
    epoch: Option<Epoch>,
    covered: Covered,
    /// What was saved in this rank's previous epoch.
    recent: BTreeMap<FileId, Saved>,
    /// The segments with records that will have to be durable, and whether one of them must be at once.
    unsynced: BTreeSet<Epoch>,
    owes_sync: bool,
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
            ordered_device: ordered_device(&journal.folder)?,
            epoch: None,
            covered: Covered::default(),
            recent: BTreeMap::new(),
            unsynced: BTreeSet::new(),
            owes_sync: false,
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

    /// Whether the last change to a file can be the job's own.
    pub(super) fn accounts_for(&self, file: FileId, status: Status) -> bool {
        self.stamps.as_ref().is_none_or(|stamps| stamps.accounts_for(file.0, status.written_ns()))
    }

    /// None until something has been recorded in this epoch.
    pub(super) fn covered(&mut self) -> Option<&mut Covered> {
        (self.epoch == Some(page().epoch())).then_some(&mut self.covered)
    }

    /// At a cut, just before the epoch changes.
    pub(super) fn end_epoch(&mut self) {
        self.recent = self.covered().map(|covered| std::mem::take(&mut covered.files)).unwrap_or_default();
    }

    pub(super) fn recent(&self, file: FileId) -> Option<&Saved> {
        self.recent.get(&file)
    }

    /// For a record of a file's shape and of its bytes in `range`. Right after a cut the disk is busy with
    /// images, and waiting for it would be a pause. There is no need to if the previous epoch has such a
    /// record too, because that one serves every snapshot that has committed.
    pub(super) fn urgency(&self, file: FileId, range: &Range<u64>) -> Urgency {
        let is_open = page().prepared.load(SeqCst) == page().epoch().0;
        let is_repeat = self.recent(file).is_some_and(|saved| saved.next_copy(range, Reach::Exact).is_none());
        if is_open && is_repeat && is_rank() { Urgency::BeforeSeal } else { Urgency::BeforeChange }
    }

    pub(super) fn owes_sync(&self) -> bool {
        self.owes_sync
    }

    /// Makes durable the records that must be so before their change.
    pub(super) fn pay_sync(&mut self) -> io::Result<()> {
        if self.owes_sync {
            self.unsynced.iter().try_for_each(|epoch| Segment::sync_at(&self.life, *epoch))?;
            self.unsynced.clear();
            self.owes_sync = false;
        }
        Ok(())
    }

    /// What is left to sync, for a caller who will not hold the state while it waits.
    pub(super) fn unsynced(&self) -> impl Iterator<Item = (Life, Epoch)> {
        self.unsynced.iter().map(|epoch| (self.life.clone(), *epoch))
    }

    pub(super) fn forget_unsynced(&mut self) {
        if !self.owes_sync {
            self.unsynced.clear();
        }
    }

    pub(super) fn has_written(&self) -> bool {
        self.epoch.is_some()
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
        let mut moved_names = Vec::new();
        for entry in segment.entries(self.read_bytes)? {
            self.read_bytes = entry.end();
            match entry.record.change {
                Change::Reshaped { file, was, .. } if entry.record.epoch >= epoch => {
                    self.covered.first_sizes.entry(file).or_insert(was.size_bytes);
                }
                Change::Removed { path, .. } => moved_names.push(path),
                Change::Renamed { from, to, .. } => moved_names.extend([from, to]),
                _ => {}
            }
        }
        if segment.len_bytes()? > self.read_bytes && segment.goes_on_after(self.read_bytes)? {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the undo log is damaged").into());
        }
        super::turn::check_lease()?;
        segment.cut_off(self.read_bytes)?;
        Ok(Pen { end: self.read_bytes, head, segment, moved_names, scribe: self })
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

/// ext4 and XFS keep one log of their own for a whole device.
fn ordered_device(folder: &Path) -> io::Result<Option<u64>> {
    let is_ordered =
        [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC].contains(&rustix::fs::statfs(folder)?.f_type);
    Ok(is_ordered.then_some(Status::at(folder)?.inode().0))
}

pub(super) struct Pen<'a> {
    scribe: &'a mut Scribe,
    /// Before the head, so that a network client has sent it all by the time the lock is let go.
    segment: Segment,
    pub head: Head,
    /// What has been removed or renamed since this process last had the log.
    pub moved_names: Vec<RawPath>,
    end: u64,
}

impl<'a> Pen<'a> {
    pub(super) fn life(&self) -> &Life {
        &self.scribe.life
    }

    pub(super) fn note_device(&self, device: u64) {
        self.scribe.stamps.iter().for_each(|stamps| stamps.note_device(device));
    }

    pub(super) fn orders_changes_on(&self, device: u64) -> bool {
        self.scribe.ordered_device == Some(device)
    }

    pub(super) fn first_size(&self, file: FileId) -> Option<u64> {
        self.scribe.covered.first_sizes.get(&file).copied()
    }

    /// Where a deleted file is kept for as long as the records that are being written.
    pub(super) fn kept_path(&self, file: FileId) -> std::path::PathBuf {
        self.scribe.life.kept_path(self.scribe.segment, file)
    }

    pub(super) fn write(&mut self, change: Change, payload: &[u8]) -> Result<(), Stall> {
        // What was read for the record may be a later incarnation's, if this process was frozen meanwhile.
        super::turn::check_lease()?;
        if matches!(change, Change::Created { .. } | Change::Removed { .. } | Change::Renamed { .. }) {
            for folder in change.paths().filter_map(Path::parent) {
                let Ok((status, medium)) = Status::at(folder).and_then(|it| Ok((it, medium_at(folder)?)))
                else {
                    continue;
                };
                self.write(
                    Change::Dated {
                        file: status.id(medium, folder),
                        folder: folder.into(),
                        modified_ns: status.modified_ns(),
                    },
                    &[],
                )?;
            }
        }
        let record = Record { epoch: page().epoch(), block: self.scribe.block, change };
        let is_first = self.end == 0;
        self.end = self.segment.write(self.end, &record, payload)?;
        // There a segment has no mark, and is empty until now.
        if is_first && self.scribe.is_remote {
            self.segment.sync().and_then(|()| self.scribe.life.witness(self.scribe.segment))?;
        }
        Ok(())
    }

    /// Whether this process created `file` in this epoch.
    pub(super) fn is_newborn(&self, file: FileId) -> bool {
        self.scribe.covered.files.get(&file).is_some_and(|saved| saved.is_newborn)
    }

    /// Makes the change that the records describe, still in order. If it fails, they are taken back.
    pub(super) fn then(
        &mut self,
        urgency: Urgency,
        change: impl FnOnce() -> Result<isize, Stall>,
    ) -> Result<isize, Stall> {
        let waits = self.end > self.scribe.read_bytes && (urgency != Urgency::Never || self.scribe.is_remote);
        let result =
            if waits { self.segment.sync() } else { Ok(()) }.map_err(Stall::from).and_then(|()| change());
        if !matches!(result, Ok(0..)) {
            self.take_back()?;
        }
        result
    }

    pub(super) fn take_back(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.end, self.scribe.read_bytes) > self.end {
            self.segment.cut_off(self.end).and_then(|()| self.segment.sync())?;
        }
        Ok(())
    }

    /// Lets go of the log. The wait for the disk comes later, in [`Scribe::pay_sync`], so that ranks share it.
    /// But other machines see a record only once it has been sent to the server.
    pub(super) fn finish(self, urgency: Urgency) -> io::Result<&'a mut Covered> {
        if self.scribe.is_remote {
            self.segment.sync()?;
        } else if urgency != Urgency::Never {
            self.scribe.unsynced.insert(self.scribe.segment);
            self.scribe.owes_sync |= urgency == Urgency::BeforeChange;
        }
        Ok(&mut self.scribe.covered)
    }
}
