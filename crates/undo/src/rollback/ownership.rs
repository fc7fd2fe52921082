//! Decides whose the present bytes of a file are, from the processes' notes. A rollback destroys only the job's own.

use super::logs;
use super::verdict::Verdict;
use crate::identity::{FileId, Status};
use crate::journal::Journal;
use crate::notes::{Note, Run, Session, Stamp};
use crate::past::Past;
use crate::record::Original;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

/// A power cut loses the notes of the last half minute or so, and the heartbeats of as long.
const POWER_CUT_MARGIN_NS: u64 = 120_000_000_000;

/// What one process has done to one file, oldest first.
#[derive(Default)]
struct Account {
    sessions: Vec<Session>,
    runs: Vec<Run>,
    /// Within one epoch, it has found that somebody else had appended in between.
    has_met_other_writer: bool,
}

impl Account {
    fn is_open(&self) -> bool {
        self.sessions.last().is_some_and(|it| it.left.is_none())
    }
}

pub(crate) struct Ownership {
    /// By file and by process.
    accounts: BTreeMap<FileId, BTreeMap<u64, Account>>,
    /// When the power was cut, if notes may have been lost by that.
    power_cut_ns: Option<u64>,
    /// Some process has lost all its notes of an epoch, so it may have written to any file.
    has_lost_notes: bool,
    /// A lost machine takes with it the runs of the files that it had open.
    is_remote: bool,
}

impl Ownership {
    pub(crate) fn read(journal: &Journal, past: &Past) -> io::Result<Self> {
        let mut this = Self {
            accounts: BTreeMap::new(),
            power_cut_ns: None,
            has_lost_notes: false,
            is_remote: journal.is_remote()?,
        };
        for records in &past.epochs {
            this.power_cut_ns = this.power_cut_ns.or(journal.power_cut_ns(records.incarnation)?);
            for (writer, notes) in records.notes(None)? {
                this.has_lost_notes |= notes.is_empty();
                let mut appended = BTreeSet::new();
                for note in notes {
                    let (Note::Session(Session { file, .. }) | Note::Run(Run { file, .. })) = note else {
                        continue;
                    };
                    let file = past.successors.of(file, records.incarnation);
                    let account = this.accounts.entry(file).or_default().entry(writer).or_default();
                    match note {
                        Note::Session(session) => account.sessions.push(session),
                        Note::Run(run) => {
                            account.has_met_other_writer |= !appended.insert(file);
                            account.runs.push(run);
                        }
                        Note::Touched { .. } | Note::Deleted(_) | Note::Recorded(_) => {}
                    }
                }
            }
        }
        Ok(this)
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

    /// Whether the job has done more to the file than to change its names.
    pub(super) fn was_changed(&self, file: FileId) -> bool {
        self.accounts.contains_key(&file)
    }

    pub(super) fn is_created(&self, file: FileId) -> bool {
        self.sessions(file).any(|it| it.is_creation)
    }

    /// Whether it is a log, to which others may be appending too.
    pub(super) fn is_log(&self, file: FileId) -> bool {
        self.sessions(file).next().is_some() && self.sessions(file).all(|it| it.only_appends)
    }

    /// Whether nobody else had written to the file when it had the status `then`, taken before the notes were read.
    pub(crate) fn was_only_the_jobs(&self, file: FileId, then: Status) -> bool {
        (self.was_left_open(file) || self.explains(file, None, then.into())) && !self.has_interruption(file)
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
        let mut verdict = self.judge_by_contents_or_notes(file, original, (path, now))?;
        // Somebody has appended since the power came back. Among their bytes may be the job's, whose notes were lost.
        if let Verdict::Shared { theirs, doubtful, .. } = &mut verdict
            && self.power_cut_ns.is_some()
        {
            doubtful.append(theirs);
            doubtful.sort_by_key(|it| it.start);
        }
        Ok(verdict)
    }

    fn judge_by_contents_or_notes(
        &self,
        file: FileId,
        original: Option<&Original>,
        (path, now): (&Path, Status),
    ) -> io::Result<Verdict> {
        let is_created = self.is_created(file);
        if now.is_regular() && self.is_log(file) && (is_created || original.is_some()) {
            let at_cut = original.filter(|_| !is_created).map(|it| &it.attributes);
            let may_lack_bytes = self.power_cut_ns.is_some()
                || (self.is_remote && self.was_left_open(file))
                || at_cut.is_some_and(|it| it.modified_ns == now.modified_ns());
            let runs = Vec::from_iter(self.accounts(file).flat_map(|it| &it.runs));
            let sizes = (at_cut.map_or(0, |it| it.size_bytes), now.size_bytes());
            if let Some(verdict) = logs::judge_by_contents(path, &runs, sizes, may_lack_bytes)? {
                return Ok(verdict);
            }
        }
        Ok(self.judge_by_notes(file, original, now))
    }

    /// Then the disk may have kept any part of the notes and any part of the file, so neither says anything about the
    /// other. A later link or change of mode moves one of the two times, and the program may have set the other.
    fn is_near_power_cut(&self, now: Status) -> bool {
        let is_near =
            |time_ns: u64| self.power_cut_ns.is_some_and(|it| time_ns.abs_diff(it) < POWER_CUT_MARGIN_NS);
        is_near(now.changed_ns()) || is_near(now.modified_ns())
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
        if original.is_none() && !is_created {
            return Verdict::Foreign;
        }
        if self.is_log(file) && now.size_bytes() >= size_at_cut {
            return self.judge_log(file, size_at_cut, now.size_bytes());
        }
        let is_edited = !self.was_left_open(file) && !self.explains(file, original, now.into());
        if is_edited || self.has_interruption(file) || (self.is_log(file) && now.size_bytes() < size_at_cut) {
            return Verdict::Foreign;
        }
        Verdict::Own
    }

    /// Whether the file is as the job has left it. After a power cut of its disk alone, it may be older than that.
    fn explains(&self, file: FileId, original: Option<&Original>, now: Stamp) -> bool {
        let mut stamps = self.sessions(file).filter_map(|it| it.left);
        let is_untouched = |it: &Original| {
            (it.attributes.size_bytes, it.attributes.modified_ns) == (now.size_bytes, now.modified_ns)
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
        self.accounts(file).count() == 1
            && self.accounts(file).any(|it| it.sessions.windows(2).any(is_broken))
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
            if self.is_remote && account.is_open() {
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
