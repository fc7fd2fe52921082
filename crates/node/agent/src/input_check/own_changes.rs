//! Tells the changes that the job has made to its own inputs from those that somebody else has made.
//!
//! How the ranks have opened a file does not tell: they may have opened one for writing and only read it, or have
//! truncated one by its name. Nor does its name, which may be one of several. So this goes by the files' identities.

use super::files::Files;
use super::fingerprint::{Fingerprint, id_at};
use super::hashes;
use cutline_files::{DELIVERED, FileManager, Handling};
use cutline_protocol::Epoch;
use std::io;
use std::path::Path;

/// After the rollback to `epoch`: drops the inputs that the job has written or replaced, and follows those that it has only
/// renamed, linked or given another mode. `has_arrived` says that the block has come from another machine.
pub(super) fn discount(
    files: &mut Files,
    file_manager: &FileManager,
    epoch: Epoch,
    has_arrived: bool,
) -> io::Result<()> {
    let changed = files.changed();
    if changed.is_empty() {
        return Ok(());
    }
    let (handled, listed) = (file_manager.handled_files()?, file_manager.outputs_so_far()?);
    let handling = |path: &Path| handled.get(&id_at(path)?).copied();
    let look = |it: Fingerprint| (it.version.bytes, it.version.modified_ns as u64);
    let has_arrived_in_temporary = file_manager.has_arrived_in_temporary(epoch)?;
    for (path, then, was_changed_in_run) in changed {
        // The list of what the block wrote on its last machine has stayed there.
        let is_unknown = was_changed_in_run && has_arrived && file_manager.is_on_own_disk(&path);
        if is_unknown || file_manager.is_no_input(&path) {
            files.forget(&path);
        }
        let Some((now, real)) = Fingerprint::at(&path).zip(path.canonicalize().ok()) else { continue };
        // The job has put a whole directory there, which had this file in it when the next snapshot looked.
        let has_come_along = || {
            listed.get(&real).is_some_and(|all| all.contains(&look(now)) || !all.contains(&look(then)))
                && real.ancestors().skip(1).any(|it| handling(it).is_some())
        };
        let is_another = now.version.id != then.version.id;
        let is_own = match handling(&real) {
            Some(Handling::Written) => true,
            // The list of what the job wrote in `$TMPDIR` has gone with the last allocation.
            _ if was_changed_in_run && has_arrived_in_temporary(&real) => true,
            _ if !is_another => false,
            // A rollback may have made the input again.
            _ if look(now) == look(then) && hashes::is_same(&then, &path, now).is_ok_and(|it| it) => false,
            Some(Handling::Named) => true,
            None => has_come_along() || listed.get(&real).is_some_and(|it| it.contains(&DELIVERED)),
        };
        let is_from_piece = is_another
            && listed.contains_key(&real)
            && ((has_arrived && file_manager.is_on_own_disk(&real)) || has_arrived_in_temporary(&real));
        if then.is_rolled_back(&now, file_manager, &path, epoch) || (is_from_piece && then.hash.is_none()) {
            files.follow(&path, now);
        } else if is_own {
            files.forget(&path);
        } else {
            files.follow(&path, then.after_pin(file_manager, &path));
        }
    }
    Ok(())
}
