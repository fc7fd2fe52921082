//! Decides from the processes' notes whether a file is set aside whole, keeps others' lines, or is simply rolled back.
//! Whichever it is, `tails` first copies out what would be destroyed without a receipt.

use super::logs;
use super::rests::Rests;
use super::verdict::Verdict;
use crate::attributes::{Attributes, Labels};
use crate::identity::{FileId, Inode, Status};
use crate::journal::Journal;
use crate::mounts::Mounts;
use crate::notes::{Note, Run, Session, Stamp};
use crate::parallel;
use crate::past::Past;
use crate::reads::Read;
use crate::receipts::{Account as Receipts, Bytes};
use crate::record::{Entry, Key, Original, Write};
use crate::tree::Occupant;
use crate::watch::LostWork;
use cutline_protocol::Incarnation;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// A power cut loses the notes of the last half minute or so, and the heartbeats of as long.
const POWER_CUT_MARGIN_NS: u64 = 120_000_000_000;

/// What one process has done to one file, oldest first.
#[derive(Default)]
struct Account {
    sessions: Vec<Session>,
    runs: Vec<Run>,
    /// Within one epoch, it has found that somebody else had appended in between.
    has_met_other_writer: bool,
    /// Its last note is a run that [is final](Run::is_final), so it has appended nothing else.
    has_all_runs: bool,
    /// Its machine has [sent](Journal::seal_notes) all its notes after its end.
    is_sealed: bool,
    incarnation: Incarnation,
    rests: Rests,
}

impl Account {
    /// Each session with the next, unless the file has come back from another journal's directory in between.
    fn pairs(&self) -> impl Iterator<Item = &[Session]> {
        self.sessions.windows(2).filter(|pair| !pair[1].is_creation)
    }

    fn is_open(&self) -> bool {
        self.sessions.last().is_some_and(|it| it.left.is_none())
    }

    /// Whether the process may have changed the file in ways of which a file server has no receipt.
    fn is_busy(&self) -> bool {
        self.is_open() && !self.rests.is_at_rest()
    }

    fn is_unwritten(&self) -> bool {
        self.sessions.iter().all(|it| it.is_unwritten)
    }
}

/// The job's calls that have set attributes of one file.
#[derive(Default)]
pub(super) struct Relabellings {
    pub writers: BTreeSet<u64>,
    pub found: Vec<Labels>,
    pub left: Vec<Labels>,
}

pub(crate) struct Ownership {
    pub(super) relabellings: BTreeMap<FileId, Relabellings>,
    /// By file and by process.
    accounts: BTreeMap<FileId, BTreeMap<u64, Account>>,
    /// Each path at which the job has changed anything.
    pub(super) touched: HashSet<PathBuf>,
    /// The paths at which it has written each file, with the processes that have, and the files that it has renamed,
    /// linked or deleted.
    written: BTreeMap<(FileId, PathBuf), BTreeSet<u64>>,
    moved: BTreeSet<FileId>,
    /// After a power cut: the files that records prove the job to have only held open.
    durably_unwritten: BTreeSet<FileId>,
    /// The names that it has given to files that had another: by which process, and after how many of its sessions.
    arrivals: BTreeMap<(FileId, PathBuf), (u64, usize)>,
    /// How often it has made, removed or renamed each name.
    name_changes: HashMap<PathBuf, u32>,
    /// When the power was cut, if notes may have been lost by that.
    power_cut_ns: Option<u64>,
    /// What was mounted when each incarnation began, and when the job was last known to run.
    mounts: BTreeMap<Incarnation, (Mounts, Option<u64>)>,
    /// Whether a device has been mounted ever since an incarnation began, for those that have been asked about.
    still_mounted: Mutex<BTreeMap<(Incarnation, u64), bool>>,
    /// Some process has lost all its notes of an epoch, so it may have written to any file.
    has_lost_notes: bool,
    /// A lost machine takes with it the runs of the files that it had open.
    pub(crate) is_remote: bool,
    /// All clients see the same size and time of an open file, once it has been flushed.
    pub(super) has_exact_stamps: bool,
}

