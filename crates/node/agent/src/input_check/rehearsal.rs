//! What a new command would find changed if the job went back to an older snapshot, judged before the rollback.

use super::environment::Environment;
use super::fingerprint::{Fingerprint, id_at};
use super::{Saved, hashes, own_changes};
use crate::Config;
use cutline_files::{FileId, FileManager, Handling};
use cutline_protocol::{Block, Epoch, InputChange, InputCheck, describe_changed_inputs};
use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

/// Describes the changes for which the command would refuse the snapshot with this `part`.
pub(crate) fn find_changed(
    config: &Config,
    file_manager: &FileManager,
    block: Block,
    mut part: impl Read,
) -> io::Result<Option<String>> {
    let mut bytes = Vec::new();
    part.read_to_end(&mut bytes)?;
    let Saved { cut, environment, mut files, mut programs, mut standard_input, .. } =
        postcard::from_bytes(&bytes).map_err(io::Error::other)?;
    let (mut whereabouts, mut edited) = (Whereabouts::since(file_manager, cut), Vec::new());
    for (path, then, _) in files.changed() {
        if file_manager.may_roll_back(&path, id_at(&path), cut)? {
            let is_edited = !files.is_volatile(&path)
                && !file_manager.is_no_input(&path)
                && whereabouts.find_edited(&path, then)?.is_some();
            edited.extend(is_edited.then(|| format!("{} has been changed", path.display())));
            files.forget(&path);
        }
    }
    own_changes::discount(&mut files, file_manager, cut, !file_manager.has_run_here(block, cut)?)?;
    let now = Environment::now(config);
    let mut changes = environment.compare(&now);
    changes.extend(environment.compare_directories(&now, &files));
    changes.extend(files.compare(true, false));
    changes.extend(
        edited.into_iter().map(|description| InputChange { description, unless_written: Vec::new() }),
    );
    changes.extend(programs.compare(false));
    let input = standard_input.compare(&config.layout.input_spool(), true, false)?;
    let describe =
        |what| InputChange { description: format!("its standard input {what}"), unless_written: Vec::new() };
    changes.extend(input.map(describe));
    Ok(describe_changed_inputs(
        [&InputCheck { changes, written: files.written(), ..InputCheck::default() }].into_iter(),
    ))
}

/// Finds the inputs that the job has renamed, linked or removed since a cut. A rollback leaves their bytes as they are now.
pub(super) struct Whereabouts<'a> {
    file_manager: &'a FileManager,
    cut: Epoch,
    /// Most rehearsals need none, and it takes a reading of the journals.
    known: Option<Known>,
}

struct Known {
    /// By the id in a file's version.
    pins: BTreeMap<u64, PathBuf>,
    former_ways: Vec<PathBuf>,
    handled: BTreeMap<FileId, Handling>,
}

impl<'a> Whereabouts<'a> {
    pub(super) fn since(file_manager: &'a FileManager, cut: Epoch) -> Self {
        Self { file_manager, cut, known: None }
    }

    /// Where the input that was like `then` at `path` is now, if somebody other than the job has written to it.
    pub(super) fn find_edited(&mut self, path: &Path, then: Fingerprint) -> io::Result<Option<PathBuf>> {
        let (file_manager, cut) = (self.file_manager, self.cut);
        let known = match &mut self.known {
            Some(known) => known,
            unknown => {
                let (pins, former_ways) = file_manager.whereabouts_since(cut)?;
                let pins =
                    pins.into_iter().filter_map(|it| Some((Fingerprint::at(&it)?.version.id, it))).collect();
                unknown.insert(Known { pins, former_ways, handled: file_manager.handled_files()? })
            }
        };
        let tails = || path.ancestors().filter_map(|it| path.strip_prefix(it).ok());
        let below = known
            .former_ways
            .iter()
            .flat_map(|top| tails().map(|tail| top.components().chain(tail.components()).collect()));
        // One that has a record and is not among the pins is one that the job has written.
        let has_no_record = |it: &PathBuf| {
            id_at(it)
                .is_some_and(|id| file_manager.changed_since(cut, &[id].into()).is_ok_and(|it| it.is_empty()))
        };
        let mut places =
            known.pins.get(&then.version.id).cloned().into_iter().chain(below.filter(has_no_record));
        let very_file =
            |it: PathBuf| Some((Fingerprint::at(&it).filter(|now| now.version.id == then.version.id)?, it));
        let Some((now, place)) = places.find_map(very_file) else { return Ok(None) };
        let is_written = id_at(&place).is_some_and(|id| known.handled.get(&id) == Some(&Handling::Written));
        // The job itself has moved its time of change.
        let is_same = match then.hash {
            Some(_) => hashes::is_same(&then, &place, now)?,
            None => now.version == then.version,
        };
        Ok((!is_written && !is_same).then_some(place))
    }
}
