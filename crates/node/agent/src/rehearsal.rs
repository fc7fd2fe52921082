//! This node's share of the check before the job goes back to an older commit.

use crate::input_check;
use crate::supervisor::saving::FILES_PART;
use crate::worker::JobContext;
use cutline_protocol::{CopyPlace, Digest, PieceName, Rehearsal, RehearsalFault, Report};
use cutline_store::Store;
use std::path::PathBuf;

pub(crate) fn carry_out(job_context: &JobContext, rehearsal: &Rehearsal) {
    let outcome = check(job_context, rehearsal);
    // A copy that has failed is no longer claimed.
    job_context.storage.report_holdings();
    job_context.report(Report::Rehearsed(rehearsal.id, outcome));
}

/// The files come first, since they take the least time.
fn check(job_context: &JobContext, rehearsal: &Rehearsal) -> Result<(), RehearsalFault> {
    if rehearsal.checks_shared_files {
        finish_rollback(job_context, rehearsal);
    }
    if rehearsal.checks_own_files {
        job_context
            .file_manager
            .rehearse(rehearsal)
            .map_err(|reason| RehearsalFault { block: None, reason })?;
    }
    rehearsal.pieces.iter().try_for_each(|&(piece, place)| {
        let store = match place {
            CopyPlace::OwnStore => verify(job_context.storage.store.clone(), piece),
            CopyPlace::Archive => {
                verify_archived(job_context, piece).map_err(|it| format!("in the archive, {it}"))
            }
        };
        let store = store.map_err(|reason| RehearsalFault { block: Some(piece.0.block), reason })?;
        check_open_inputs(job_context, &store, piece, rehearsal)
            .and_then(|()| {
                if rehearsal.is_new_command { check_read_inputs(job_context, &store, piece) } else { Ok(()) }
            })
            .map_err(|reason| RehearsalFault { block: None, reason })
    })
}

/// The last restore may have been cut short, as when the newest commit has turned out to be damaged. The files that it has
/// left halfway would pass for taken. If it cannot be finished, the checks that follow say what is in the way.
fn finish_rollback(job_context: &JobContext, rehearsal: &Rehearsal) {
    let (file_manager, newest) = (&job_context.file_manager, rehearsal.newest);
    if file_manager.is_halfway_back(newest).unwrap_or(false)
        && let Err(error) = file_manager.rewind_shared(newest, rehearsal.incarnation)
    {
        tracing::warn!("the rollback to snapshot {newest} cannot be finished: {error}");
    }
    job_context.pass_on_notices();
}

fn check_read_inputs(
    job_context: &JobContext,
    store: &Store,
    piece: (PieceName, Digest),
) -> Result<(), String> {
    let config = &job_context.site.config;
    if config.accepts_changed_inputs {
        return Ok(());
    }
    let part = store.read(piece.0, piece.1, input_check::PART).map_err(std::io::Error::other);
    match part
        .and_then(|part| input_check::find_changed(config, &job_context.file_manager, piece.0.block, part))
    {
        Ok(None) => Ok(()),
        Ok(Some(changes)) => Err(format!(
            "it was computed from other inputs: {changes}; add --resume to go back with what the job had read"
        )),
        Err(error) => Err(format!("its inputs cannot be checked: {error}")),
    }
}

fn check_open_inputs(
    job_context: &JobContext,
    store: &Store,
    piece: (PieceName, Digest),
    rehearsal: &Rehearsal,
) -> Result<(), String> {
    let config = &job_context.site.config;
    let accepts_edits = config.accepts_changed_inputs && rehearsal.is_new_command;
    let (file_manager, block) = (&job_context.file_manager, piece.0.block);
    let part = |name| store.read(piece.0, piece.1, name).map_err(std::io::Error::other);
    let find =
        || match input_check::find_edited(file_manager, block, accepts_edits, part(input_check::PART)?)? {
            None if rehearsal.hosted.contains(&block) => input_check::find_false_copy(
                file_manager,
                block,
                (part(input_check::PART)?, part(FILES_PART)?),
                || read_newest_inputs(job_context, PieceName { snapshot: rehearsal.newest, block }),
            ),
            edited => Ok(edited.map(|it| (it, true))),
        };
    match find() {
        Ok(None) => Ok(()),
        Ok(Some((path, false))) => Err(format!(
            "the work since then has used {0}, and this machine has no true copy of that file; put one there, or see that \
             another is there and add --exclude {0}",
            path.display()
        )),
        Ok(Some((path, true))) => Err(format!(
            "the job had {0} open then, and that file has been changed or removed since; put that version back, or see \
             that another is there and add --exclude {0}",
            path.display()
        )),
        Err(error) => Err(format!("its inputs cannot be checked: {error}")),
    }
}

/// None if that piece is out of reach or damaged, which may be just why the job goes back.
fn read_newest_inputs(job_context: &JobContext, name: PieceName) -> Option<Vec<PathBuf>> {
    let read = |store: &Store| {
        let (_, digest) = store.pieces().into_iter().find(|it| it.0 == name)?;
        let part = |part| store.read(name, digest, part).ok();
        input_check::used_inputs(part(input_check::PART)?, part(FILES_PART)?).ok()
    };
    read(&job_context.storage.store).or_else(|| {
        let folder = job_context.site.config.archive.as_ref()?.store_of(job_context.job, name);
        read(&Store::open_to_read(&folder, job_context.job, &job_context.secret).ok()?)
    })
}

fn verify_archived(job_context: &JobContext, piece: (PieceName, Digest)) -> Result<Store, String> {
    let archive = job_context.site.config.archive.as_ref().ok_or("nothing can be read without --archive")?;
    let folder = archive.store_of(job_context.job, piece.0);
    let store = Store::open_to_read(&folder, job_context.job, &job_context.secret);
    verify(store.map_err(|error| error.to_string())?, piece)
}

fn verify(store: Store, piece @ (name, _): (PieceName, Digest)) -> Result<Store, String> {
    store.verify(name).map_err(|error| error.to_string())?;
    store
        .pieces()
        .contains(&piece)
        .then_some(store)
        .ok_or_else(|| format!("{name} is not the one that was committed"))
}