impl Ownership {
    pub(crate) fn read(journal: &Journal, past: &Past) -> io::Result<Self> {
        let mut this = Self {
            relabellings: BTreeMap::new(),
            accounts: BTreeMap::new(),
            touched: HashSet::new(),
            written: BTreeMap::new(),
            moved: BTreeSet::new(),
            durably_unwritten: BTreeSet::new(),
            arrivals: BTreeMap::new(),
            name_changes: HashMap::new(),
            power_cut_ns: None,
            mounts: BTreeMap::new(),
            still_mounted: Mutex::default(),
            has_lost_notes: false,
            is_remote: journal.is_remote()?,
            has_exact_stamps: Inode::open(&journal.directory.join("."))?
                .map(|it| it.file_system.kind())
                .is_some_and(|it| it.has_fresh_status && it.has_prompt_times),
        };
        for records in &past.epochs {
            this.power_cut_ns = this.power_cut_ns.or(journal.power_cut_ns(records.incarnation)?);
            let mounts = (journal.mounts(records.incarnation)?, journal.last_alive_ns(records.incarnation)?);
            this.mounts.insert(records.incarnation, mounts);
            let sealed =
                if this.is_remote { journal.sealed_writers(records.incarnation)? } else { BTreeSet::new() };
            let (mut woken, mut first_found) = (BTreeMap::new(), BTreeMap::new());
            for (writer, notes) in records.notes(None)? {
                this.has_lost_notes |= notes.is_empty();
                let mut appended = BTreeSet::new();
                for note in notes {
                    this.note_path(writer, &note, |file| past.successors.of(file, records.incarnation));
                    if let Note::Woken { turn, found, .. } = note {
                        woken.insert((writer, turn), found);
                    }
                    let (Note::Session(Session { file, .. }) | Note::Run(Run { file, .. })) = note else {
                        continue;
                    };
                    let file = past.successors.of(file, records.incarnation);
                    let account = this.accounts.entry(file).or_default().entry(writer).or_default();
                    account.incarnation = records.incarnation;
                    account.is_sealed = sealed.contains(&writer);
                    account.has_all_runs = matches!(&note, Note::Run(run) if run.is_final);
                    match note {
                        Note::Session(session) => {
                            first_found.entry((writer, session.file)).or_insert(session.found);
                            account.rests.wake(Some(session.found));
                            account.sessions.push(session);
                        }
                        Note::Run(run) => {
                            account.has_met_other_writer |= !appended.insert(file);
                            account.runs.push(run);
                        }
                        _ => {}
                    }
                }
            }
            let has_open = || this.accounts.values().flat_map(BTreeMap::values).any(Account::is_open);
            for rest in if this.is_remote && (has_open() || !woken.is_empty()) {
                records.rests()?
            } else {
                Vec::new()
            } {
                let accounts = this.accounts.get_mut(&past.successors.of(rest.file, records.incarnation));
                let Some(account) = accounts.and_then(|it| it.get_mut(&rest.writer)) else { continue };
                // One that it has only held open is as it was first found in this epoch.
                account.rests.add(rest.left.or(first_found.get(&(rest.writer, rest.file)).copied()));
                woken.get(&(rest.writer, rest.turn)).inspect(|found| account.rests.wake(**found));
            }
        }
        for file in
            past.originals.keys().filter(|it| this.power_cut_ns.is_some() && !past.extents.contains_key(it))
        {
            let has = |key: Key| past.epochs.iter().any(|records| crate::link::exists(&records.path(&key)));
            let is_named = || past.all_names().any(|(_, entry)| entry == Entry::File(*file));
            if has(Write::none_yet_key(*file)) && !has(Key::of_file(*file, Write::KIND)) && !is_named() {
                this.durably_unwritten.insert(*file);
            }
        }
        Ok(this)
    }

    fn note_path(&mut self, writer: u64, note: &Note, now: impl Fn(FileId) -> FileId) {
        if let Note::Touched { path, directory, .. } = note {
            self.touched.insert(path.to_path_buf());
            directory.inspect(|_| *self.name_changes.entry(path.to_path_buf()).or_default() += 1);
        }
        match note {
            Note::Touched { path, directory: None, file: Some(file), .. } => {
                self.written.entry((now(*file), path.to_path_buf())).or_default().insert(writer);
            }
            Note::Touched { path, file: Some(file), .. } => {
                let account = self.accounts.get(&now(*file)).and_then(|it| it.get(&writer));
                let arrival = (writer, account.map_or(0, |it| it.sessions.len()));
                self.arrivals.insert((now(*file), path.to_path_buf()), arrival);
                self.moved.insert(now(*file));
            }
            Note::Relabelling(file, found) => {
                let calls = self.relabellings.entry(now(*file)).or_default();
                calls.writers.insert(writer);
                calls.found.push(*found);
            }
            Note::Relabelled(file, left) => self.relabellings.entry(now(*file)).or_default().left.push(*left),
            Note::Deleted(file) => _ = self.moved.insert(now(*file)),
            _ => {}
        }
    }

