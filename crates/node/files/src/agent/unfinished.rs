//! Recognises the files of an unfinished run, when every disk that knew the run is gone.
//!
//! A start then looks like a first one, and would append to what is there. Only the journal that lies among
//! the files is left to tell, so each is signed with the command that it serves.

use super::earlier_releases::EarlierJob;
use super::undo_log::{Journal, sync_path};
use crate::places::{Domain, HIDDEN_PREFIX, Layout, Places};
use cutline_protocol::{JobId, is_io_failure};
use cutline_undo::link;
use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64;

pub(super) const SIGNATURE_PREFIX: &str = "serves.";
/// A signature is a symbolic link to this text, which stands for the way in which its name is computed. Earlier releases
/// signed with empty files. A link is made in one step, and needs no block of a full disk.
pub(super) const SIGNATURE_FORMAT: &str = "format-2";
/// What `--fresh` makes of a signature if either job is on one machine. The snapshots may be out of its reach.
pub(super) const GIVEN_UP: &str = "given-up-by-fresh";
/// What it makes of one between clusters. That stops no job, since its machine may only be joining that very one.
const DISOWNED_PREFIX: &str = "served.";
/// What that becomes once another job has begun among the files.
const REPLACED: &str = "replaced-by-fresh";

/// The journal that another job has left.
#[derive(Debug)]
pub enum Unfinished {
    /// Its command and working folder were the same, so its files are those that this job would write.
    SameCommand(PathBuf),
    /// An earlier release has signed it, so it may be of the same command. This may also be that release's mark.
    OfEarlierRelease(PathBuf),
    /// It lies in the working folder, and that is all that is known.
    Neighbour(PathBuf),
}

/// Why a job is not started or resumed among these files, and what the user can do about it.
#[derive(Debug, thiserror::Error)]
#[error("{cause}; {hint}")]
pub struct Objection {
    pub cause: String,
    pub hint: String,
}

impl Unfinished {
    /// The one that matters most. Two jobs may be starting at the same moment, as on both sides of a partition. Each
    /// signs before its last look, so at least one sees the other.
    pub fn find(places: &Places) -> Option<Self> {
        let (found, command_marker) = (Self::look(places), CommandMarker::of(places));
        let unsigned = |journal: &Journal| !link::exists(&command_marker.on(&journal.directory));
        let journal = Layout::find(places).journal(Domain::Shared).filter(unsigned);
        let Some(journal) = journal.filter(|_| matches!(found, None | Some(Self::Neighbour(_)))) else {
            return found;
        };
        // It is signed again before a rank starts, and an error counts then.
        let _ = command_marker.sign(&journal);
        let found = Self::look(places);
        if !matches!(found, None | Some(Self::Neighbour(_))) {
            // This job has changed nothing, and must not be in a later one's way.
            let _ = link::remove_lasting(&command_marker.on(&journal.directory));
        }
        found
    }

    /// Like [`Self::find`], but signs nothing.
    pub fn look(places: &Places) -> Option<Self> {
        let (journals, command_marker) =
            (journals_of_others(places).unwrap_or_default(), CommandMarker::of(places));
        let same =
            journals.iter().find(|journal| command_marker.rivals_in(journal).is_ok_and(|it| !it.is_empty()));
        let beside = journals
            .iter()
            .find(|journal| journal.parent() == Some(&places.working_folder) && is_signed(journal));
        let earlier = || journals.iter().find(|it| is_earlier_in_the_way(places, it).is_ok_and(|it| it));
        (same.cloned().map(Self::SameCommand))
            .or_else(|| earlier().cloned().map(Self::OfEarlierRelease))
            .or(beside.cloned().map(Self::Neighbour))
    }

