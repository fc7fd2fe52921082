//! One run at a time owns an archive, and with it the job's files.
//!
//! `claim-NUMBER/OWNER` says which. The directory is made under another name and renamed, which fails if the name is
//! taken, also on a network file system. The highest number counts. A run whose claim is no longer that stops within
//! [`TakeoverWatch::STOPS_WITHIN`], and its successor waits for so long unless it is known to have stopped. It is told
//! among the job's files too ([`Fence`]), since it may have been taken for dead because it cannot reach the archive.

use crate::archive::{Kind, TakeoverWatch, number_in};
use crate::fence::Fence;
use crate::{Archive, ArchiveError, clock};
use cutline_private::with_retries;
use cutline_protocol::{Claim, Ending, Record, Time};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::SystemTime;

const PREFIX: &str = Kind::Claim.prefix();

impl Archive {
    /// The default if there is none.
    pub fn newest_claim(&self) -> io::Result<Claim> {
        Ok(self.claims()?.pop().unwrap_or_default())
    }

    /// Its file system, and the directory above it. They differ for one that is made below the point of a lost mount.
    pub fn location(&self) -> io::Result<(u64, u64)> {
        with_retries(|| Ok((self.0.metadata()?.dev(), self.0.join("..").metadata()?.ino())))
    }

    /// Oldest first.
    fn claims(&self) -> io::Result<Vec<Claim>> {
        let mut claims = Vec::new();
        for directory in self.entries(Kind::Claim)? {
            let number = directory.file_name().and_then(|name| name.to_str()?[PREFIX.len()..].parse().ok());
            let Some(number) = number else { continue };
            let names = match with_retries(|| fs::read_dir(&directory)?.collect::<io::Result<Vec<_>>>()) {
                Err(outdated) if outdated.kind() == ErrorKind::NotFound => continue,
                names => names?,
            };
            let owner = names.iter().find_map(|it| number_in(&it.path()));
            claims.extend(owner.map(|owner| Claim { number, owner }));
        }
        Ok(claims)
    }

    fn claim_directory(&self, claim: Claim) -> PathBuf {
        self.0.join(format!("{PREFIX}{:012}", claim.number))
    }

    /// Its owner changes this file's time when it cannot renew its note. That takes no room.
    pub(crate) fn claim_file(&self, claim: Claim) -> PathBuf {
        self.claim_directory(claim).join(format!("{:016x}", claim.owner))
    }

    /// Whether that has succeeded is to be seen from [`Self::newest_claim`].
    fn try_to_claim(&self, claim: Claim) -> io::Result<()> {
        let directory = self.claim_directory(claim);
        let draft = self.0.join(format!("{PREFIX}{}-{}", claim.number, claim.owner));
        let made = cutline_private::create_file(&draft.join(format!("{:016x}", claim.owner)))
            .and_then(|_| cutline_private::sync_directory(&draft))
            .and_then(|()| fs::rename(&draft, &directory));
        let _ = fs::remove_dir_all(&draft);
        match made {
            Err(error) if !cutline_private::exists(&directory)? => Err(error),
            _ => cutline_private::sync_directory(&self.0),
        }
    }