    /// The files that the job has written and left under that name, wherever they are now.
    pub(super) fn outputs(&self) -> impl Iterator<Item = (FileId, &Path, LostWork)> {
        let occupants = parallel::look(&Vec::from_iter(self.written.keys()), |(_, path)| {
            Occupant::at(path).ok().flatten()
        });
        self.written.iter().zip(occupants).filter_map(|((key, writers), occupant)| {
            let (file, path, arrival) = (key.0, &key.1, self.arrivals.get(key));
            let now = occupant.filter(|it| it.id == file).map(|it| it.status);
            // A file is watched under one name.
            let is_there =
                |path: &Path| Occupant::at(path).is_ok_and(|it| it.is_some_and(|it| it.id == file));
            let mut paths =
                self.written.range((file, PathBuf::new())..).map(|(it, _)| it).take_while(|it| it.0 == file);
            if arrival.is_some() && paths.any(|it| it != key && is_there(&it.1)) {
                return None;
            }
            let has_stayed = arrival.is_some() && self.name_changes.get(path) == Some(&1);
            // So the kernel calls a file that the job had deleted before it wrote to it.
            let is_nameless = path.as_os_str().as_encoded_bytes().ends_with(b" (deleted)");
            if now.map_or(is_nameless || (self.moved.contains(&file) && !has_stayed), |it| !it.is_regular()) {
                return None;
            }
            let sizes = self.sessions(file).map(|it| it.left.unwrap_or(it.found).size_bytes);
            let ends = self.accounts(file).flat_map(|it| &it.runs).map(|it| it.range.end);
            // The watch counts only the closes that come under this name.
            let here = self.accounts.get(&file)?.iter().flat_map(|(writer, account)| match arrival {
                Some((mover, earlier)) if mover == writer => &account.sessions[*earlier..],
                Some(_) if !writers.contains(writer) => &[],
                _ => &account.sessions[..],
            });
            let lost = LostWork {
                // One that was still open has no note of its size.
                size_bytes: sizes.chain(ends).chain(now.map(|it| it.size_bytes())).max()?,
                is_renamed: arrival.is_some(),
                is_closed: !self.was_left_open(file),
                has_other_writers: self.has_interruption(file),
                has_one_writer: self.accounts(file).count() == 1
                    && arrival.is_none_or(|(mover, _)| self.accounts[&file].contains_key(mover)),
                is_log: self.is_log(file),
                closes: here.map(|it| it.closes).fold(0, u32::saturating_add),
                may_lack_closes: self.has_lost_power(),
                is_rewritten: !self.is_log(file),
                incarnation: self.accounts(file).map(|it| it.incarnation).max()?,
            };
            Some((file, path.as_path(), lost))
        })
    }

    pub(crate) fn has_lost_power(&self) -> bool {
        self.power_cut_ns.is_some()
    }

    /// Whether the notes show the job to have made the name and removed it again.
    pub(super) fn was_temporary(&self, path: &Path) -> bool {
        self.name_changes.get(path).is_some_and(|it| it % 2 == 0)
    }

    /// For an output that was open at the snapshot, and stayed so.
    pub(super) fn held_open(&self, file: FileId) -> Option<LostWork> {
        let incarnation = self.accounts(file).filter(|it| it.is_open()).map(|it| it.incarnation).max()?;
        let size_bytes = self.sessions(file).map(|it| it.found.size_bytes).min()?;
        let is_written =
            self.written.range((file, PathBuf::new())..).next().is_some_and(|((it, _), _)| *it == file);
        (!is_written && !self.moved.contains(&file)).then_some(LostWork {
            size_bytes,
            incarnation,
            is_log: self.is_log(file),
            ..LostWork::default()
        })
    }

