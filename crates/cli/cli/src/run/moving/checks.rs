//! Says why a job cannot be taken in. Nothing is changed here.

use super::{COPY_AGAIN, State};
use crate::refusal::Refusal;
use anyhow::{Context, bail};
use cutline_agent::{Archive, Layout, records};
use cutline_files::{Arrival, Flaw};
use cutline_protocol::moves::Moves;
use cutline_protocol::{PieceName, Record};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

const FLAWS_NAMED_MAX: usize = 5;

impl State {
    /// Whether `--dir` and the archive are this copy's alone. If it `is_only`, what the job had outside its directory is.
    pub(super) fn check_is_own(
        &self,
        record: &Record,
        arrival: &Arrival,
        is_only: bool,
    ) -> anyhow::Result<()> {
        let (list, from) = (&arrival.list, arrival.list.root.display());
        let name = Moves::name_of(record.moves.as_ref(), record.job);
        let is_originals = |it: &PathBuf| {
            let holds_job = || {
                self.place().canonicalize().is_ok_and(|place| place == *it)
                    || records::newest_on_disk(&Layout(it.clone())).is_ok_and(|it| it.is_some())
            };
            list.state.contains(it) && !it.starts_with(&arrival.root) && holds_job()
        };
        let places = [self.layout.as_ref().map(|it| &it.0), self.archive.as_ref().map(|it| &it.0)];
        for place in places.into_iter().flatten().filter_map(|it| it.canonicalize().ok()) {
            let is_in_other = Arrival::is_in_other_run(&place, &arrival.root, name);
            if is_in_other || (!is_only && is_originals(&place)) {
                let or = if is_in_other { "" } else { ", or add --resume if the original has gone" };
                bail!(Refusal::usage(
                    format!(
                        "this is a copy of the job in {from}, and {} belongs to that one",
                        place.display()
                    ),
                    format!("give this one a copy of it with --archive or --dir{or}"),
                ));
            }
            let layout = Layout(place);
            let mut rewritten = [layout.config(), layout.embedded_ledger(), layout.lock()].into_iter();
            if let Some(file) =
                rewritten.find(|it| it.metadata().is_ok_and(|it| it.is_file() && it.nlink() > 1))
            {
                bail!(Refusal::usage(
                    format!(
                        "{} is a hard link, through which this job would change the one in {from}",
                        file.display()
                    ),
                    COPY_AGAIN,
                ));
            }
        }
        Ok(())
    }

    pub(super) fn check_may_move(
        &self,
        record: &Record,
        arrival: &Arrival,
        is_only: bool,
    ) -> anyhow::Result<()> {
        let (list, from) = (&arrival.list, arrival.list.root.display());
        let is_of_record = (list.incarnation, list.snapshot) == (record.incarnation, record.restore_point());
        // An attempt that has failed there does not spoil a backup that is put back.
        let is_back = || {
            (&list.root, list.snapshot) == (&arrival.root, record.restore_point())
                && !self.layout.as_ref().is_some_and(Layout::is_in_use)
                && !self.archive.as_ref().is_some_and(Archive::is_being_renewed)
        };
        if !((record.is_suspended && is_of_record) || is_back())
            || arrival.is_outdated().context("cannot read the undo journal")?
        {
            bail!(Refusal::not_intact(
                format!(
                    "the job has run in {from} between the copying of its files and that of its snapshots"
                ),
                format!("suspend it there, and {COPY_AGAIN}"),
            ));
        }
        if let Some(obstacle) = &list.obstacle {
            bail!(Refusal::usage(
                format!("the job that was suspended in {from} cannot go on elsewhere, because {obstacle}"),
                "resume it there, and suspend it again",
            ));
        }
        if let Some(file) = arrival.find_file_outside().filter(|_| !arrival.has_original_gone()) {
            bail!(Refusal::usage(
                format!(
                    "this copy would share {} with the job in {from}, which has written it",
                    file.display()
                ),
                "only a job that writes inside its working directory can be copied; move this one instead",
            ));
        }
        // A directory that has been renamed is the only one, but nothing says how many copies there are.
        if let Some(file) = arrival.find_file_outside().filter(|_| !is_only) {
            bail!(Refusal::usage(
                format!("any other copy of the job from {from} would write {} too", file.display()),
                "add --resume if this is the only copy that will run",
            ));
        }
        if let Some(file) = arrival.find_shared_temporary_file() {
            bail!(Refusal::usage(
                format!("the job from {from} has files in its $TMPDIR, such as {}", file.display()),
                "set TMPDIR to a new directory outside this one, and they are put there",
            ));
        }
        Ok(())
    }

    /// The nodes would find this too, but only after the files had been changed.
    pub(super) fn check_snapshot(&self, record: &Record) -> anyhow::Result<()> {
        let place = self.place().display();
        let is_unarchived = self.archive.is_some() && !record.is_archived();
        let Some(commit) = record.commit.as_ref().filter(|_| !is_unarchived) else {
            bail!(Refusal::not_intact(
                format!("{place} does not hold the job's last snapshot"),
                "resume it where it ran"
            ));
        };
        for (block, piece) in record.shape.all_blocks().zip(&commit.pieces) {
            let piece = (PieceName { snapshot: commit.snapshot, block }, piece.digest);
            let is_there = match (&self.archive, &self.layout) {
                (Some(archive), _) => archive.has_piece(record.job, piece)?,
                (None, layout) => layout.iter().any(|layout| {
                    let has =
                        |node: &String| cutline_store::is_present(&layout.pieces(node), record.job, piece);
                    layout.node_names().is_ok_and(|nodes| nodes.iter().any(|it| has(it).unwrap_or(false)))
                }),
            };
            if !is_there {
                bail!(Refusal::not_intact(
                    format!(
                        "in {place}, files of block {block} of snapshot {} are missing or cut short",
                        commit.snapshot
                    ),
                    COPY_AGAIN,
                ));
            }
        }
        if let Some(layout) =
            self.layout.as_ref().filter(|it| self.archive.is_none() && !it.embedded_ledger().exists())
        {
            bail!(Refusal::usage(
                format!(
                    "{} is missing, or the job's ledger is elsewhere",
                    layout.embedded_ledger().display()
                ),
                "copy that too; a job with etcd or on a cluster can be moved only with an --archive",
            ));
        }
        Ok(())
    }
}

pub(super) fn check_files(arrival: &Arrival, accepts_flaws: bool) -> anyhow::Result<()> {
    let mut flaws =
        arrival.find_flaws().with_context(|| format!("cannot read {}", arrival.root.display()))?;
    flaws.retain(|it| !(accepts_flaws && it.may_be_meant));
    let Some(Flaw { may_be_meant, .. }) = flaws.first() else { return Ok(()) };
    let named = Vec::from_iter(flaws.iter().take(FLAWS_NAMED_MAX).map(|it| &*it.description)).join(", ");
    let more = flaws.len().checked_sub(FLAWS_NAMED_MAX).filter(|it| *it > 0);
    bail!(Refusal::not_intact(
        format!(
            "this is not a whole copy of the suspended run in {}: {named}{}",
            arrival.list.root.display(),
            more.map_or(String::new(), |count| format!(", and {count} more"))
        ),
        format!(
            "{COPY_AGAIN}{}",
            if *may_be_meant { ", or add --resume if that is what you want" } else { "" }
        ),
    ))
}
