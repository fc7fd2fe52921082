//! Inputs with several names (hard links), of which the job has renamed one.
//!
//! The other names are in no record, and on another disk they belong to that disk's own copy of the input. So that
//! copy is renamed too before the block's files are put there, and is written in place. Whatever the job has written
//! or will write then shows under every name.

use crate::identity::{Status, moved};
use crate::journal::record::Change;
use crate::journal::sync;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

/// By their present names.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Kin(BTreeMap<OsString, Input>);

#[derive(Clone, Serialize, Deserialize)]
struct Input {
    /// All that the job has called it. A disk that has had the block before may know it by any.
    names: BTreeSet<OsString>,
    is_changed: bool,
}

impl Kin {
    pub(super) fn has(&self, path: &Path) -> bool {
        self.0.contains_key(path.as_os_str())
    }

    /// For an input that is about to be renamed for the first time.
    pub(super) fn adopt(&mut self, path: PathBuf) {
        self.0.insert(path.clone().into(), Input { names: [path.into()].into(), is_changed: false });
    }

    /// Returns all the names that an input has had, if it was changed and is now removed.
    pub(super) fn take_in(&mut self, change: &Change) -> Vec<PathBuf> {
        match change {
            Change::Renamed { from, to, .. } => {
                let moves =
                    self.0.keys().filter_map(|old| Some((old.clone(), moved(old.as_ref(), from, to)?)));
                for (old, new) in Vec::from_iter(moves) {
                    let mut input = self.0.remove(&old).expect("it has just been listed");
                    input.names.insert(new.clone().into());
                    self.0.insert(new.into(), input);
                }
            }
            Change::Removed { path, .. } => {
                let forsaken = self.0.remove(path.as_os_str()).filter(|input| input.is_changed);
                return forsaken.into_iter().flat_map(|input| input.names).map(PathBuf::from).collect();
            }
            _ => {
                if let Some(input) = change.paths().next().and_then(|path| self.0.get_mut(path.as_os_str())) {
                    input.is_changed = true;
                }
            }
        }
        Vec::new()
    }

    /// Gives this disk's copies of the inputs that have `arrived` their present names. One for which that cannot be
    /// done is given up, if `excuse` allows. This can be interrupted and repeated.
    pub(super) fn rename_here(
        &mut self,
        arrived: &[PathBuf],
        excuse: impl Fn(&Path) -> io::Result<()>,
        permit: &dyn Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut moves = Vec::new();
        for name in arrived {
            let Some(input) = self.0.get(name.as_os_str()) else { continue };
            let found: Vec<PathBuf> =
                input.names.iter().map(PathBuf::from).filter(|it| has_twins(it)).collect();
            match &found[..] {
                [] => {}
                [copy] if make_way_to(name, permit)? => moves.push((copy.clone(), name)),
                [copy, ..] => excuse(copy).map(|()| _ = self.0.remove(name.as_os_str()))?,
            }
        }
        for (copy, name) in moves {
            permit().and_then(|()| fs::rename(copy, name))?;
            sync(name.parent().unwrap_or(name))?;
        }
        Ok(())
    }
}

/// False if something that the job has removed since is in the way.
fn make_way_to(path: &Path, permit: &dyn Fn() -> io::Result<()>) -> io::Result<bool> {
    let folder = path.parent().unwrap_or(path);
    let made = permit().map(|()| fs::create_dir_all(folder).and_then(|()| folder.canonicalize()))?;
    Ok(made.is_ok_and(|it| it == folder) && !path.is_dir())
}

fn has_twins(path: &Path) -> bool {
    Status::at(path).is_ok_and(|it| it.has_twins())
}