    /// Whether the notes prove that the job has done nothing to the file but to have it open for writing.
    pub(crate) fn is_unwritten(&self, file: FileId) -> bool {
        if self.durably_unwritten.contains(&file) {
            return true;
        }
        !(self.has_lost_power() || self.has_lost_notes || self.moved.contains(&file))
            && self.sessions(file).next().is_some()
            && self.sessions(file).all(|it| it.is_unwritten)
    }

    /// For a file that was unwritten at the cut, and that somebody else has shortened before the job's first change: what
    /// that change has found. There are several if their order is not known. Later ones have found the job's own doing.
    pub(super) fn before_first_change(&self, file: FileId, at_cut: &Attributes) -> Vec<Stamp> {
        let is_in_doubt = self.has_lost_power() || self.has_lost_notes || self.moved.contains(&file);
        let was_unwritten = !self.is_created(file) && self.sessions(file).any(|it| it.is_unwritten);
        let firsts = self.accounts(file).filter_map(|it| it.sessions.iter().find(|it| !it.is_unwritten));
        let firsts = firsts.map(|it| it.found);
        // The first holds whatever the clock has done. A file server's client may have found an old size in its cache.
        let is_intact = |it: Stamp| {
            (it.size_bytes, it.modified_ns) == (at_cut.size_bytes, at_cut.modified.as_ns())
                || (self.is_remote && it.size_bytes >= at_cut.size_bytes)
        };
        if is_in_doubt || !was_unwritten || self.is_log(file) || firsts.clone().any(is_intact) {
            return Vec::new();
        }
        let first_ns = firsts.clone().map(|it| it.changed_ns).min();
        let earliest = Vec::from_iter(firsts.filter(|it| Some(it.changed_ns) == first_ns));
        if earliest.iter().any(|it| it.size_bytes < at_cut.size_bytes) { earliest } else { Vec::new() }
    }

    /// A path at which the job has written the file.
    pub(super) fn path_of(&self, file: FileId) -> Option<&Path> {
        self.written
            .range((file, PathBuf::new())..)
            .next()
            .filter(|it| it.0.0 == file)
            .map(|it| it.0.1.as_path())
    }

    /// How often the job has made, removed or renamed `path`.
    pub(super) fn count_name_changes(&self, path: &Path) -> u32 {
        self.name_changes.get(path).copied().unwrap_or(0)
    }

    fn accounts(&self, file: FileId) -> impl Iterator<Item = &Account> + Clone {
        self.accounts.get(&file).into_iter().flat_map(BTreeMap::values)
    }

    fn sessions(&self, file: FileId) -> impl Iterator<Item = &Session> + Clone {
        self.accounts(file).flat_map(|account| &account.sessions)
    }

    /// Whether a process had the file open for writing when it stopped, and so may have had writes in its cache.
    pub(super) fn was_left_open(&self, file: FileId) -> bool {
        self.accounts(file).any(Account::is_open)
    }

    /// Whether each process has closed the file, or has let it [come to rest](crate::seals::resting) on a file server.
    pub(super) fn is_at_rest(&self, file: FileId) -> bool {
        let is_sealed = self.accounts(file).any(|it| !it.is_unwritten()) && self.is_remote;
        !self.accounts(file).any(|it| it.is_busy() && !(is_sealed && it.is_unwritten()))
    }

    /// Whether the stamps of its rests show a write of somebody else's, if they can be believed.
    pub(super) fn was_restamped_at_rest(
        &self,
        file: FileId,
        original: Option<&Original>,
        now: Status,
    ) -> bool {
        if !self.has_written(file) {
            return false;
        }
        let is_sealed =
            self.accounts(file).any(|it| it.rests.stamps().next().is_some()) && self.is_at_rest(file);
        (is_sealed && !self.explains(file, original, now.into()))
            || (self.has_one_writer(file) && self.accounts(file).any(|it| it.rests.was_disturbed()))
    }

    /// Whether the file counts as the job's only because a power cut may have lost the notes that would tell.
    fn is_near_power_cut(&self, file: Status) -> bool {
        self.power_cut_ns.is_some_and(|it| is_near_power_cut(file, it))
    }

    /// Whether the job has done more to the file than to change its names.
    pub(crate) fn was_changed(&self, file: FileId) -> bool {
        self.accounts.contains_key(&file)
    }

    /// Likewise, and more than to hold it open.
    pub(super) fn has_written(&self, file: FileId) -> bool {
        self.was_changed(file) && !self.is_unwritten(file) && self.held_open(file).is_none()
    }

