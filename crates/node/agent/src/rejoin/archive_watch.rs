//! What a machine without a coordinator learns from the archive: that the run has ended, or that the job can go on
//! from there, without the ledger that this machine is waiting for.
//!
//! A ledger is given up only by commands that could have resumed from the archive had their `--dir` been empty, and
//! that know of no newer commit. The new ledger's run must then win the archive's claim like any other, so two
//! groups never run the job.

use super::end_notice::EndNotice;
use super::local_view::LocalView;
use crate::archive::{RENEWAL_PATIENCE, SignsOfLife};
use crate::inputs::Input;
use crate::{Archive, ArchiveError, Config, clock};
use cutline_ledger::{EtcdSupervisor, Outlook};
use cutline_protocol::time::SILENCE;
use cutline_protocol::{Ending, JobId, Record, Time};
use std::time::{Duration, SystemTime};

/// How long a quorum of the group waits for the missing members. One of two goes on alone well within this.
const MEMBERS_PATIENCE: Duration = SILENCE.saturating_mul(2);

pub(super) struct ArchiveWatch {
    archive: Archive,
    etcd_supervisor: Option<EtcdSupervisor>,
    /// As this command last saw them, and since when.
    last_signs: Option<((SignsOfLife, Vec<SystemTime>), Time)>,
    stranded_since: Option<Time>,
    short_since: Option<Time>,
}

impl ArchiveWatch {
    pub(super) fn new(
        config: &Config,
        known: Option<&Record>,
        etcd_supervisor: Option<EtcdSupervisor>,
    ) -> Option<Self> {
        let etcd_supervisor =
            etcd_supervisor.inspect(|it| it.set_dispensable(find_heritage(config, known).is_some()));
        Some(Self {
            archive: config.archive.clone()?,
            etcd_supervisor,
            last_signs: None,
            stranded_since: None,
            short_since: None,
        })
    }

    /// Blocks for as long as the archive does. An archive that cannot be read proves nothing.
    pub(super) fn look(&mut self, me: &LocalView) -> Option<Input> {
        let note = self.archive.newest_note().ok()??;
        if let Some((job, ending)) = find_ending(&note, me).filter(|_| me.unled_for > SILENCE) {
            return Some(Input::Missed(job, ending));
        }
        if self.must_start_over(&note, me) {
            return Some(Input::LedgerIsStranded);
        }
        self.is_ledger_obsolete(&note, me)?.then_some(Input::LedgerIsObsolete)
    }

    /// With `--store archive`, a reboot may take a member's disk, and the archive has every commit. But a command that has
    /// run the job goes on giving signs of life, and one that has seen those founds no ledger. So both begin anew, with
    /// all that they have stored, and then decide as any new command does.
    fn must_start_over(&mut self, note: &Record, me: &LocalView) -> bool {
        let (settings, now) = (&me.config.settings, clock::now());
        let is_short = settings.stores_in_archive
            && note.may_be_running()
            && me.known.as_ref().is_none_or(|known| known.job == note.job)
            && self.etcd_supervisor.as_ref().is_some_and(EtcdSupervisor::lacks_members_despite_quorum);
        // A look may come long after the last, if a coordinator was heard in between.
        self.short_since =
            is_short.then(|| self.short_since.filter(|it| now - *it <= me.unled_for).unwrap_or(now));
        self.short_since.is_some_and(|since| now - since > MEMBERS_PATIENCE * 2)
            && match &settings.heritage {
                _ if me.has_taken_part => true,
                Some(Ok(heritage)) => heritage.position() < note.position(),
                Some(Err(reason)) => {
                    *reason == ArchiveError::InUse(self.archive.0.clone()).to_string()
                        && !self.archive.is_being_renewed()
                }
                None => false,
            }
    }

    fn is_ledger_obsolete(&mut self, note: &Record, me: &LocalView) -> Option<bool> {
        let etcd_supervisor = self.etcd_supervisor.as_ref().filter(|_| !me.has_taken_part)?;
        let heritage = find_heritage(&me.config, me.known.as_deref())?;
        // A run that cannot reach the archive still shows among the job's files.
        let signs = (self.archive.signs_of_life().ok()?, me.config.fence().signs_of_life(note.job));
        let now = clock::now();
        let (last_signs, idle_since) = self.last_signs.get_or_insert_with(|| (signs.clone(), now));
        if *last_signs != signs || (note.job, note.position()) != (heritage.job, heritage.position()) {
            (*last_signs, *idle_since, self.stranded_since) = (signs, now, None);
            etcd_supervisor.set_dispensable(false);
            return None;
        }
        // A coordinator that thaws gives a sign before it learns that its run is over.
        let is_idle = now - *idle_since > RENEWAL_PATIENCE;
        if is_idle {
            etcd_supervisor.set_dispensable(true);
        }
        let outlook = etcd_supervisor.outlook();
        self.stranded_since = (outlook == Outlook::Stranded).then(|| self.stranded_since.unwrap_or(now));
        let is_stranded = self.stranded_since.is_some_and(|since| now - since > MEMBERS_PATIENCE);
        Some(outlook == Outlook::GivenUp || (is_stranded && is_idle))
    }
}

/// Whether the group's own ledger, which holds `found`, has been revived by a machine that had missed its last writes.
pub(super) fn is_behind_archive(found: &Record, me: &LocalView) -> bool {
    let is_ahead =
        |note: &Record| (note.job, note.claim) == (found.job, found.claim) && note.sequence > found.sequence;
    !me.has_taken_part && find_heritage(&me.config, me.known.as_deref()).is_some_and(is_ahead)
}

/// The note that this command would found a ledger on, unless the machine knows better than that.
fn find_heritage<'a>(config: &'a Config, known: Option<&Record>) -> Option<&'a Record> {
    let note = config.settings.heritage.as_ref()?.as_ref().ok()?;
    let progress = |record: &Record, commit| (record.retreats.count, commit, record.exit_code.is_some());
    let is_covered =
        |known: &Record| progress(known, known.saved_point()) <= progress(note, note.restore_point());
    known.is_none_or(|known| known.job == note.job && is_covered(known)).then_some(note)
}

fn find_ending(note: &Record, me: &LocalView) -> Option<(JobId, Ending)> {
    let ending = note.exit_code.map(Ending::Finished).or(note.is_suspended.then_some(Ending::Suspended))?;
    let end_notice = EndNotice::new(note, &ending);
    let ending = match &me.known {
        Some(known) if me.has_taken_part && known.position() < note.position() => end_notice.ending_for(me),
        _ if !me.has_taken_part && me.config.awaited_job == Some(note.job) => end_notice.ending_for_good(me),
        _ => None,
    };
    Some((note.job, ending?))
}
