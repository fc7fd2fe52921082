//! Has the kernel lead a moved job's old paths to its directory. No path that a program uses is ever translated.
//!
//! A path that the job has written down can be followed by any program, at any time. So while anything else has the old
//! name, the job is refused. Otherwise the name becomes a link to `.NAME.cutline/here`, which keeps other users from
//! taking it. That second link is there only while a command runs in the directory. At other times the name leads nowhere,
//! and neither `rm -r NAME/` nor a new experiment can reach the run by it. Only one copy at a time can make that link.
//!
//! If the user has made the directory `NAME.switch`, each copy makes the link in a mount namespace of its own, so that
//! they can run side by side. journal/old-names.md has the reasons.

use crate::refusal::Refusal;
use crate::run::start::identity::require_directory;
use anyhow::{Context, bail};
use cutline_files::Arrival;
use cutline_files::old_names::{Note, door_of};
use cutline_private::Missing;
use cutline_protocol::moves::Moves;
use cutline_undo::disk::{parent, unless_absent};
use cutline_undo::identity::{Status, hash_path, moved};
use rustix::mount::{MountFlags, mount};
use std::collections::BTreeSet;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};

const HERE: &str = "here";

pub(super) struct OldNames {
    root: PathBuf,
    paths: BTreeSet<String>,
    /// The names at which those paths end, each with whether it is to be led here in a namespace.
    ends: Vec<(PathBuf, bool)>,
}

impl OldNames {
    /// For the job with these `moves`, or a later one in `root`. Nothing is changed.
    pub(super) fn find(moves: Option<&Moves>, root: &Path, may_share: bool) -> anyhow::Result<Self> {
        let own = BTreeSet::from_iter(moves.into_iter().flat_map(Moves::former_paths).map(String::from));
        let note = Note::of(root);
        let paths = &own | &note.read().with_context(|| format!("cannot read {}", note.path.display()))?;
        let mut names = Self { root: root.into(), paths: paths.clone(), ends: Vec::new() };
        for path in paths {
            let Err(error) = names.add(path.as_ref(), may_share) else { continue };
            let Refusal { cause, hint, .. } = error.downcast().unwrap_or_else(|error| {
                Refusal::usage(format!("that name cannot be led here ({error:#})"), "have it set free")
            });
            bail!(match own.contains(&path) {
                true => Refusal::usage(format!("the job knows its directory as {path}, and {cause}"), hint),
                false => Refusal::usage(
                    format!("an earlier job knew this directory as {path}, and {cause}"),
                    format!("{hint}; or remove {}, if no file here has that path in it", note.path.display()),
                ),
            });
        }
        Ok(names)
    }

    /// Adds the names that the earlier jobs of the directory had, before it was moved.
    pub(super) fn inherit(mut self, arrival: &Arrival, may_share: bool) -> anyhow::Result<Self> {
        for path in Note::of(&arrival.list.root).read_about(arrival.list.root_identity())? {
            // A name that has been given to something else since is no reason to refuse this job.
            if self.add(path.as_ref(), may_share).is_ok() {
                self.paths.insert(path);
            }
        }
        Ok(self)
    }

    fn add(&mut self, path: &Path, may_share: bool) -> anyhow::Result<()> {
        let end = end_of(path, &self.root)?;
        if self.ends.iter().any(|(known, _)| *known == end)
            || (!is_reserved(&end) && self.is_reached_by(&end))
        {
            return Ok(());
        }
        let name = end.display();
        if !is_reserved(&end) && end.try_exists()? {
            let hint = match path.is_symlink() {
                true => "remove that link".into(),
                false => format!(
                    "rename it while no job runs there, as with `mv {name} {name}.0`, and for copies that run side by side, also `mkdir {name}.switch`"
                ),
            };
            bail!(Refusal::usage("that is another one", hint));
        }
        let (link, is_asked) = (
            door_of(&end).join(HERE),
            cutline_private::is_own_directory(&end.with_added_extension("switch")),
        );
        unless_absent(cutline_private::check_directory(&door_of(&end)))?;
        refresh(&link);
        let is_shared =
            is_asked && may_share && !self.is_reached_by(&link) && cutline_private::are_namespaces_allowed();
        if !is_shared && link.try_exists()? && !self.is_reached_by(&link) {
            bail!(in_use(&end));
        }
        self.ends.push((end, is_shared));
        Ok(())
    }

