//! The programs that a block's ranks have found along `PATH`.
//!
//! `PATH` itself differs from one login to the next. What matters is whether it would now lead to another program,
//! since restored ranks keep their old environment and would go on starting the old one.

use super::fingerprint::{Fingerprint, Hashing, open};
use cutline_files::RawPath;
use cutline_protocol::InputChange;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

const PROGRAMS_MAX: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Programs {
    found: BTreeSet<RawPath>,
    /// Since the last snapshot, by whatever means.
    #[serde(skip)]
    started: BTreeSet<PathBuf>,
}

impl Programs {
    pub(super) fn handle_start(&mut self, path: PathBuf) {
        if self.started.len() < PROGRAMS_MAX && !self.found.contains(&*path) {
            self.started.insert(path);
        }
    }

    pub(super) fn take_started(&mut self) -> BTreeSet<PathBuf> {
        std::mem::take(&mut self.started)
    }

    pub(super) fn extend(&mut self, found: Vec<RawPath>) {
        self.found.extend(found.into_iter().take(PROGRAMS_MAX.saturating_sub(self.found.len())));
    }

    /// With `accepts`, what has changed is reported this once.
    pub(super) fn compare(&mut self, accepts: bool) -> Vec<InputChange> {
        let mut changes = Vec::new();
        self.found.retain(|then| {
            let differs =
                |now: &PathBuf| *now != **then && hash(then).is_some_and(|it| Some(it) != hash(now));
            let Some(now) = search(then).filter(differs) else { return true };
            let description = format!("PATH leads to {} and no longer to {}", now.display(), then.display());
            changes.push(InputChange { description, unless_written: Vec::new() });
            !accepts
        });
        changes
    }
}

/// Those of the `started` programs to which this command's `PATH` leads. This waits for disks.
pub(super) fn found_along_path(started: BTreeSet<PathBuf>) -> Vec<RawPath> {
    started.iter().filter(|it| search(it).as_ref() == Some(*it)).map(RawPath::from).collect()
}

/// The first program along `PATH` that has the name of this one.
fn search(program: &Path) -> Option<PathBuf> {
    let (name, all) = (program.file_name()?, std::env::var_os("PATH")?);
    let is_program =
        |it: &PathBuf| it.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0);
    std::env::split_paths(&all).filter_map(|it| std::path::absolute(it.join(name)).ok()).find(is_program)
}

fn hash(path: &Path) -> Option<u128> {
    let file = open(path).ok()?;
    let bytes = Fingerprint::of(&file)?.version.bytes;
    Hashing::new(file, bytes).finish().ok()
}
