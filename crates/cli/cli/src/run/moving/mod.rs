//! Takes in a suspended job that has been moved or copied to the working directory.
//!
//! This comes before all else that the command does with the job. Afterwards the job is like one that was suspended here.
//! [`cutline_files::Arrival`] knows the directory by its identity, and does the work on its files. Nothing of the job's is
//! changed until `checks` and `old_names` have found no objection.

mod checks;
mod commands;
mod directory;
mod old_names;

use super::start::identity::require_directory;
use crate::arguments::Run;
use crate::dir_lock::DirLock;
use crate::refusal::Refusal;
use anyhow::{Context, bail};
pub(super) use commands::{check_none_is_stranded, follow_name};
use cutline_agent::{Archive, Config, Layout, records, say};
use cutline_files::Arrival;
use cutline_protocol::moves::{Home, Moves};
use cutline_protocol::{JobId, Record};
pub(super) use directory::disown_hosts_of_original;
use old_names::{Lease, OldNames};
use std::path::{Path, PathBuf};
use std::time::Duration;

const COPY_AGAIN: &str = "copy all of it again into an empty directory, with `cp -a` or `rsync -aH`";

/// The directory's old names lead to it for as long as this lives.
pub(super) struct Stay {
    lease: Lease,
    state: State,
    /// The job's record when the command began.
    first: Option<Record>,
    /// On a cluster that is started by hand, another machine may have begun the next job when this one leaves.
    may_be_late: bool,
}

impl Drop for Stay {
    fn drop(&mut self) {
        let is_new = |now: &Record| {
            self.first.as_ref().is_none_or(|it| (it.job, it.position()) != (now.job, now.position()))
        };
        if !self.may_be_late && self.state.record().is_some_and(|now| !now.may_be_running() && is_new(&now)) {
            self.lease.end_those_of_job();
        }
    }
}

/// `dir` is `None` in a Slurm step, whose directories are new, and for the command that `starts_step`.
pub(super) fn take_in(
    run: &Run,
    (dir, archive): (Option<&Path>, Option<&Path>),
    starts_step: bool,
) -> anyhow::Result<Option<Stay>> {
    let Ok(root) = std::env::current_dir() else { return Ok(None) };
    let absolute = |path: Option<&Path>| path.map(std::path::absolute).transpose();
    let state = State { layout: absolute(dir)?.map(Layout), archive: absolute(archive)?.map(Archive) };
    // ssh refuses its own settings in a user namespace.
    let may_share = super::ssh::Hosts::find(run)?.is_none();
    let job = state
        .archive
        .as_ref()
        .map(|it| &it.0)
        .or(state.layout.as_ref().map(|it| &it.0))
        .cloned()
        .unwrap_or_default();
    while let Some((record, arrival)) = (!run.fresh).then(|| state.find_arrival(&root)).transpose()?.flatten()
    {
        super::configure::check_names(run)?;
        let moves = add_home(&record, &arrival)?;
        let names =
            OldNames::find(Some(&moves), &root, may_share).and_then(|it| it.inherit(&arrival, may_share));
        // Nothing says how many copies there are, unless the user does.
        let is_in_place = arrival.list.root == root;
        // The old path alone does not make it a backup. The original may be anywhere, and would lose its snapshots.
        let is_backup = is_in_place && (run.resume || !state.is_originals(&arrival));
        let is_heir = is_backup || (run.resume && names.as_ref().is_ok_and(|it| !it.are_shared()));
        let is_only = arrival.is_renamed() || (is_heir && arrival.find_original().is_none());
        // Not even the lock is to be taken in the original's.
        if !arrival.is_checked() {
            state.check_is_own(&record, &arrival, is_only)?;
        }
        match DirLock::take(&state.lock_directory()) {
            // Another node of the job may have done it all meanwhile.
            Ok(_lock) if state.find_arrival(&root)?.is_some_and(|(_, it)| it.journal == arrival.journal) => {
                let arrival =
                    Arrival { earlier: moves.former_paths().map(PathBuf::from).collect(), ..arrival };
                if !arrival.is_checked() {
                    state.check_may_move(&record, &arrival, is_only)?;
                    state.check_snapshot(&record)?;
                }
                let names = names?;
                if !arrival.is_checked() {
                    checks::check_files(&arrival, run.resume)?;
                }
                names.reserve()?;
                state.adopt(record, arrival, moves)?;
            }
            Ok(_) => {}
            Err(in_use) if in_use.is::<Refusal>() => {
                let jitter = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ());
                std::thread::sleep(Duration::from_millis(200 + jitter % 1000));
            }
            Err(error) => return Err(error),
        }
    }
    if !run.fresh {
        state.release_directory(&root, run.resume)?;
    }
    let first = state.record();
    let moves = first.as_ref().filter(|it| !it.is_over() && !run.fresh).and_then(|it| it.moves.as_ref());
    let moves = moves.filter(|it| require_directory(&root, it.present().directory.as_ref()).is_ok());
    let names = OldNames::find(moves, &root, may_share)?;
    names.reserve()?;
    if starts_step {
        return Ok(None);
    }
    let lease = names.lead(&job)?;
    Ok((!lease.is_empty()).then(|| Stay { lease, state, first, may_be_late: !run.cluster.join.is_empty() }))
}