    fn is_reached_by(&self, path: &Path) -> bool {
        require_directory(&self.root, path).is_ok()
    }

    /// Whether the user means several copies to run.
    pub(super) fn are_shared(&self) -> bool {
        self.ends.iter().any(|(end, _)| end.with_added_extension("switch").exists())
    }

    /// Takes the names, which lead nowhere yet.
    pub(super) fn reserve(&self) -> anyhow::Result<()> {
        for (end, _) in &self.ends {
            reserve(end).map_err(|why| {
                let end = end.display();
                Refusal::usage(
                    format!("the job knows its directory as {end}, where no link can be made ({why})"),
                    format!("have {end} made a symbolic link to {}", self.root.display()),
                )
            })?;
        }
        let note = Note::of(&self.root);
        note.write(&self.paths).with_context(|| format!("cannot write {}", note.path.display()))
    }

    /// `job` is where the command's job is kept.
    pub(super) fn lead(self, job: &Path) -> anyhow::Result<Lease> {
        let of_root = format!("{:016x}.", hash_path(&self.root));
        let of_job = format!("{of_root}{:016x}.", hash_path(job));
        let own = format!("{of_job}{:016x}", RandomState::new().hash_one(()));
        let mut lease = Lease { root: self.root.clone(), doors: Vec::new(), of_root, of_job, own };
        let ends = |is_shared| self.ends.iter().filter(move |it| it.1 == is_shared).map(|it| &it.0);
        for end in ends(false) {
            if !lease
                .take(door_of(end))
                .with_context(|| format!("cannot write in {}", door_of(end).display()))?
            {
                let Refusal { cause, hint, .. } = in_use(end);
                bail!(Refusal::usage(
                    format!("the job knows its directory as {}, and {cause}", end.display()),
                    hint
                ));
            }
        }
        if ends(true).next().is_some() {
            cutline_private::enter_namespace(|| {
                ends(true).map(|it| door_of(it)).try_for_each(|door| {
                    mount("cutline", &door, "tmpfs", MountFlags::empty(), c"mode=700")?;
                    symlink(&self.root, door.join(HERE))
                })
            })
            .context("cannot make a mount namespace for this copy")?;
        }
        Ok(lease)
    }
}

/// Each command that needs a link leaves a mark beside it, and the last one to go removes the link.
pub(super) struct Lease {
    root: PathBuf,
    doors: Vec<PathBuf>,
    /// How the marks of the directory's commands begin, how those of this job's do, and this command's own.
    of_root: String,
    of_job: String,
    own: String,
}

impl Lease {
    pub(super) fn is_empty(&self) -> bool {
        self.doors.is_empty()
    }

    /// False if another copy has the link.
    fn take(&mut self, door: PathBuf) -> io::Result<bool> {
        let link = door.join(HERE);
        cutline_private::create_file(&door.join(&self.own))?;
        self.doors.push(door);
        // A command has been killed, and its directory has been moved or removed since.
        let is_stale = |target: PathBuf| {
            target != self.root && (target.is_symlink() || target.try_exists().is_ok_and(|it| !it))
        };
        if link.read_link().is_ok_and(is_stale) {
            unless_absent(fs::remove_file(&link))?;
        }
        match symlink(&self.root, &link) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                Ok(require_directory(&self.root, &link).is_ok())
            }
            made => made.map(|()| true),
        }
    }

    /// For a job that has stopped. Its commands that were killed have left their marks.
    pub(super) fn end_those_of_job(&self) {
        self.doors
            .iter()
            .flat_map(|door| marks(door, &self.of_job).unwrap_or_default())
            .for_each(|it| _ = fs::remove_file(it));
    }
}

/// If any of this fails, the name only goes on leading here.
impl Drop for Lease {
    fn drop(&mut self) {
        for door in &self.doors {
            let (link, is_unused) =
                (door.join(HERE), || marks(door, &self.of_root).is_ok_and(|it| it.is_empty()));
            let _ = fs::remove_file(door.join(&self.own));
            if is_unused()
                && link.read_link().is_ok_and(|it| it == self.root)
                && fs::remove_file(&link).is_ok()
                && !is_unused()
            {
                // Another command has come in that instant.
                let _ = symlink(&self.root, &link);
            }
        }
    }
}

/// A network client may remember what a name was before another machine changed it.
fn refresh(path: &Path) {
    Vec::from_iter(path.ancestors().skip(1)).into_iter().rev().for_each(|it| _ = Status::fresh(it));
}