    /// The modes with which the job has created it.
    pub(super) fn first_modes(&self, file: FileId) -> impl Iterator<Item = u32> {
        self.sessions(file).filter(|it| it.is_creation).map(|it| it.found_mode.into())
    }

    /// Whether its stamps show a write of somebody else's.
    pub(super) fn was_restamped(&self, file: FileId, original: Option<&Original>, now: Status) -> bool {
        (!self.was_left_open(file) && !self.explains(file, original, now.into()))
            || self.has_interruption(file)
    }

    pub(super) fn has_one_writer(&self, file: FileId) -> bool {
        self.accounts(file).count() == 1
    }

    /// How much of the file a server has every receipt for: all of one that is at rest, and else what the `receipts` promise.
    /// A client may not know where its appends have landed, and on FUSE two files may have had one identity.
    pub(super) fn receipted_bytes(&self, file: FileId, receipts: &Receipts) -> u64 {
        let accounts = self.accounts.get(&file).into_iter().flatten();
        let writers = accounts.filter(|it| !it.1.is_unwritten()).map(|it| *it.0);
        let has_log_session = self.sessions(file).any(|it| it.only_appends);
        if !self.is_remote || self.has_lost_notes || has_log_session || self.first_modes(file).count() > 1 {
            0
        } else if self.is_at_rest(file) {
            if receipts.knows_all_places() { u64::MAX } else { 0 }
        } else if self.has_one_writer(file) || receipts.has_promises_of(writers) {
            receipts.sent_below()
        } else {
            0
        }
    }

    /// Whether `read` has found a version that was written after one of the job's closes, and in none of its sessions.
    pub(super) fn was_written_while_closed(&self, file: FileId, read: &Read) -> bool {
        let at_ns = read.modified_ns;
        let is_within = |it: &Session| {
            it.found.changed_ns.min(it.found.modified_ns) <= at_ns
                && it.left.is_none_or(|it| at_ns <= it.changed_ns)
        };
        let is_earlier = |it: &Session| !it.is_unwritten && it.left.is_some_and(|it| it.changed_ns < at_ns);
        !self.relabellings.contains_key(&file)
            && at_ns <= read.changed_ns
            && self.sessions(file).any(is_earlier)
            && !self.sessions(file).any(|it| is_within(it) || it.found.modified_ns == at_ns)
    }

    pub(super) fn is_created(&self, file: FileId) -> bool {
        self.sessions(file).any(|it| it.is_creation)
    }

    /// Whether it is a log, to which others may be appending too.
    pub(crate) fn is_log(&self, file: FileId) -> bool {
        self.sessions(file).next().is_some() && self.sessions(file).all(|it| it.only_appends)
    }

    /// Whether nobody else had written to the file when it had the status `then`, taken before the notes were read.
    pub(crate) fn was_only_the_jobs(&self, file: FileId, then: Status) -> bool {
        (self.was_left_open(file) || self.explains(file, None, then.into())) && !self.has_interruption(file)
    }

    /// Whether somebody else has emptied the file after the job had written and closed it. The job notes a session before
    /// it empties a file itself. A power cut may lose that note, or the bytes, so after one nothing is proved.
    pub(super) fn was_drained(&self, file: FileId, path: &Path) -> io::Result<bool> {
        let filled = |it: &Session| it.left.filter(|left| left.size_bytes > 0 && !it.is_unwritten);
        let fillings = self.sessions(file).filter_map(filled);
        if self.has_lost_power() || self.has_lost_notes || fillings.clone().next().is_none() {
            return Ok(false);
        }
        let was_found_empty = if self.accounts(file).count() == 1 {
            let mut pairs = self.accounts(file).flat_map(Account::pairs);
            // Another job's rollback takes its own lines out of a log.
            let is_cut = |left: Stamp, found: Stamp| {
                found.size_bytes == 0 || (found.size_bytes < left.size_bytes && !self.is_log(file))
            };
            pairs.any(|pair| filled(&pair[0]).is_some_and(|left| is_cut(left, pair[1].found)))
        } else {
            let empty = self.sessions(file).map(|it| it.found).filter(|it| it.size_bytes == 0);
            self.is_log(file) && empty.map(|it| it.changed_ns).max() > fillings.map(|it| it.changed_ns).min()
        };
        if was_found_empty || self.was_left_open(file) {
            return Ok(was_found_empty);
        }
        let is_empty = |it: &Occupant| it.id == file && it.status.size_bytes() == 0;
        let Some(now) = Occupant::at(path).ok().flatten().filter(is_empty).map(|it| it.status) else {
            return Ok(false);
        };
        let left = self.sessions(file).filter_map(|it| it.left);
        // Of several closes in one tick of the clock, any may have been the last.
        let last = left.clone().max_by_key(|it| (it.changed_ns, it.size_bytes == 0));
        Ok(last.is_some_and(|it| it.size_bytes > 0 && it.changed_ns <= now.changed_ns())
            && !left.clone().any(|it| it.matches(now.into()))
            && self.power_cut_ns_of(path, now)?.is_none())
    }

