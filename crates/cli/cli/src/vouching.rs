//! Before a script is told that some work is final, no earlier commit may be on offer to `--from`.
//!
//! The one that is kept for fear of a deadlock cannot simply be waited out, since the job may be waiting for that script.
//! Nor should the archive's history hold every script up for hours. So the ledger gives them up.
//! A later allocation knows only the archive, whose note may lag, so that gets a mark.

use crate::job::Job;
use anyhow::Context;
use cutline_agent::Archive;
use cutline_agent::control_socket::Request;
use cutline_protocol::{Epoch, JobId, Stage, Then, UserRequest};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::Duration;

const MARK: &str = ".vouched-";
const POLL_DELAY: Duration = Duration::from_millis(20);

/// The request that the settled point pass `snapshot`.
pub(crate) fn request(snapshot: Epoch) -> Request {
    Request::UserRequest(UserRequest { after: snapshot, then: Then::Vouch })
}

/// Returns whether the ledger's settled point has reached the oldest restore point that `job` shows. Only a job whose
/// ranks run can grant that.
pub(crate) fn vouch_in_ledger(job: &Job) -> bool {
    let point = job.record.oldest_restore_point();
    while let Some(now) = job.nodes.ask(&request(Epoch(point.0.saturating_sub(1)))) {
        if (now.record.job, now.record.incarnation) != (job.record.job, job.record.incarnation) {
            break;
        }
        if now.record.settled_point() >= point {
            return true;
        }
        if now.orders.stage != Stage::Run || now.record.oldest_restore_point() < point {
            break;
        }
        std::thread::sleep(POLL_DELAY);
    }
    false
}

/// Keeps a later allocation from going back to a snapshot before `point`.
pub(crate) fn vouch_in_archive(archive: Option<Archive>, job: JobId, point: Epoch) -> anyhow::Result<()> {
    let Some(archive) = archive.filter(|_| point > Epoch(0)) else { return Ok(()) };
    let is_harmless = |note: cutline_protocol::Record| note.job == job && note.oldest_kept() >= point;
    // Its writer may not have synced it yet.
    let is_durable = || cutline_private::sync_directory(&archive.0).is_ok();
    if archive.newest_note().is_ok_and(|note| note.is_some_and(is_harmless)) && is_durable() {
        return Ok(());
    }
    let directory = archive.logs_of(job);
    let mark = || {
        // It is not to be made below the point of a lost mount.
        archive.0.metadata()?;
        cutline_private::create_file(&directory.join(format!("{MARK}{point}")))?;
        cutline_private::sync_directory(&directory)?;
        // One that stays does no harm.
        marks(&archive, job)?
            .iter()
            .filter(|(it, _)| *it < point)
            .for_each(|(_, path)| _ = fs::remove_file(path));
        io::Result::Ok(())
    };
    mark().with_context(|| {
        format!("nothing is final until {} can be written; ask again then", directory.display())
    })
}

/// The highest point that has been given to [`vouch_in_archive`].
pub(crate) fn vouched_in(archive: &Archive, job: JobId) -> anyhow::Result<Epoch> {
    let marks = marks(archive, job).with_context(|| format!("cannot read {}", archive.0.display()))?;
    Ok(marks.into_iter().map(|(point, _)| point).max().unwrap_or_default())
}

fn marks(archive: &Archive, job: JobId) -> io::Result<Vec<(Epoch, PathBuf)>> {
    let entries = match fs::read_dir(archive.logs_of(job)) {
        Err(absent) if matches!(absent.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Vec::new(),
        entries => entries?.collect::<io::Result<_>>()?,
    };
    let point = |it: &fs::DirEntry| it.file_name().to_str()?.strip_prefix(MARK)?.parse().ok().map(Epoch);
    Ok(entries.iter().filter_map(|it| Some((point(it)?, it.path()))).collect())
}
