//! Takes in a suspended job that has been moved or copied to the working directory.
//!
//! This comes before all else that the command does with the job. Afterwards the job is like one that was suspended here.
//! [`cutline_files::Arrival`] does the work on its files, and this module that on `--dir` and the archive.

use crate::arguments::Run;
use crate::dir_lock::DirLock;
use crate::refusal::Refusal;
use anyhow::{Context, bail};
use cutline_agent::{Archive, Config, Layout, records, say};
use cutline_files::{Arrival, Flaw};
use cutline_protocol::moves::{Home, Moves, replace_directories};
use cutline_protocol::{JobId, PieceName, Record};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

const COPY_AGAIN: &str = "copy all of it again into an empty directory, with `cp -a` or `rsync -aH`";
const FLAWS_NAMED_MAX: usize = 5;

/// `dir` is `None` in a Slurm step, whose directories are new.
pub(super) fn take_in(run: &Run, dir: Option<&Path>, archive: Option<&Path>) -> anyhow::Result<()> {
    let Ok(root) = std::env::current_dir() else { return Ok(()) };
    let absolute = |path: Option<&Path>| path.map(std::path::absolute).transpose();
    let state = State { layout: absolute(dir)?.map(Layout), archive: absolute(archive)?.map(Archive) };
    while let Some((record, arrival)) = state.find_arrival(&root)? {
        // Not even the lock is to be taken in the original's.
        if !arrival.is_checked() {
            state.check_is_own(&arrival)?;
        }
        match DirLock::take(&state.lock_directory()) {
            // Another node of the job may have done it all meanwhile.
            Ok(_lock) if state.find_arrival(&root)?.is_some_and(|(_, it)| it.journal == arrival.journal) => {
                state.adopt(record, arrival, run.resume)?
            }
            Ok(_) => {}
            Err(in_use) if in_use.is::<Refusal>() => {
                let jitter = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ());
                std::thread::sleep(Duration::from_millis(200 + jitter % 1000));
            }
            Err(error) => return Err(error),
        }
    }
    state.release_directory(&root)
}

/// For a command that has found no such job to take in, and would start it from the beginning among its own output.
pub(super) fn check_none_is_stranded(config: &Config, is_fresh: bool) -> anyhow::Result<()> {
    let here = config.working_folder.to_string_lossy();
    for arrival in Arrival::all_in(&config.working_folder) {
        let (root, command) = (arrival.list.root.display(), config.signed_command());
        let is_same = arrival.list.command == command
            || *arrival.list.command == spell_as_then(&arrival, command.as_ref());
        if is_same && is_fresh {
            arrival
                .remove_journal()
                .with_context(|| format!("cannot remove {}", arrival.journal.display()))?;
        } else if is_same && !arrival.is_checked() {
            let state =
                Vec::from_iter(arrival.list.state.iter().map(|it| it.display().to_string())).join(" and ");
            bail!(Refusal::not_intact(
                format!(
                    "{here} has been copied from the suspended run in {root}, and this command does not find the \
                     snapshots of that suspension, which were in {state}"
                ),
                "copy those too, and name the copy with --archive or --dir; if this is a second copy over the first, \
                 copy into an empty directory; or start anew with --fresh",
            ));
        }
    }
    Ok(())
}

/// The default archive's name follows from the command's words, in which `$PWD` has changed with a move. `name` gives it
/// for a spelling of them. A link from the new name to the old one leads all later commands there.
pub(super) fn follow_name(name: impl Fn(&dyn Fn(&OsStr) -> OsString) -> PathBuf) -> PathBuf {
    let follow = |name: PathBuf| {
        name.read_link()
            .ok()
            .filter(|it| {
                it.parent() == name.parent()
                    && it.extension().is_some_and(|it| it.as_bytes().starts_with(b"archive-"))
            })
            .unwrap_or(name)
    };
    let own = name(&OsStr::to_owned);
    if own.symlink_metadata().is_err()
        && let Ok(root) = std::env::current_dir()
    {
        let mut former =
            Arrival::all_in(&root).into_iter().map(|it| follow(name(&|word| spell_as_then(&it, word))));
        // Without it, the job is reported as stranded.
        _ = former.find(|it| it.exists()).map(|former| std::os::unix::fs::symlink(former, &own));
    }
    follow(own)
}