    /// Whether somebody else has cut off any of the bytes that the job has written to the file at `path`, open or not.
    /// Bytes that a power cut or a lost client of a file server may have taken prove nothing.
    pub(super) fn was_cut_short(&self, file: FileId, path: &Path, receipts: &Receipts) -> io::Result<bool> {
        let opened = Inode::open(path)?.filter(|it| it.id == file && it.glance.is_regular());
        let Some(inode) = opened.filter(|_| self.was_changed(file)) else { return Ok(false) };
        let (now, is_open) = (inode.status()?, !self.is_at_rest(file));
        let is_remote = inode.file_system.is_remote();
        if self.has_lost_notes || (is_remote && is_open) || self.power_cut_ns_of(path, now)?.is_some() {
            return Ok(false);
        }
        let reader = crate::disk::open_unseen(&inode.magic_link())?;
        if !self.is_log(file) {
            return receipts.was_cut_short(&mut Bytes::of(&reader, now.size_bytes()), !is_open);
        }
        let mut runs = Vec::from_iter(self.accounts(file).flat_map(|it| &it.runs));
        runs.retain(|it| !it.range.is_empty());
        let size_bytes = now.size_bytes();
        // Appends from several clients of a file server overwrite one another, but never shorten the log.
        let may_collide = is_remote && self.accounts(file).count() > 1;
        let has_shrunk = runs.iter().any(|it| it.range.end > size_bytes)
            || self.accounts(file).any(|it| it.runs.windows(2).any(|it| it[1].range.start < it[0].range.end));
        if has_shrunk || !may_collide || runs.is_empty() {
            return logs::lacks_a_run(&reader, &runs, size_bytes);
        }
        // Whichever append came last is there.
        for run in &runs {
            if !logs::lacks_a_run(&reader, &[run], size_bytes)? {
                return Ok(false);
            }
        }
        Ok(!receipts.has_any_write(&mut Bytes::of(&reader, size_bytes))?)
    }

    /// `original` is None for a file that was not there at the cut.
    pub(super) fn judge(
        &self,
        file: FileId,
        original: Option<&Original>,
        (path, now): (&Path, Status),
    ) -> io::Result<Verdict> {
        if self.is_near_power_cut(now) {
            return Ok(self.judge_near_power_cut(file, original, now));
        }
        let power_cut_ns = self.power_cut_ns_of(path, now)?;
        if power_cut_ns.is_some_and(|it| self.was_shortened_by_mounting(file, now, it)) {
            return Ok(Verdict::Own);
        }
        let mut verdict =
            self.judge_by_contents_or_notes(file, original, (path, now), power_cut_ns.is_some())?;
        // Somebody has appended since the power came back. Among their bytes may be the job's, whose notes were lost.
        if let Verdict::Shared { theirs, doubtful, .. } = &mut verdict
            && self.power_cut_ns.is_some()
        {
            doubtful.append(theirs);
            doubtful.sort_by_key(|it| it.start);
        }
        Ok(verdict)
    }

    /// When the power was cut, if the journal's disk or that of the file at `path` may have lost something by that.
    pub(crate) fn power_cut_ns_of(&self, path: &Path, file: Status) -> io::Result<Option<u64>> {
        for (incarnation, (mounts, last_alive_ns)) in
            self.mounts.iter().filter(|_| self.power_cut_ns.is_none())
        {
            let key = (*incarnation, file.inode().0);
            let known = parallel::lock(&self.still_mounted).get(&key).copied();
            let is_mounted = known.map_or_else(|| mounts.still_have(file), Ok)?;
            parallel::lock(&self.still_mounted).insert(key, is_mounted);
            if !is_mounted && Inode::open(path)?.is_some_and(|it| !it.file_system.is_remote()) {
                return Ok(*last_alive_ns);
            }
        }
        Ok(self.power_cut_ns)
    }

