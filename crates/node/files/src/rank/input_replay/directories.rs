//! Shows redone work the directories and the symbolic links that the lost work has seen, where the job has not changed them.

use super::super::process::settings;
use super::names::resolve;
use super::owners::{Owner, Owners, of_directory};
use super::{Answer, InputReplay, check_replay, stamp, stop, what_is_at};
use cutline_undo::disk::parent;
use cutline_undo::identity::{Inode, RawPath, Status, kernel_name};
use cutline_undo::reads::{Appearance, Kept, Lost, Own};
use rustix::fd::AsFd;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// For [`cutline_undo::reads::Read::target`].
pub(super) fn target_of(name: &Path, found: &Inode) -> Option<RawPath> {
    let target =
        found.glance.is_directory().then(|| kernel_name(found.fd.as_fd()))?.ok().filter(|it| it != name)?;
    let (domain, _) = resolve(&target.join("any")).ok()??;
    (!domain.travels() && !settings().layout.is_real_temporary(domain)).then(|| (&target).into())
}

impl InputReplay {
    fn lost_look(&mut self, key: &Path) -> io::Result<Option<Arc<Lost>>> {
        Ok(self.covering(key)?.filter(|it| it.entry.read.kept == Kept::Presence && !settings().is_begun_anew))
    }

    /// The directory to which `name` has led the lost work, if somebody has pointed a link on its way elsewhere since.
    pub(super) fn former_directory(&mut self, name: &Path, key: &Path) -> io::Result<Option<PathBuf>> {
        let Some(lost) = self.lost_look(key)? else { return Ok(None) };
        let (read, top) = (&lost.entry.read, parent(&lost.journal.directory));
        let Some(target) = &read.target else { return Ok(None) };
        let Some((now, _)) = what_is_at(name)?.filter(|it| it.0.id != read.file) else { return Ok(None) };
        let place = kernel_name(now.fd.as_fd())?;
        // The second means that the job's own directory has been moved.
        if place == **target || (place.starts_with(top) && !target.starts_with(top)) {
            return Ok(None);
        }
        let so_far = Own::so_far(&lost.journal, settings().incarnation)?;
        if Owners::read(&lost, &so_far)?.of_way(name)? != Owner::Other {
            return Ok(None);
        }
        if what_is_at(target)?.is_none_or(|it| it.0.id != read.file) {
            stop(name, "that link has been changed since, and its directory has gone");
        }
        check_replay(&lost, name, "changed")?;
        self.warn(name, || {
            format!(
                "{} has been pointed elsewhere; the repeated work still gets {}",
                name.display(),
                target.display()
            )
        });
        Ok(Some(target.to_path_buf()))
    }

    /// What `stat` has shown the lost work of a directory, or unless it `follows`, of a link, if somebody else has changed that.
    pub(super) fn former_appearance(
        &mut self,
        name: &Path,
        key: &Path,
        follows: bool,
    ) -> io::Result<Option<Appearance>> {
        let Some(lost) = self.lost_look(key)? else { return Ok(None) };
        let read = &lost.entry.read;
        let link = read.link.filter(|_| !follows);
        if link.is_none()
            && let Some(shown) = self.follow_time(name, &lost)?
        {
            return Ok(Some(shown));
        }
        let now = match link {
            Some(_) => Status::at(name).ok().filter(|it| it.kind().is_symlink()),
            None if read.is_own => None,
            None => what_is_at(name)?.filter(|it| it.0.id == read.file && it.1.is_directory()).map(|it| it.1),
        };
        let then = link.unwrap_or(read.appearance());
        let differs =
            |it: &Status| it.modified_ns() != then.modified_ns || (link.is_none() && it.mode() != then.mode);
        let Some(now) = now.filter(differs) else { return Ok(None) };
        let (key, version) = (key.join(follows.to_string()), (lost.entry.numbers.start, Some(stamp(now))));
        if self.answers.get(&key).is_none_or(|it| (it.0, it.1) != version) {
            let is_others = || match link {
                Some(_) => {
                    let so_far = Own::so_far(&lost.journal, settings().incarnation)?;
                    io::Result::Ok(Owners::read(&lost, &so_far)?.of_way(name)? == Owner::Other)
                }
                None => Ok(of_directory(&lost)? == Owner::Other),
            };
            let answer = if !lost.is_given_up() && is_others()? { Answer::Hidden } else { Answer::AsItIs };
            self.answers.insert(key.clone(), (version.0, version.1, answer));
        }
        Ok((self.answers[&key].2 == Answer::Hidden).then_some(then))
    }
}
