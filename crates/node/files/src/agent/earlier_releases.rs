//! Unfinished jobs of earlier releases, whose signatures this build cannot compare with its own.
//!
//! Such a job may be a run of any command. So it keeps every new job out of its directory, until that job's command has
//! been given `--fresh`. The earlier job is then marked as given up, and the mark lists the commands that may start.
//!
//! | The job's release | Its signature | The mark |
//! |---|---|---|
//! | 4b149fb3, on one machine with no archive | `.cutline-JOB.serves.mark` | `.cutline-JOB.given-up.mark` |
//! | Any other | The empty file `.cutline-JOB/serves.HASH` | `.cutline-JOB/given-up-by-fresh` |
//!
//! On one machine, 6651ccef signs with two hashes, as this build does. Those need nothing of this.

use super::undo_log::{parent, unless_absent};
use super::unfinished::{GIVEN_UP, SIGNATURE_FORMAT, SIGNATURE_PREFIX, is_there};
use crate::Places;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const LONE_SIGNATURE: &str = ".serves.mark";
const LONE_MARK: &str = ".given-up.mark";

pub(super) struct EarlierJob {
    /// `None` if the job's signatures lie in a journal, beside the mark.
    lone_signature: Option<PathBuf>,
    mark: PathBuf,
}

impl EarlierJob {
    /// `path` is any name that another job has left among the files. Most are of no such job.
    ///
    /// Only on one machine did those releases sign in another way, and there the journal lies in the working directory
    /// if that can be written. The journals in `$HOME`, which all of a user's clusters may share, are in nobody's way.
    pub(super) fn at(path: &Path, places: &Places) -> Option<Self> {
        let is_writable = || rustix::fs::access(&places.working_folder, rustix::fs::Access::WRITE_OK).is_ok();
        (parent(path) == places.working_folder || !is_writable()).then(|| Self::named(path))
    }

    fn named(path: &Path) -> Self {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let beside = |job: &str, suffix: &str| path.with_file_name(format!("{job}{suffix}"));
        match name.strip_suffix(LONE_SIGNATURE).or(name.strip_suffix(LONE_MARK)) {
            Some(job) => {
                Self { lone_signature: Some(beside(job, LONE_SIGNATURE)), mark: beside(job, LONE_MARK) }
            }
            None => Self { lone_signature: None, mark: path.join(GIVEN_UP) },
        }
    }

    /// The mark of a job of 4b149fb3 that has no `journal`.
    pub(super) fn find_mark_beside(journal: &Path) -> io::Result<Option<PathBuf>> {
        let mut mark = journal.as_os_str().to_owned();
        mark.push(LONE_MARK);
        Ok(is_there(mark.as_ref())?.then(|| mark.into()))
    }

    pub(super) fn is_in_the_way_of(&self, command_hash: &str) -> io::Result<bool> {
        if !self.signatures()?.is_empty() {
            return Ok(true);
        }
        // An empty mark, or a link, is what `--fresh` makes of a signature that it could compare.
        let is_list = |it: fs::Metadata| it.is_file() && cutline_undo::link::read(&self.mark).is_err();
        if !own_status(&self.mark)?.is_some_and(is_list) {
            return Ok(false);
        }
        Ok(!String::from_utf8_lossy(&fs::read(&self.mark)?).lines().any(|it| it == command_hash))
    }

    /// Does nothing if the job is not in the command's way. One that is still running signs again at its next commit.
    pub(super) fn give_up(&self, command_hash: &str) -> io::Result<()> {
        if !self.is_in_the_way_of(command_hash)? {
            return Ok(());
        }
        let directory = fs::File::open(parent(&self.mark))?;
        let flags = cutline_private::OFlags::WRONLY
            | cutline_private::OFlags::CREATE
            | cutline_private::OFlags::APPEND;
        let mut mark =
            cutline_private::file_in(&directory, self.mark.file_name().unwrap_or_default().as_ref(), flags)?;
        // In one write, since all the machines of a cluster do this at once.
        mark.write_all(format!("{command_hash}\n").as_bytes())?;
        mark.sync_all().and_then(|()| Ok(cutline_private::sync_names(&directory)?))?;
        self.signatures()?.iter().try_for_each(|it| unless_absent(fs::remove_file(it)).map(drop))?;
        Ok(cutline_private::sync_names(directory)?)
    }