/// With the directory where the job was suspended in the place of this one.
fn spell_as_then(arrival: &Arrival, text: &OsStr) -> OsString {
    let spelling = cutline_files::spelling_of(&arrival.root);
    let [spelling, then, here, root] =
        [&spelling, &arrival.list.spelling, &arrival.root, &arrival.list.root].map(|it| it.to_string_lossy());
    OsString::from_vec(replace_directories(text.as_bytes(), &[(&spelling, &then), (&here, &root)]))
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

    fn lock_directory(&self) -> Layout {
        Layout(self.place().join("logs/moving"))
    }

    fn find_arrival(&self, root: &Path) -> anyhow::Result<Option<(Record, Arrival)>> {
        let is_elsewhere =
            |it: &Record| it.working_directory.as_ref().is_some_and(|it| Path::new(it) != root);
        let Some(record) = self.record().filter(|it| is_elsewhere(it) && !it.is_over()) else {
            return Ok(None);
        };
        match Arrival::find(root, Moves::name_of(record.moves.as_ref(), record.job)) {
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

    fn adopt(&self, record: Record, mut arrival: Arrival, accepts_flaws: bool) -> anyhow::Result<()> {
        let moves = add_home(&record, &arrival)?;
        if !arrival.is_checked() {
            self.check_may_move(&record, &arrival, accepts_flaws)?;
            self.check_snapshot(&record)?;
            check_files(&arrival, accepts_flaws)?;
        }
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

    fn check_is_own(&self, arrival: &Arrival) -> anyhow::Result<()> {
        let (list, from) = (&arrival.list, arrival.list.root.display());
        let places = [self.layout.as_ref().map(|it| &it.0), self.archive.as_ref().map(|it| &it.0)];
        let mut own = places.into_iter().flatten().filter_map(|it| it.canonicalize().ok());
        let is_originals = |it: &PathBuf| {
            let holds_job = || {
                *it == self.place()
                    || records::newest_on_disk(&Layout(it.clone())).is_ok_and(|it| it.is_some())
            };
            list.state.contains(it)
                && (holds_job() || self.place().canonicalize().is_ok_and(|place| place == *it))
        };
        if let Some(place) = own.find(is_originals).filter(|_| !arrival.has_original_gone()) {
            bail!(Refusal::usage(
                format!("this is a copy of the job in {from}, and {} belongs to that one", place.display()),
                "give this one a copy of it with --archive or --dir; a job with an archive can take an empty --dir",
            ));
        }
        Ok(())
    }

    fn check_may_move(&self, record: &Record, arrival: &Arrival, accepts_flaws: bool) -> anyhow::Result<()> {
        let (list, from) = (&arrival.list, arrival.list.root.display());
        let is_of_record = (list.incarnation, list.snapshot) == (record.incarnation, record.restore_point());
        if !record.is_suspended
            || !is_of_record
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
                "resume it there",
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
        if let Some(file) = arrival.find_file_outside().filter(|_| !arrival.is_renamed() && !accepts_flaws) {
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
    fn check_snapshot(&self, record: &Record) -> anyhow::Result<()> {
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

    /// Empties a `--dir` of the ledger that the job had in a former home, so that it is resumed from its archive.
    fn release_directory(&self, root: &Path) -> anyhow::Result<()> {
        let Some(layout) = self.layout.as_ref().filter(|_| self.archive.is_some()) else { return Ok(()) };
        let Some(here) = records::newest_on_disk(layout).ok().flatten() else { return Ok(()) };
        let Some(former) = here.working_directory.as_deref().map(Path::new).filter(|it| *it != root) else {
            return Ok(());
        };
        let has_come = |it: Moves| it.job == here.job && Path::new(&it.present().directory) == root;
        let is_copy = layout.find_config()?.is_none_or(|it| it.layout.0 != layout.0);
        let has_gone =
            || std::fs::read_dir(former).map_or(true, |mut it| it.next().is_none()) || former.is_symlink();
        if !self.record().and_then(|it| it.moves).is_some_and(has_come) || !(is_copy || has_gone()) {
            return Ok(());
        }
        let _lock = DirLock::take(layout)?;
        // The directories and the ports of hosts that ssh reaches follow from the second and the third.
        let stale = [layout.config(), layout.hosts_name(), layout.local_key()];
        (stale
            .iter()
            .try_for_each(|it| super::folder::remove(it))
            .and_then(|()| records::forget_ledger(layout)))
        .with_context(|| format!("cannot write in {}", layout.0.display()))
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
    let name = JobId(xxhash_rust::xxh3::xxh3_64_with_seed(root.as_os_str().as_encoded_bytes(), last.0));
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

fn check_files(arrival: &Arrival, accepts_flaws: bool) -> anyhow::Result<()> {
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