    pub(crate) fn taken_over(&self) -> Ending {
        Ending::InDoubt(format!(
            "another `cutline run` has taken over {}, so this one stops",
            self.0.display()
        ))
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Outcome {
    Noted,
    /// The archive is ours, but the last owner's ranks may still be running.
    Waiting,
    Ousted,
}

/// Writes a coordinator's notes, for as long as its run owns the archive.
pub(crate) struct Owner {
    archive: Archive,
    fence: Fence,
    /// See [`crate::Config::archive_location`].
    location: Option<(u64, u64)>,
    /// When this node first saw that the claim was its run's.
    since: Option<Time>,
    /// No earlier owner can be at work any more.
    is_alone: bool,
}

impl Owner {
    pub(crate) fn new(archive: Archive, fence: Fence, location: Option<(u64, u64)>) -> Self {
        Self { archive, fence, location, since: None, is_alone: false }
    }

    pub(crate) fn note(&mut self, record: &Record) -> io::Result<Outcome> {
        let (archive, claim) = (&self.archive.clone(), record.claim);
        let newest = archive.newest_claim()?;
        if claim.is_ousted_by(newest) {
            return Ok(Outcome::Ousted);
        }
        if newest != claim {
            if self.newest_note()?.is_some_and(|note| has_gone_on(&note, record)) {
                return Ok(Outcome::Ousted);
            }
            let was_claimed = self.since.is_some() || record.commit.is_some();
            if let Some(first) = self.location.filter(|_| was_claimed && newest == Claim::default())
                && archive.location()? != first
            {
                return Err(io::Error::other(
                    "it is not the directory that this run began with; mount that again",
                ));
            }
            // Most file systems need a block for the claim's directory, and none for a name.
            archive.try_to_claim(claim).inspect_err(|_| _ = archive.leave_name(record))?;
            if archive.newest_claim()? != claim {
                return Ok(Outcome::Ousted);
            }
        }
        let renew =
            || _ = File::open(archive.claim_file(claim)).and_then(|it| it.set_modified(SystemTime::now()));
        if !self.is_alone {
            // A run that resumes with its old ledger writes its note and then looks at the claims, and this one does
            // the reverse. So at least one of them sees the other.
            let note = self.newest_note()?;
            if note.as_ref().is_some_and(|note| has_gone_on(note, record)) {
                return Ok(Outcome::Ousted);
            }
            if let Some(last) = note.as_ref().filter(|note| self.since.is_none() && note.claim != claim) {
                self.fence.oust(last.job, last.claim);
            }
            let now = clock::now();
            self.is_alone = now - *self.since.get_or_insert(now) > TakeoverWatch::STOPS_WITHIN
                || self.has_last_owner_stopped(note.as_ref(), record)?;
            if !self.is_alone {
                renew();
                return Ok(Outcome::Waiting);
            }
        }
        let written = archive.note(record).inspect_err(|_| renew());
        let claims = archive.claims()?;
        if claims.iter().any(|&other| claim.is_ousted_by(other)) {
            return Ok(Outcome::Ousted);
        }
        written?;
        for older in claims.into_iter().filter(|other| other.number < claim.number) {
            let _ = fs::remove_dir_all(archive.claim_directory(older));
        }
        Ok(Outcome::Noted)
    }

    /// A damaged note has been replaced by this run's ledger, or discarded by the user.
    fn newest_note(&self) -> io::Result<Option<Record>> {
        match self.archive.newest_note() {
            Err(ArchiveError::Io(error)) => Err(error),
            note => Ok(note.ok().flatten()),
        }
    }

    fn has_last_owner_stopped(&self, note: Option<&Record>, record: &Record) -> io::Result<bool> {
        let last = self.archive.claims()?.into_iter().rfind(|other| other.number < record.claim.number);
        let Some(note) = note else { return Ok(last.is_none()) };
        let has_ended = record.earlier_job(note.job).is_some_and(|ended| !ended.was_discarded());
        // A run that could not write its note has left a name instead.
        let is_at_rest = has_ended || (!note.may_be_running() && self.archive.unnoted_commit()?.is_none());
        Ok(note.claim == record.claim || (is_at_rest && last.is_none_or(|last| last == note.claim)))
    }
}

/// Whether another run has worked on the job since the note that `record` went on from.
pub fn has_gone_on(note: &Record, record: &Record) -> bool {
    note.job == record.job && note.claim != record.claim && Some(note.position()) > record.resumed_from
}

#[cfg(test)]
mod tests {
    use super::*;
    use cutline_protocol::Term;

    fn resumed(note: &Record, number: u32, owner: u64) -> Record {
        let (term, resumed_from) = (Term(note.term.0 + 1000), Some(note.position()));
        Record { term, resumed_from, claim: Claim { number, owner }, is_suspended: false, ..note.clone() }
    }

    fn noted(is_suspended: bool) -> (impl Sized, Archive, Record) {
        let directory = cutline_fuzz::scratch_folder();
        let archive = Archive(directory.path().join("archive"));
        crate::Layout::create_private(&archive.0).unwrap();
        let note = Record { is_suspended, ..Record::clone(&crate::fuzz::some_records()[0]) };
        assert_eq!(first_note(&archive, &note), Outcome::Noted);
        (directory, archive, note)
    }

    fn first_note(archive: &Archive, record: &Record) -> Outcome {
        Owner::new(archive.clone(), fence_beside(archive, record), None).note(record).unwrap()
    }

    fn fence_beside(archive: &Archive, record: &Record) -> Fence {
        crate::fence::tests::fence_in(archive.0.parent().unwrap(), record.job)
    }

    #[test]
    fn an_emptied_archive_is_claimed_again_but_not_one_below_a_lost_mount() {
        let (directory, note) = (cutline_fuzz::scratch_folder(), noted(false).2);
        let mount = directory.path().join("mount");
        let archive = Archive(mount.join("archive"));
        let make = || crate::Layout::create_private(&archive.0).unwrap();
        make();
        let fence = crate::fence::tests::fence_in(directory.path(), note.job);
        let mut owner = Owner::new(archive.clone(), fence, archive.location().ok());
        for _ in 0..2 {
            assert_eq!(owner.note(&note).unwrap(), Outcome::Noted);
            fs::remove_dir_all(&archive.0).map(|()| make()).unwrap();
        }
        fs::rename(&mount, directory.path().join("away")).map(|()| make()).unwrap();
        assert!(owner.note(&note).is_err());
    }

    #[tokio::test]
    async fn a_run_that_cannot_read_its_archive_learns_among_its_files_that_it_is_ousted() {
        let (_directory, archive, note) = noted(false);
        let second = resumed(&note, 2, 7);
        let stops = async |record: &Record| {
            let out_of_reach = Archive(archive.0.with_file_name("unmounted"));
            TakeoverWatch::new(out_of_reach, fence_beside(&archive, record)).look(record).await.is_some()
        };
        assert!(!stops(&note).await);
        assert_eq!(first_note(&archive, &second), Outcome::Waiting);
        assert!(stops(&note).await && !stops(&second).await);
    }

    #[test]
    fn of_two_runs_that_resume_one_note_only_the_first_gets_the_archive() {
        let (_directory, archive, note) = noted(true);
        assert_eq!(first_note(&archive, &resumed(&note, 2, 7)), Outcome::Noted);
        for rival in [resumed(&note, 2, 8), resumed(&note, 3, 8), note] {
            assert_eq!(first_note(&archive, &rival), Outcome::Ousted);
        }
        assert_eq!(archive.newest_claim().unwrap(), Claim { number: 2, owner: 7 });
    }

    #[test]
    fn a_run_that_has_not_said_that_it_has_stopped_is_outwaited() {
        let (_directory, archive, note) = noted(false);
        assert_eq!(first_note(&archive, &resumed(&note, 2, 7)), Outcome::Waiting);
        assert_eq!(first_note(&archive, &note), Outcome::Ousted);
    }

    #[test]
    fn a_note_is_not_resumed_once_its_own_ledger_has_gone_on() {
        let (_directory, archive, note) = noted(true);
        let later = Record { sequence: note.sequence + 1, is_suspended: false, ..note.clone() };
        assert_eq!(first_note(&archive, &later), Outcome::Noted);
        assert_eq!(first_note(&archive, &resumed(&note, 2, 7)), Outcome::Ousted);
        assert_eq!(first_note(&archive, &later), Outcome::Noted);
    }
}
