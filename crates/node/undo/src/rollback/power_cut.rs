//! The part of the [audit](super::audit) that needs no notes, for after a power cut. See [`crate::ordered`].

use super::files::Plan;
use super::names::Names;
use super::{Missing, Ownership};
use crate::attributes::Labels;
use crate::identity::{Inode, Status};
use crate::journal::Journal;
use crate::ordered::{self, Kind};
use crate::reads::observed::observed;
use crate::receipts::{Account, log};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;

/// The files of the snapshot that the lost work has changed, and whose size or attributes it does not account for.
pub(super) fn changed_by_others(
    journal: &Journal,
    (names, ownership): (&Names, &Ownership),
    plans: &[Plan],
    missing: Missing,
) -> io::Result<BTreeSet<PathBuf>> {
    let (past, mut changed) = (&names.past, BTreeSet::new());
    let kinds = if ownership.has_lost_power() { ordered::read(&past.epochs)? } else { None };
    let Some(kinds) = kinds else { return Ok(changed) };
    let (observed, device) = (observed(past)?, Status::at(&journal.directory.join("."))?.inode().0);
    // A later epoch's record may have a size that was never synced.
    let plans = plans.iter().filter(|it| !it.wanted.is_empty() && past.epochs[0].has_record_of_write(it.id));
    let mut receipts = BTreeMap::from_iter(plans.clone().map(|it| (it.id, Account::default())));
    log::read_into(&mut receipts, &log::epochs(journal)?, &past.successors)?;
    for plan in plans.filter(|it| !journal.excludes(&it.path(names))) {
        let look = || {
            let inode = Inode::expect(&plan.source_path(names)?, plan.id).ok()?;
            let is_ordered = inode.file_system.orders_metadata() && inode.glance.inode().0 == device;
            let status = inode.status().ok().filter(|it| is_ordered && it.is_regular())?;
            Some((status.size_bytes(), Labels::of(inode.fd.as_fd()).ok()?))
        };
        let Some((size_bytes, now)) = look() else { continue };
        let (then, kinds) = (&plan.original().attributes, kinds.get(&plan.id).map_or(&[][..], |it| it));
        let is_resized = match size_bytes < then.size_bytes {
            // A file that has just come from the snapshot need not have reached the disk.
            true => missing == Missing::IsAnError,
            // A write that has straddled the cut has its receipt before it.
            false => {
                !kinds.contains(&Kind::Lengthened)
                    && !receipts[&plan.id].explains_size(then.size_bytes, size_bytes)
            }
        };
        // cutline itself lets the owner read and write for a moment, to open a file.
        let counted = if observed.contains_key(&plan.id) { 0o177 } else { 0o100 };
        let is_now = |it: Labels| {
            (it.permissions ^ now.permissions) & counted == 0
                && it.xattrs.zip(now.xattrs).is_none_or(|(one, other)| one == other)
        };
        let explains =
            |it: &Kind| matches!(it, Kind::Relabelling(_)) || matches!(it, Kind::Labels(it) if is_now(*it));
        if (is_resized && !kinds.contains(&Kind::Erased))
            || !(is_now(Labels::new(then.mode, then.xattrs.as_ref())) || kinds.iter().any(explains))
        {
            changed.insert(plan.path(names));
        }
    }
    Ok(changed)
}
