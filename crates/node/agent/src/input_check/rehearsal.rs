//! What a new command would find changed if the job went back to an older snapshot, judged before the rollback.

use super::environment::Environment;
use super::fingerprint::id_at;
use super::{Saved, own_changes};
use crate::Config;
use cutline_files::FileManager;
use cutline_protocol::{InputChange, InputCheck, describe_changed_inputs};
use std::io::{self, Read};

/// Describes the changes for which the command would refuse the snapshot with this `part`.
pub(crate) fn find_changed(
    config: &Config,
    file_manager: &FileManager,
    mut part: impl Read,
) -> io::Result<Option<String>> {
    let mut bytes = Vec::new();
    part.read_to_end(&mut bytes)?;
    let Saved { cut, environment, mut files, mut programs, mut standard_input, .. } =
        postcard::from_bytes(&bytes).map_err(io::Error::other)?;
    for (path, ..) in files.changed() {
        // This machine need not be the block's.
        if file_manager.may_roll_back(&path, id_at(&path), cut)? || file_manager.is_on_own_disk(&path) {
            files.forget(&path);
        }
    }
    own_changes::discount(&mut files, file_manager, cut, false)?;
    let now = Environment::now(config);
    let mut changes = environment.compare(&now);
    changes.extend(environment.compare_directories(&now, &files));
    changes.extend(files.compare(true, false));
    changes.extend(programs.compare(false));
    let input = standard_input.compare(&config.layout.input_spool(), true, false)?;
    let describe =
        |what| InputChange { description: format!("its standard input {what}"), unless_written: Vec::new() };
    changes.extend(input.map(describe));
    Ok(describe_changed_inputs(
        [&InputCheck { changes, written: files.written(), ..InputCheck::default() }].into_iter(),
    ))
}