/// For the commands that look at a job's files. Until it has been taken in, all that it has recorded names the original.
pub(crate) fn require_taken_in(layout: &Layout, record: &Record) -> anyhow::Result<()> {
    let name = Moves::name_of(record.moves.as_ref(), record.job);
    let roots = layout.0.ancestors().skip(1).map(PathBuf::from).chain(std::env::current_dir());
    let mut roots = roots.filter_map(|it| it.canonicalize().ok());
    let is_copied = |it: Config| require_directory(&layout.0, &it.layout.0).is_err();
    if layout.find_config()?.is_some_and(is_copied)
        || roots.any(|it| Arrival::find(&it, name).is_ok_and(|it| it.is_some()))
    {
        bail!(Refusal::usage(
            "the job has been moved or copied, and has not run here yet",
            "resume it first"
        ));
    }
    Ok(())
}

/// Where this command keeps the job.
struct State {
    layout: Option<Layout>,
    archive: Option<Archive>,
}

impl State {
    /// What cannot be read is reported by the start decision.
    fn record(&self) -> Option<Record> {
        match &self.archive {
            Some(archive) => archive.newest_note().ok()?,
            None => records::newest_on_disk(self.layout.as_ref()?).ok()?,
        }
    }

    /// That which has the record.
    fn place(&self) -> &Path {
        let dir = || self.layout.as_ref().map(|it| &*it.0);
        self.archive.as_ref().map(|it| &*it.0).or_else(dir).expect("a record has been found")
    }

    /// Whether the place that has the record lies outside the directory, and is no copy.
    fn is_originals(&self, arrival: &Arrival) -> bool {
        let place = self.place().canonicalize();
        place.is_ok_and(|it| !it.starts_with(&arrival.root) && arrival.list.has_very_state(&it))
    }

    fn lock_directory(&self) -> Layout {
        Layout(self.place().join("logs/moving"))
    }

    fn find_arrival(&self, root: &Path) -> anyhow::Result<Option<(Record, Arrival)>> {
        let is_elsewhere =
            |it: &Record| it.working_directory.as_ref().is_some_and(|it| Path::new(it) != root);
        let Some(record) = self.record().filter(|it| it.working_directory.is_some() && !it.is_over()) else {
            return Ok(None);
        };
        match Arrival::find(root, Moves::name_of(record.moves.as_ref(), record.job)) {
            Err(_) if !is_elsewhere(&record) => Ok(None),
            Err(damaged) if damaged.kind() == std::io::ErrorKind::InvalidData => {
                bail!(Refusal::not_intact(damaged.to_string(), COPY_AGAIN))
            }
            // An earlier move was cut short just before its last step, and the job has run since.
            Ok(Some(spent)) if spent.is_checked() && spent.list.incarnation < record.incarnation => {
                spent.remove_journal().context("cannot remove the undo journal of an earlier move")?;
                self.find_arrival(root)
            }
            found => Ok(found.context("cannot read the undo journal")?.map(|it| (record, it))),
        }
    }

    fn adopt(&self, record: Record, mut arrival: Arrival, moves: Moves) -> anyhow::Result<()> {
        let (from, root) = (arrival.list.root.clone(), arrival.root.clone());
        let unwritable = || format!("cannot make the job of {} ready in {}", from.display(), root.display());
        arrival.settle(moves.present().name, Config::undo_key(&record.secret)).with_context(unwritable)?;
        // The new journal reaches back no further.
        let mut moved = Record { sequence: record.sequence + 1, older: Vec::new(), ..record };
        (moved.stalls.vouched, moved.stalls.fallback) = (moved.restore_point(), None);
        moved.archive.iter_mut().for_each(|it| (it.older, it.held, it.oldest_noted) = Default::default());
        (moved.working_directory, moved.moves) = (Some(moves.present().directory.clone()), Some(moves));
        match (&self.archive, &self.layout) {
            (Some(archive), _) => archive.note(&moved).with_context(unwritable)?,
            (None, Some(layout)) => {
                super::folder::remove(&layout.config()).with_context(unwritable)?;
                crate::runtime::block_on(records::amend_embedded(layout, &moved))?.with_context(unwritable)?
            }
            (None, None) => unreachable!("a record has been found"),
        }
        arrival.remove_journal().with_context(unwritable)?;
        say!("cutline: the job that was suspended in {} goes on in {}", from.display(), root.display());
        if arrival.list.is_partial {
            say!(
                "cutline: warning: the directory has so many files that only the job's output is known to be whole"
            );
        }
        Ok(())
    }
}

fn add_home(record: &Record, arrival: &Arrival) -> anyhow::Result<Moves> {
    let home = |directory: &Path, spelling: &Path, name| Home {
        directory: directory.to_string_lossy().into(),
        spelling: spelling.to_string_lossy().into(),
        name,
    };
    let first = || Moves {
        job: record.job,
        homes: vec![home(&arrival.list.root, &arrival.list.spelling, record.job)],
    };
    let (mut moves, root) = (record.moves.clone().unwrap_or_else(first), &arrival.root);
    let last = moves.present().name;
    // It must come out the same if this is interrupted and done again.
    let id = arrival.identity().context("cannot read the undo journal")?;
    let name = JobId(xxhash_rust::xxh3::xxh3_64_with_seed(&id.0.to_le_bytes(), last.0));
    moves.homes.push(home(
        root,
        &cutline_files::spelling_of(root),
        if arrival.is_renamed() { last } else { name },
    ));
    let is_nested = |it: &&str| root.starts_with(it) || Path::new(it).starts_with(root);
    if let Some(former) = moves.former_paths().find(is_nested) {
        bail!(Refusal::usage(
            format!(
                "the job's paths in {former} cannot be led to {}, since one lies in the other",
                root.display()
            ),
            "put the new directory beside the old one, or anywhere else",
        ));
    }
    Ok(moves)
}
