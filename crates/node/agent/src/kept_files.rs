//! Where a job keeps the copies of files that only the user may remove: files that were made again after a loss, and
//! bytes that a rollback took out without being sure that they were the job's.
//!
//! The place must outlive the node and the job, and lie outside the working directory, where scripts would take the copies.

use crate::archive_io::IoRequest;
use crate::{Config, say};
use cutline_protocol::JobId;
use cutline_protocol::moves::Moves;
use std::io;
use std::path::{Path, PathBuf};

/// In `--dir`, in the archive, and in the user's state directory.
pub const NAME: &str = "kept-files";

/// It is made with the first copy.
pub fn directory(config: &Config, job: JobId) -> PathBuf {
    config.kept_files.join(Moves::name_of(config.settings.moves.as_ref(), job).to_string())
}

/// Where the jobs' directories go unless the user says. A cluster's `--dir` dies with its machine, so it comes last.
pub fn default_place(dir: &Path, is_cluster: bool, archive: Option<&Path>) -> io::Result<PathBuf> {
    let is_writable = |it: &PathBuf| rustix::fs::access(it, rustix::fs::Access::WRITE_OK).is_ok();
    let home = || std::env::home_dir().filter(is_writable).map(|it| it.join(".local/state/cutline"));
    let given = [(!is_cluster).then(|| dir.into()), archive.map(std::path::absolute).transpose()?];
    let lasting = given.into_iter().chain(std::iter::once_with(home)).flatten();
    Ok(first_outside(lasting, &std::env::current_dir()?).unwrap_or(dir.into()).join(NAME))
}

/// Or else the first, as for a job that runs in the home directory. It goes by the names, since an archive may hang.
fn first_outside(places: impl Iterator<Item = PathBuf>, working: &Path) -> Option<PathBuf> {
    let mut places = places.peekable();
    let first = places.peek().cloned();
    places.find(|it| it.strip_prefix(working).ok().is_none_or(|below| below.starts_with(".."))).or(first)
}

/// The last message of a job that has kept anything.
pub fn announce(config: &Config, job: JobId) {
    let places = config.places(job, "");
    let second = places.second_kept_files();
    let has_first_any = match second {
        Some(_) => crate::archive_io::ask(IoRequest::HasEntries(places.kept_files.clone())).unwrap_or(false),
        None => has_entries(&places.kept_files),
    };
    for directory in
        has_first_any.then_some(places.kept_files).into_iter().chain(second.filter(|it| has_entries(it)))
    {
        say!(
            "cutline: {} has copies of files that a restore has touched; if a script took or changed output \
             meanwhile, compare its results with them, and then remove that directory",
            directory.display()
        );
    }
}

pub(crate) fn has_entries(directory: &Path) -> bool {
    std::fs::read_dir(directory).is_ok_and(|mut it| it.next().is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_inside_the_working_directory_is_the_last_resort() {
        let places = ["/run/.cutline", "/run/archive", "/run/../archive", "/home"].map(PathBuf::from);
        let among = |count| first_outside(places.iter().take(count).cloned(), "/run".as_ref());
        assert_eq!([among(4), among(2), among(0)], [Some(places[2].clone()), Some(places[0].clone()), None]);
    }
}