    /// For a job that starts from the beginning, once it has signed. [`Self::find`] may have been unable to sign or to
    /// look, and here an error counts. The files are then its own, and the jobs that were disowned are marked.
    pub(super) fn require_none(places: &Places) -> io::Result<()> {
        let command_marker = CommandMarker::of(places);
        for journal in cutline_private::with_retries(|| journals_of_others(places))? {
            match cutline_private::with_retries(|| command_marker.rivals_in(&journal)) {
                Ok(rivals) if !rivals.is_empty() => {
                    return Err(io::Error::other(same_command(&journal, places)));
                }
                Err(error) if is_io_failure(&error) => return Err(error),
                _ => {}
            }
            match cutline_private::with_retries(|| is_earlier_in_the_way(places, &journal)) {
                Ok(true) => return Err(io::Error::other(of_earlier_release(&journal))),
                Err(error) if is_io_failure(&error) => return Err(error),
                _ => {}
            }
            match cutline_private::with_retries(|| command_marker.replace_disowned(&journal)) {
                Err(error) if is_io_failure(&error) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether the journal of this job still claims the files for its command. `--fresh` ends that for every other job.
    pub fn is_claimed(places: &Places) -> io::Result<bool> {
        let journal = Layout::find(places).journal(Domain::Shared);
        journal.map_or(Ok(false), |it| is_there(&CommandMarker::of(places).on(&it.directory)))
    }

    /// Why the job of `places` does not start beside this one, if that is so.
    pub fn objection(&self, places: &Places) -> Option<Objection> {
        match self {
            Self::SameCommand(journal) => Some(same_command(journal, places)),
            Self::OfEarlierRelease(journal) => Some(of_earlier_release(journal)),
            Self::Neighbour(_) => None,
        }
    }

    /// For when the user has said to start anew. A job that is still running signs again at its next commit.
    ///
    /// Returns the journals that it has disowned. They stay, since another `--dir` may hold a commit that needs them.
    pub fn disown_all(places: &Places, is_fresh: bool) -> Vec<PathBuf> {
        let disown = |signature: &Path| {
            if !is_fresh {
                return link::remove_lasting(signature);
            }
            let name = signature.file_name().unwrap_or_default().to_string_lossy();
            let mark = if name.matches('.').count() > 1 || places.command.contains('\0') {
                GIVEN_UP.into()
            } else {
                // The job has signed since it got these, and they would count again.
                [GIVEN_UP, REPLACED]
                    .iter()
                    .for_each(|it| _ = link::remove_lasting(&signature.with_file_name(it)));
                name.replace(SIGNATURE_PREFIX, DISOWNED_PREFIX)
            };
            link::rename_lasting(signature, &signature.with_file_name(mark))?;
            signature.parent().map_or(Ok(()), sync_path)
        };
        let (mut journals, command_marker) =
            (journals_of_others(places).unwrap_or_default(), CommandMarker::of(places));
        journals.retain(|journal| {
            let rivals = command_marker.rivals_in(journal).unwrap_or_default();
            let is_disowned = rivals.iter().filter(|it| disown(it).is_ok()).count() > 0;
            if is_fresh && !is_disowned {
                // If this fails, that job is still in the way, and the new one is refused.
                let _ = EarlierJob::at(journal, places).map(|it| it.give_up(command_marker.command_hash()));
            }
            is_disowned
        });
        journals
    }

    /// For a job that has been discarded from its own `--dir`, and so cannot come back.
    pub fn forget_mark_of_earlier_release(places: &Places) {
        let journal = places.working_folder.join(format!("{HIDDEN_PREFIX}{}", places.job));
        // One that stays makes another command in this directory ask for `--fresh`.
        let _ = EarlierJob::find_mark_beside(&journal).map(|mark| mark.map(fs::remove_file));
    }

    /// The mark that says so, if `--fresh` has given this job's files to another, and this one has not run since.
    pub fn find_given_up(places: &Places) -> io::Result<Option<PathBuf>> {
        places.find_shared_journal().map_or(Ok(None), |journal| find_mark(&journal, GIVEN_UP))
    }

    /// Likewise, if that was between clusters, and the other job has begun.
    pub fn find_replaced(places: &Places) -> io::Result<Option<PathBuf>> {
        places.find_shared_journal().map_or(Ok(None), |journal| find_mark(&journal, REPLACED))
    }

    /// Either mark, for a job of which it is only known that its journal may lie in `folder`.
    pub fn find_mark_in(folder: &Path, job: JobId) -> io::Result<Option<PathBuf>> {
        let journal = folder.join(format!("{HIDDEN_PREFIX}{job}"));
        let mark = find_mark(&journal, GIVEN_UP)?.or(find_mark(&journal, REPLACED)?);
        Ok(mark.or(EarlierJob::find_mark_beside(&journal)?))
    }

    /// Why a job with that `mark` is not resumed.
    pub fn objection_to_resume(mark: &Path) -> Objection {
        Objection {
            cause: "this job cannot be resumed, because it was given up by a --fresh with another --dir, and that newer \
                    run may have changed its files"
                .into(),
            hint: format!(
                "to continue the newer run, give its --dir and --archive; to resume this job anyway, remove {}",
                mark.display()
            ),
        }
    }
}

/// Whether an earlier release has left `journal` for a job that cannot be told apart from that of `places`.
fn is_earlier_in_the_way(places: &Places, journal: &Path) -> io::Result<bool> {
    let is_in_the_way = |job: EarlierJob| job.is_in_the_way_of(CommandMarker::of(places).command_hash());
    EarlierJob::at(journal, places).map_or(Ok(false), is_in_the_way)
}

fn same_command(journal: &Path, places: &Places) -> Objection {
    let beside = match places.command.contains('\0') {
        true => "; to run another job beside it, tell the two apart with --env NAME=VALUE",
        false => "",
    };
    Objection {
        cause: format!(
            "{} belongs to an unfinished run of this command, and no machine here has its snapshots",
            journal.display()
        ),
        hint: format!(
            "to resume it, give its --dir or --archive, or run it on the machines that it had, which may be a single \
             one; to start anew, remove its output and use --fresh, or delete that folder{beside}"
        ),
    }
}

fn of_earlier_release(journal: &Path) -> Objection {
    Objection {
        cause: format!(
            "{} belongs to an unfinished job of an earlier release of cutline, which may be an unfinished run of this \
             command",
            journal.display()
        ),
        hint: "finish that job first, with its own command and its --dir or --archive; or give it up and start this one \
               with --fresh, after removing any output that this one would append to"
            .into(),
    }
}

/// For a signature, or a mark that has been made of one. Neither leads anywhere.
pub(super) fn is_there(link: &Path) -> io::Result<bool> {
    Ok(cutline_private::with_retries(|| super::undo_log::unless_absent(link.symlink_metadata()))?.is_some())
}

fn find_mark(journal: &Path, name: &str) -> io::Result<Option<PathBuf>> {
    let mark = journal.join(name);
    Ok((is_there(&mark)? && !is_signed(journal)).then_some(mark))
}

fn is_signed(journal: &Path) -> bool {
    let is_signature =
        |entry: fs::DirEntry| entry.file_name().to_string_lossy().starts_with(SIGNATURE_PREFIX);
    fs::read_dir(journal).map_or(true, |entries| entries.flatten().any(is_signature))
}

/// The name of a signature. It has a hash for each part of [`Places::command`]: one
/// for the programs, and on one machine another for what tells the members of an ensemble apart.
pub(super) struct CommandMarker {
    hashes: Vec<String>,
    /// The journals that have had the signature while this node was running.
    signed: Mutex<BTreeSet<PathBuf>>,
}

impl CommandMarker {
    pub(super) fn of(places: &Places) -> Self {
        let hash = |part| {
            format!("{:016x}", xxh3_64(format!("{}\0{part}", places.working_folder.display()).as_bytes()))
        };
        Self { hashes: places.command.split('\0').map(hash).collect(), signed: Mutex::default() }
    }

    /// The signatures in another job's `journal` that nothing tells apart from this one.
    fn rivals_in(&self, journal: &Path) -> io::Result<Vec<PathBuf>> {
        self.find_in(journal, SIGNATURE_PREFIX)
    }

    /// The part that is the same on one machine and on a cluster.
    fn command_hash(&self) -> &str {
        &self.hashes[0]
    }

    fn replace_disowned(&self, journal: &Path) -> io::Result<()> {
        let replace = |it: PathBuf| {
            link::rename_lasting(&it, &journal.join(REPLACED)).and_then(|()| sync_path(journal))
        };
        self.find_in(journal, DISOWNED_PREFIX)?.into_iter().try_for_each(replace)
    }

    fn find_in(&self, journal: &Path, prefix: &str) -> io::Result<Vec<PathBuf>> {
        let is_rival =
            |hashes: &str| hashes.split('.').zip(&self.hashes).all(|(theirs, ours)| theirs == ours);
        let mut entries = fs::read_dir(journal)?.collect::<io::Result<Vec<_>>>()?;
        entries.retain(|it| it.file_name().to_string_lossy().strip_prefix(prefix).is_some_and(is_rival));
        Ok(entries.iter().map(fs::DirEntry::path).collect())
    }

    pub(super) fn sign(&self, journal: &Journal) -> io::Result<()> {
        let mark = self.on(&journal.directory);
        // A journal that is held goes by its descriptor.
        let path = journal.directory.canonicalize().unwrap_or_default();
        if !link::exists(&mark) {
            // A node that has only just started hears of the last commit too, before anybody has looked for the mark.
            let was_running = self.signed.lock().unwrap().contains(&path);
            if !was_running && is_there(&journal.directory.join(REPLACED))? {
                return Ok(());
            }
            match link::make_lasting(SIGNATURE_FORMAT, &mark) {
                Ok(()) | Err(rustix::io::Errno::EXIST) => sync_path(&journal.directory)?,
                Err(error) => return Err(error.into()),
            }
        }
        self.signed.lock().unwrap().insert(path);
        Ok(())
    }

    fn on(&self, journal: &Path) -> PathBuf {
        journal.join(format!("{SIGNATURE_PREFIX}{}", self.hashes.join(".")))
    }
}

fn journals_of_others(places: &Places) -> io::Result<Vec<PathBuf>> {
    let shared = Layout::find(places).journal(Domain::Shared);
    let folders = [Some(&*places.working_folder), shared.as_ref().and_then(|it| it.directory.parent())];
    let is_another_job = |name: &str| {
        // The second is a Slurm step's link.
        name.strip_prefix(HIDDEN_PREFIX)
            .is_some_and(|job| !job.starts_with(&places.job.to_string()) && !job.ends_with(".step"))
    };
    let mut journals = Vec::new();
    for folder in BTreeSet::from_iter(folders.into_iter().flatten()) {
        let entries = match fs::read_dir(folder) {
            Err(error) if !is_io_failure(&error) => continue,
            entries => entries?,
        };
        for entry in entries {
            journals.extend(
                Some(entry?)
                    .filter(|it| it.file_name().to_str().is_some_and(is_another_job))
                    .map(|it| it.path()),
            );
        }
    }
    Ok(journals)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A node that is still saving makes the journal anew, without its mark, after another has removed it.
    #[test]
    fn a_signature_is_removed_with_a_journal_that_has_no_mark() {
        for command in ["model", "model\0member 1"] {
            let directory = tempfile::tempdir().unwrap();
            let (working_folder, shared) = (directory.path().to_owned(), vec![".".into()]);
            let places = Places { working_folder, shared, command: command.into(), ..Places::default() };
            let journal = places.find_shared_journal().unwrap();
            cutline_private::directory(&journal, cutline_private::Missing::Create).unwrap();
            assert!(Unfinished::find(&places).is_none() && journal.read_dir().unwrap().count() > 0);
            assert!(cutline_undo::remove_journals_files(&journal, "").unwrap(), "{command:?}");
        }
    }

    #[test]
    fn of_two_jobs_that_start_together_only_one_is_let_in() {
        let directory = tempfile::tempdir().unwrap();
        let (working_folder, shared) = (directory.path().to_owned(), vec![".".into()]);
        let places = Places { working_folder, shared, ..Places::default() };
        let is_refused = |job| {
            let places = Places { job: JobId(job), ..places.clone() };
            // As by the rollback that comes before every start.
            cutline_private::directory(
                &places.find_shared_journal().unwrap(),
                cutline_private::Missing::Create,
            )
            .unwrap();
            matches!(Unfinished::find(&places), Some(Unfinished::SameCommand(_)))
        };
        assert_eq!([1, 2, 1].map(is_refused), [false, true, false]);
    }

    #[test]
    fn a_clusters_job_is_replaced_only_by_one_that_begins_and_only_until_it_signs_again() {
        let directory = tempfile::tempdir().unwrap();
        let (working_folder, shared) = (directory.path().to_owned(), vec![".".into()]);
        let command = Places { working_folder, shared, ..Places::default() };
        let [old, new] = [1, 2].map(|job| Places { job: JobId(job), ..command.clone() });
        cutline_private::directory(&old.find_shared_journal().unwrap(), cutline_private::Missing::Create)
            .unwrap();
        let is_replaced = || Unfinished::find_replaced(&old).unwrap().is_some();
        let (running, journal) =
            (CommandMarker::of(&old), Layout::find(&old).journal(Domain::Shared).unwrap());
        for _ in 0..2 {
            running.sign(&journal).unwrap();
            assert!(!is_replaced());
            // As by a machine that joins late.
            Unfinished::disown_all(&command, true);
            assert_eq!(Unfinished::find_mark_in(directory.path(), old.job).unwrap(), None);
            Unfinished::require_none(&Places { command: "other".into(), ..new.clone() }).unwrap();
            assert!(!is_replaced());
            Unfinished::require_none(&new).unwrap();
            CommandMarker::of(&old).sign(&journal).unwrap();
            assert!(is_replaced());
        }
    }

    /// B3681 and B984.
    #[test]
    fn a_signature_outlasts_both_a_purge_of_files_and_a_deletion_of_links() {
        for kind in ["f", "l"] {
            let directory = tempfile::tempdir().unwrap();
            let [first, second] = [1, 2].map(|job| Places {
                job: JobId(job),
                command: "model".into(),
                working_folder: directory.path().into(),
                shared: vec![".".into()],
                ..Places::default()
            });
            let tidy = || {
                let mut find = std::process::Command::new("find");
                assert!(
                    find.arg(directory.path()).args(["-type", kind, "-delete"]).status().unwrap().success()
                );
                crate::bring_back_links_in(directory.path()).unwrap();
            };
            cutline_private::directory(
                &first.find_shared_journal().unwrap(),
                cutline_private::Missing::Create,
            )
            .unwrap();
            assert!(Unfinished::find(&first).is_none());
            tidy();
            assert!(Unfinished::require_none(&second).is_err(), "{kind}");
            Unfinished::disown_all(&second, true);
            tidy();
            Unfinished::require_none(&second).unwrap();
        }
    }

    #[test]
    fn a_cluster_and_one_machine_see_each_others_runs_and_members_of_an_ensemble_do_not() {
        for (earlier, later, is_refused) in [
            ("model", "model\0member 1", true),
            ("model\0member 1", "model", true),
            ("model\0member 1", "model\0member 1", true),
            ("model\0member 1", "model\0member 2", false),
            ("model\0member 1", "other", false),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let [first, second] = [(1, earlier), (2, later)].map(|(job, command)| Places {
                job: JobId(job),
                command: command.into(),
                working_folder: directory.path().into(),
                shared: vec![".".into()],
                ..Places::default()
            });
            let journal = first.find_shared_journal().unwrap();
            cutline_private::directory(&journal, cutline_private::Missing::Create).unwrap();
            assert!(Unfinished::find(&first).is_none());
            assert_eq!(Unfinished::require_none(&second).is_err(), is_refused, "{earlier:?}, {later:?}");
            Unfinished::disown_all(&second, true);
            let is_given_up = Unfinished::find_given_up(&first).unwrap().is_some();
            assert_eq!(is_given_up, is_refused && [earlier, later].concat().contains('\0'));
            Unfinished::require_none(&second).unwrap();
            assert_eq!(Unfinished::find_mark_in(directory.path(), first.job).unwrap().is_some(), is_refused);
            assert_eq!(Unfinished::is_claimed(&first).unwrap(), !is_refused);
        }
    }
}