    fn signatures(&self) -> io::Result<Vec<PathBuf>> {
        let has_one_hash = |path: &PathBuf| {
            let hashes = path.file_name().and_then(|it| it.to_str()?.strip_prefix(SIGNATURE_PREFIX));
            hashes.is_some_and(|it| !it.contains('.'))
        };
        let found = match &self.lone_signature {
            Some(signature) => vec![signature.clone()],
            None => {
                let paths = fs::read_dir(parent(&self.mark))?.map(|it| Ok(it?.path()));
                paths.collect::<io::Result<Vec<_>>>()?.into_iter().filter(has_one_hash).collect()
            }
        };
        let mut earlier = Vec::new();
        for path in found {
            let Some(_) = own_status(&path)? else { continue };
            // A link that has gone meanwhile is no signature either.
            let is_current = match unless_absent(cutline_undo::link::read(&path)) {
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => false,
                text => text?.is_none_or(|it| it == Path::new(SIGNATURE_FORMAT)),
            };
            earlier.extend((!is_current).then_some(path));
        }
        Ok(earlier)
    }
}

/// `None` also for what another user has left in a directory that both use.
fn own_status(path: &Path) -> io::Result<Option<fs::Metadata>> {
    let status = unless_absent(path.symlink_metadata())?;
    Ok(status.filter(|it| cutline_private::check_owner(it.uid(), path).is_ok()))
}

#[cfg(test)]
mod tests {
    use crate::{Places, Unfinished};
    use cutline_protocol::JobId;
    use std::fs;

    #[test]
    fn one_that_ran_elsewhere_and_has_its_journal_beside_this_ones_is_left_alone() {
        let [working, home] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let places = Places {
            job: JobId(2),
            working_folder: working.path().into(),
            shared: vec![home.path().into()],
            ..Places::default()
        };
        let signature =
            places.find_shared_journal().unwrap().with_file_name(".cutline-1/serves.0123456789abcdef");
        fs::create_dir(signature.parent().unwrap()).and_then(|()| fs::write(&signature, "")).unwrap();
        assert!(Unfinished::look(&places).is_none());
        Unfinished::disown_all(&places, true);
        assert!(signature.exists() && !signature.starts_with(&working));
    }

    #[test]
    fn such_a_job_keeps_out_every_command_that_has_not_given_it_up() {
        for (signature, is_in_the_way) in [
            (".serves.mark", true),
            ("/serves.0123456789abcdef", true),
            ("/serves.0123456789abcdef.0123456789abcdef", false),
        ] {
            let (directory, old) = (tempfile::tempdir().unwrap(), JobId(1));
            let signature = directory.path().join(format!(".cutline-{old}{signature}"));
            fs::create_dir_all(signature.parent().unwrap()).and_then(|()| fs::write(&signature, "")).unwrap();
            let [cluster, local] = ["model", "other\0member"].map(|command| Places {
                job: JobId(2),
                command: command.into(),
                working_folder: directory.path().into(),
                shared: vec![".".into()],
                ..Places::default()
            });
            let refused = || {
                [&cluster, &local].map(|places| {
                    let objection = Unfinished::look(places).and_then(|it| it.objection(places));
                    assert_eq!(objection.is_some(), Unfinished::require_none(places).is_err());
                    objection.is_some()
                })
            };
            let is_marked = || Unfinished::find_mark_in(directory.path(), old).unwrap().is_some();
            Unfinished::disown_all(&cluster, false);
            assert_eq!((refused(), is_marked()), ([is_in_the_way; 2], false), "{signature:?}");
            Unfinished::disown_all(&cluster, true);
            assert_eq!((refused(), is_marked()), ([false, is_in_the_way], is_in_the_way), "{signature:?}");
            Unfinished::disown_all(&local, true);
            assert_eq!((refused(), is_marked()), ([false; 2], is_in_the_way), "{signature:?}");
        }
    }
}
