//! Keeps the copies of a job from taking what another has left in a `--dir` for their own. They all have one number.

use super::State;
use crate::dir_lock::DirLock;
use crate::refusal::Refusal;
use crate::run::folder;
use crate::run::start::identity::require_directory;
use anyhow::{Context, bail};
use cutline_agent::{Layout, ended, records};
use cutline_files::Arrival;
use cutline_protocol::Record;
use cutline_protocol::moves::Moves;
use std::io::{self, Write};
use std::path::Path;

/// Whose ledger it is that lies in `--dir`, for the job in the archive.
#[derive(Debug, PartialEq)]
enum Owner {
    /// This run's, or that of a job with another number. The start decision sees to both.
    Usual,
    /// This run's, from before a move.
    FormerSelf,
    /// That of another copy, which has no more use for it.
    Nobody,
    OtherCopy,
}

impl State {
    /// Empties `--dir` of what only looks like the archive's job, which is then resumed from there.
    pub(super) fn release_directory(&self, root: &Path, is_only: bool) -> anyhow::Result<()> {
        let Some(layout) = self.layout.as_ref().filter(|_| self.archive.is_some()) else { return Ok(()) };
        let is_in_root = |it: &Record| {
            it.working_directory.as_ref().is_some_and(|it| require_directory(root, it.as_ref()).is_ok())
        };
        let Some(note) = self.record().filter(is_in_root) else { return Ok(()) };
        let unwritable = || format!("cannot write in {}", layout.0.display());
        let look = || {
            let here = records::newest_on_disk(layout).ok().flatten();
            here.map_or(Ok(Owner::Usual), |here| find_owner(layout, (&here, &note), root, is_only))
        };
        let has_other_end = || !note.is_over() && ended::has_other_copy(layout, &note).unwrap_or(false);
        let is_own = look()? == Owner::Usual;
        if is_own && !has_other_end() {
            return Ok(());
        }
        let _lock = DirLock::take(layout)?;
        match look()? {
            Owner::Usual => Ok(()),
            Owner::FormerSelf => {
                // The directories and the ports of hosts that ssh reaches follow from the second and the third.
                let stale = [layout.config(), layout.hosts_name(), layout.local_key()];
                stale
                    .iter()
                    .try_for_each(|it| folder::remove(it))
                    .and_then(|()| records::forget_ledger(layout))
            }
            Owner::Nobody => {
                let stale = [layout.exit_code_pending(), layout.exit_code_returned(), layout.hosts_name()];
                stale.iter().try_for_each(|it| folder::remove(it)).and_then(|()| folder::remove_job(layout))
            }
            Owner::OtherCopy => bail!(Refusal::usage(
                format!("{} belongs to another copy of this job, which has not finished", layout.0.display()),
                "give each copy its own --dir; an empty one will do",
            )),
        }
        .with_context(unwritable)?;
        has_other_end()
            .then(|| ended::forget(layout, note.job))
            .transpose()
            .map(drop)
            .with_context(unwritable)
    }
}

/// `here` is the record in `--dir`, and `note` that in the archive of the job in `root`.
fn find_owner(
    layout: &Layout,
    (here, note): (&Record, &Record),
    root: &Path,
    is_only: bool,
) -> anyhow::Result<Owner> {
    let name = |it: &Record| Moves::name_of(it.moves.as_ref(), it.job);
    let was_in_root = here.working_directory.as_ref().is_none_or(|it| Path::new(it) == root);
    if here.job != note.job {
        // A later job of one copy counts that number among the finished ones.
        let is_misjudged = note.earlier_job(here.job).is_some()
            && !here.is_over()
            && here.working_directory != note.working_directory;
        return Ok(if is_misjudged && !was_in_root { Owner::OtherCopy } else { Owner::Usual });
    }
    if here.moves == note.moves || (here.is_over() && note.is_over()) {
        return Ok(Owner::Usual);
    }
    let homes = |it: &Record| it.moves.clone().map(|it| it.homes).unwrap_or_default();
    let is_ancestor = homes(note).starts_with(&homes(here));
    let has_come_along =
        layout.find_config()?.is_some_and(|it| require_directory(&layout.0, &it.layout.0).is_err())
            && !Arrival::is_in_other_run(&layout.0.canonicalize()?, root, name(here));
    let is_saved = here.is_suspended && here.is_archived();
    let is_inside = layout.0.canonicalize()?.starts_with(root);
    Ok(match () {
        () if here.is_over() => Owner::Nobody,
        // The archive is the older of the two, which the start decision refuses.
        () if was_in_root && homes(here).starts_with(&homes(note)) && name(here) == name(note) => {
            Owner::Usual
        }
        () if is_ancestor
            && (name(here) == name(note)
                || has_come_along
                || is_inside
                || (is_saved && (is_only || was_in_root))) =>
        {
            Owner::FormerSelf
        }
        () if was_in_root && is_saved => Owner::Nobody,
        () => Owner::OtherCopy,
    })
}

/// The folders on hosts that ssh reaches follow from a name in `--dir`. A copy of that directory must draw another.
pub(crate) fn disown_hosts_of_original(layout: &Layout) -> io::Result<()> {
    let real = layout.0.canonicalize()?;
    let id = cutline_undo::identity::Inode::open(&real)?.ok_or(io::ErrorKind::NotFound)?.id.to_string();
    let (path, home) = (real.to_string_lossy(), layout.hosts_home());
    let noted = cutline_undo::disk::unless_absent(cutline_private::read_file(&home))?.unwrap_or_default();
    let noted = String::from_utf8_lossy(&noted);
    // With the key, the hosts may have a job. A backup that is put back at its path, or an earlier release's directory, keeps that.
    let is_own = match noted.split_once(' ') {
        Some((then, _)) if then == id => true,
        then => layout.local_key().exists() && then.is_none_or(|(_, then)| then == path),
    };
    if !is_own {
        [layout.hosts_name(), layout.local_key()].iter().try_for_each(|it| folder::remove(it))?;
    }
    let text = format!("{id} {path}");
    if noted != text {
        let draft = home.with_added_extension("new");
        let mut file = cutline_private::create_file(&draft)?;
        file.write_all(text.as_bytes()).and_then(|()| file.sync_data())?;
        std::fs::rename(draft, home)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_copied_directory_gives_up_its_folders_on_the_hosts() {
        let top = tempfile::tempdir().unwrap();
        let [first, copy, renamed] = ["first", "copy", "renamed"].map(|it| Layout(top.path().join(it)));
        cutline_private::create_file(&first.local_key())
            .and(cutline_private::create_file(&first.hosts_name()))
            .unwrap();
        disown_hosts_of_original(&first).unwrap();
        assert!(
            std::process::Command::new("cp").arg("-a").args([&first.0, &copy.0]).status().unwrap().success()
        );
        std::fs::rename(&first.0, &renamed.0).unwrap();
        for (layout, keeps) in [(copy, false), (renamed, true)] {
            disown_hosts_of_original(&layout).unwrap();
            assert_eq!([layout.hosts_name(), layout.local_key()].map(|it| it.exists()), [keeps; 2]);
        }
    }
}