    /// ext4 finishes a truncation that a power cut has interrupted when it is next mounted, and gives the file that
    /// time. That may be hours later, but an empty file holds nobody's bytes.
    fn was_shortened_by_mounting(&self, file: FileId, now: Status, power_cut_ns: u64) -> bool {
        let mut stamps = self.sessions(file).flat_map(|it| it.left.into_iter().chain([it.found]));
        let has_not_grown = !self.is_log(file) && stamps.any(|it| now.size_bytes() <= it.size_bytes);
        now.size_bytes() == 0 || (has_not_grown && is_near_power_cut(now, power_cut_ns))
    }

    fn judge_by_contents_or_notes(
        &self,
        file: FileId,
        original: Option<&Original>,
        (path, now): (&Path, Status),
        has_lost_power: bool,
    ) -> io::Result<Verdict> {
        let is_created = self.is_created(file);
        if now.is_regular() && self.is_log(file) && (is_created || original.is_some()) {
            let at_cut = original.filter(|_| !is_created).map(|it| &it.attributes);
            let may_lack_bytes = has_lost_power
                || (self.is_remote && !self.is_at_rest(file))
                || at_cut.is_some_and(|it| it.modified == now.modified());
            let runs = Vec::from_iter(self.accounts(file).flat_map(|it| &it.runs));
            let sizes = (at_cut.map_or(0, |it| it.size_bytes), now.size_bytes());
            if let Some(verdict) = logs::judge_by_contents(path, &runs, sizes, may_lack_bytes)? {
                return Ok(verdict);
            }
        }
        Ok(self.judge_by_notes(file, original, now))
    }

    /// What the notes do not explain is most likely the job's. But if its only process that appends to a log has met
    /// another writer there, those bytes may be either's.
    fn judge_near_power_cut(&self, file: FileId, original: Option<&Original>, now: Status) -> Verdict {
        let size_at_cut =
            if self.is_created(file) { Some(0) } else { original.map(|it| it.attributes.size_bytes) };
        let is_shared = self.is_log(file)
            && !self.has_lost_notes
            && self.accounts(file).count() == 1
            && self.accounts(file).all(|it| it.has_met_other_writer);
        let Some(start) = size_at_cut.filter(|it| is_shared && now.is_regular() && *it < now.size_bytes())
        else {
            return Verdict::Own;
        };
        let mut unexplained = crate::bytes::ranges(start..now.size_bytes());
        let runs = self.accounts(file).flat_map(|it| &it.runs).filter(|it| !it.range.is_empty());
        runs.for_each(|it| unexplained.remove(it.range.clone()));
        match Vec::from_iter(unexplained) {
            doubtful if doubtful.is_empty() => Verdict::Own,
            doubtful => Verdict::Shared { theirs: Vec::new(), doubtful, judged: start..now.size_bytes() },
        }
    }

    fn judge_by_notes(&self, file: FileId, original: Option<&Original>, now: Status) -> Verdict {
        // One that the job has created since may have a record from a later cut.
        let is_created = self.is_created(file);
        let original = original.filter(|_| !is_created);
        let size_at_cut = original.map_or(0, |it| it.attributes.size_bytes);
        if !now.is_regular() || (now.size_bytes() == 0 && original.is_none()) {
            return Verdict::Own;
        }
        // A process may die before it can note a creation. If another then finds the file empty, nobody else's bytes
        // were in it.
        let was_empty = self.sessions(file).any(|it| it.found.size_bytes == 0);
        if original.is_none() && !is_created && !was_empty {
            return Verdict::Foreign;
        }
        if self.is_log(file) && now.size_bytes() >= size_at_cut {
            return self.judge_log(file, size_at_cut, now.size_bytes());
        }
        if self.was_restamped(file, original, now) || (self.is_log(file) && now.size_bytes() < size_at_cut) {
            return Verdict::Foreign;
        }
        Verdict::Own
    }

