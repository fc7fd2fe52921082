//! Stops redone work if a file that the lost work has mapped may have been edited under that mapping.
//!
//! The agent does the same for the files that were mapped at the cut.

use super::super::kernel::borrow;
use super::super::known::Subject;
use super::super::process::{hooks, is_rank, page, settings};
use super::ends;
use crate::agent::{has_handled, is_any_output};
use crate::places::Domain;
use crate::read_counts::ENDS;
use cutline_protocol::Epoch;
use cutline_undo::identity::Status;
use cutline_undo::reads::{Fate, Kept, Limit, MappedInput, Read, directory_of};
use rustix::fd::RawFd;
use std::io;
use std::sync::atomic::Ordering::SeqCst;

/// Comes before `fd` is mapped. An error comes back negated.
pub(in super::super) fn handle_mapping(fd: RawFd, is_code: bool) -> isize {
    ends::with_input(fd, |it, Subject { file, .. }| {
        let Some((domain, real)) = it.place_of_input(fd, file)? else { return Ok(()) };
        if !it.mapped.contains(&file) {
            let status = Status::cached(borrow(fd))?;
            // A package manager links its libraries into each new environment, under running jobs.
            let is_code = is_code && status.links() > 1;
            let is_snapshot_open = page().newest_prepared.load(SeqCst) > page().newest_ended.load(SeqCst);
            let is_named = !is_code && Status::at(&real).is_ok_and(|it| it.inode() == status.inode());
            let read = Read {
                kept: Kept::MAPPED,
                is_own: true,
                is_unchanged: status.links() == 1 && !is_snapshot_open,
                directory: is_named.then(|| directory_of(&real)).flatten(),
                ..Read::of_file(&real.join(ENDS), &real, file, status)
            };
            it.append(domain, &read, (0, true, Limit::default()), &[])?;
            if !is_code && status.links() > 0 && ends::is_unchanged(domain, file)? {
                it.sync(domain)?;
            }
            it.mapped.insert(file);
        }
        Ok(())
    })
}

/// Comes before a rank goes on from a snapshot, or begins again. The lost work cannot have seen any later edit.
pub(in super::super) fn check_lost_mappings() -> io::Result<()> {
    let first = Epoch(page().reads.restored_epoch.load(SeqCst));
    for (domain, journal) in
        settings().layout.journals().filter(|_| is_rank() && settings().incarnation.0 > 1)
    {
        for (incarnation, epoch, read) in journal.lost_spans(settings().rank)? {
            let is_due = epoch >= first && incarnation >= settings().given_up_before;
            if read.kept != Kept::MAPPED || !is_due || settings().layout.excludes(&read.real) {
                continue;
            }
            // A restore puts the job's files on a machine's own disk in place again.
            let may_be_placed = domain != Domain::Shared;
            let is_explained = match journal.fate_of(&read.real, MappedInput::of(&read), !may_be_placed)? {
                Fate::Unedited => true,
                Fate::Written(now) => ends::is_own(&journal, read.file, now)?,
                Fate::Touched { may_be_by_pin } => {
                    journal.has_lately_handled(None, read.file)?
                        || ((may_be_by_pin || may_be_placed) && has_handled(&journal, read.file)?)
                }
                Fate::Gone(other) => {
                    journal.has_lately_handled(Some(&read.real), read.file)?
                        || other
                            .filter(|_| may_be_placed)
                            .map_or(Ok(false), |it| is_any_output(&journal, it))?
                }
            };
            if !is_explained {
                (hooks().doubt)(&format!(
                    "cannot redo lost work that had mapped {0}, and that file has grown, or may have been edited in place \
                     meanwhile; add --exclude {0} to have it read what is there, provided that the job does not write \
                     there, or start anew with --fresh",
                    read.real.display()
                ));
            }
        }
    }
    Ok(())
}