fn marks(door: &Path, start: &str) -> io::Result<Vec<PathBuf>> {
    Status::fresh(door)?;
    let all = cutline_undo::disk::entries(door)?.into_iter().map(|it| it.path);
    Ok(all
        .filter(|it| it.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(start.as_bytes())))
        .collect())
}

fn in_use(end: &Path) -> Refusal {
    let (link, switch) = (door_of(end).join(HERE), end.with_added_extension("switch"));
    let holder = link.read_link().unwrap_or_default();
    let side_by_side = match switch.exists() {
        true => "copies can run side by side only where user namespaces are allowed, and not by ssh".into(),
        false => format!("for copies that run side by side, `mkdir {}`", switch.display()),
    };
    Refusal::usage(
        format!("the copy in {} is using that name", holder.display()),
        format!(
            "wait until it has stopped, or remove {} if it has been killed; {side_by_side}",
            link.display()
        ),
    )
}

/// It is relative, so that it outlasts a renaming of the directory above.
fn text_of_link(end: &Path) -> PathBuf {
    Path::new(door_of(end).file_name().unwrap_or_default()).join(HERE)
}

fn is_reserved(end: &Path) -> bool {
    end.read_link().is_ok_and(|it| it == text_of_link(end))
}

fn reserve(end: &Path) -> io::Result<()> {
    cutline_private::create_output_directory(parent(end))?;
    cutline_private::directory(&door_of(end), Missing::Create)?;
    match symlink(text_of_link(end), end) {
        // Another node may have been quicker, and so may another user.
        Err(error) if error.kind() == ErrorKind::AlreadyExists && is_reserved(end) => {
            cutline_private::check_owner(end.symlink_metadata()?.uid(), end)
        }
        made => made,
    }
}

/// Where the kernel would end up, even if nothing is there. No link is followed that a stranger may have made.
fn end_of(path: &Path, root: &Path) -> io::Result<PathBuf> {
    let mut path = path.to_path_buf();
    for _ in 0..cutline_undo::reads::LINKS_MAX {
        refresh(&path);
        let link = Vec::from_iter(path.ancestors()).into_iter().rev().find(|it| it.is_symlink());
        match link {
            Some(link) if link == path => cutline_private::check_owner(link.symlink_metadata()?.uid(), link)?,
            Some(above) => check_not_seized(above)?,
            None => {}
        }
        let Some(link) = link.filter(|it| *it != path || !is_reserved(it)) else {
            let above = parent(&path).canonicalize().unwrap_or_else(|_| parent(&path).into());
            let end = path.file_name().map_or_else(|| path.canonicalize(), |name| Ok(above.join(name)))?;
            return end
                .ancestors()
                .skip(1)
                .filter(|it| !root.starts_with(it))
                .try_for_each(check_not_seized)
                .map(|()| end.clone());
        };
        path = moved(&path, link, &link.with_file_name(link.read_link()?)).expect("it begins with the link");
    }
    Err(rustix::io::Errno::LOOP.into())
}

/// Whoever owns a directory can exchange what is in it. Where everybody can write, anybody may have taken a free name.
fn check_not_seized(directory: &Path) -> io::Result<()> {
    let Some(status) = unless_absent(directory.symlink_metadata())? else { return Ok(()) };
    let is_open = parent(directory).metadata()?.mode() & 0o002 != 0;
    if is_open { cutline_private::check_owner(status.uid(), directory) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::{PermissionsExt, lchown};

    /// B3543. Only root can stand in for another user.
    #[test]
    fn a_colleagues_link_is_followed_above_the_old_name_unless_anybody_could_have_made_it() {
        let folder = tempfile::tempdir().unwrap();
        let top = folder.path().canonicalize().unwrap();
        let (root, link) = (top.join("disk/control"), top.join("project"));
        fs::create_dir_all(&root).and_then(|()| symlink("disk", &link)).unwrap();
        if lchown(&link, Some(54_321), None).is_ok() {
            assert_eq!(end_of(&link.join("w"), &root).unwrap(), top.join("disk/w"));
            assert!(end_of(&link, &root).is_err());
            fs::set_permissions(&top, fs::Permissions::from_mode(0o777)).unwrap();
            assert!(end_of(&link.join("w"), &root).is_err());
        }
    }
}