    /// Whether the file is as the job has left it. After a power cut of its disk alone, it may be older than that.
    fn explains(&self, file: FileId, original: Option<&Original>, now: Stamp) -> bool {
        let rests = self.accounts(file).flat_map(|it| it.rests.stamps());
        let mut stamps = self.sessions(file).filter_map(|it| it.left).chain(rests);
        let is_untouched = |it: &Original| {
            (it.attributes.size_bytes, it.attributes.modified.as_ns()) == (now.size_bytes, now.modified_ns)
        };
        let is_no_later =
            |left: Stamp| (now.changed_ns, now.size_bytes) <= (left.changed_ns, left.size_bytes);
        // A later link or rename may have reached the disk, and with it the time of a write but not its bytes.
        let is_same_write =
            |left: Stamp| now.modified_ns == left.modified_ns && now.size_bytes <= left.size_bytes;
        original.is_some_and(is_untouched) || stamps.any(|left| is_same_write(left) || is_no_later(left))
    }

    /// Whether the only process that writes the file has found it otherwise than it had left it.
    fn has_interruption(&self, file: FileId) -> bool {
        let is_broken = |pair: &[Session]| pair[0].left.is_some_and(|left| !left.matches(pair[1].found));
        self.accounts(file).count() == 1 && self.accounts(file).any(|it| it.pairs().any(is_broken))
    }

    /// Whether a process may have appended lines that its machine has not sent yet, and has not been seen to end.
    pub(super) fn may_have_cached_appends(&self, file: FileId) -> bool {
        let is_flushed =
            |it: &Account| it.has_all_runs && it.runs.last().is_none_or(|it| it.pending_bytes == 0);
        self.accounts(file).any(|it| it.is_busy() && !is_flushed(it) && !it.is_sealed)
    }

    fn judge_log(&self, file: FileId, size_at_cut: u64, size_bytes: u64) -> Verdict {
        let mut unexplained = crate::bytes::ranges(size_at_cut..size_bytes);
        let (mut sure_below, mut pending_bytes, mut has_lost_runs) = (u64::MAX, 0, false);
        for account in self.accounts(file) {
            account
                .runs
                .iter()
                .filter(|it| !it.range.is_empty())
                .for_each(|it| unexplained.remove(it.range.clone()));
            let pending = account.runs.iter().filter(|it| it.pending_bytes > 0);
            pending_bytes += pending.clone().map(|it| it.pending_bytes).sum::<u64>();
            sure_below = pending.map(|it| it.range.end).fold(sure_below, u64::min);
            // With several writers, a client does not know where its lines have landed.
            let has_all_runs = account.has_all_runs || (account.is_sealed && self.has_one_writer(file));
            if self.is_remote && account.is_busy() && !has_all_runs {
                let found = account.sessions.last().map(|it| it.found.size_bytes);
                let ends = account.runs.iter().map(|it| it.range.end).chain(found);
                (sure_below, has_lost_runs) = (sure_below.min(ends.max().unwrap_or(0)), true);
            }
        }
        // Processes that share a descriptor may each be told where the other's bytes went. Then the runs overlap.
        let noted_bytes = self.accounts(file).flat_map(|it| &it.runs).map(Run::len_bytes).sum::<u64>();
        let explained_bytes =
            size_bytes - size_at_cut - unexplained.iter().map(|it| it.end - it.start).sum::<u64>();
        if noted_bytes > explained_bytes {
            (sure_below, pending_bytes) = (0, pending_bytes + noted_bytes - explained_bytes);
        }
        let (theirs, mut doubtful): (Vec<_>, Vec<_>) =
            unexplained.into_iter().partition(|it| it.end <= sure_below);
        // The job's own last writes are by far the likeliest, and the ordinary loss of a machine leaves some.
        if has_lost_runs || doubtful.iter().map(|it| it.end - it.start).sum::<u64>() <= pending_bytes {
            doubtful.retain(|_| has_lost_runs && !theirs.is_empty());
        }
        if theirs.is_empty() && doubtful.is_empty() {
            Verdict::Own
        } else {
            Verdict::Shared { theirs, doubtful, judged: size_at_cut..size_bytes }
        }
    }
}

/// Then the disk may have kept any part of the notes and any part of the file, so neither says anything about the
/// other. A later link or change of mode moves one of the two times, and the program may have set the other.
fn is_near_power_cut(file: Status, power_cut_ns: u64) -> bool {
    [file.changed_ns(), file.modified_ns()].iter().any(|it| it.abs_diff(power_cut_ns) < POWER_CUT_MARGIN_NS)
}
