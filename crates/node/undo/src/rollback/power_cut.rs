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
use crate::record::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;

/// The files of the snapshot that the lost work has changed or renamed, and whose size or attributes it does not account for.
pub(super) fn changed_by_others(
    journal: &Journal,
    (names, ownership): (&Names, &Ownership),
    plans: &[Plan],
    missing: Missing,
) -> io::Result<BTreeSet<PathBuf>> {
    let (past, mut changed) = (&names.past, BTreeSet::new());
    if !ownership.has_lost_power() {
        return Ok(changed);
    }
    let (kinds, observed) = (ordered::read(&past.epochs)?, observed(past)?);
    let (has_kinds, kinds) = (kinds.is_some(), kinds.unwrap_or_default());
    let device = Status::at(&journal.directory.join("."))?.inode().0;
    let moved = BTreeSet::from_iter(past.all_names().filter_map(|(_, entry)| match entry {
        Entry::File(file) => Some(file),
        _ => None,
    }));
    let renamed = &moved & &names.tree.occupants.values().map(|it| it.id).collect();
    let is_due = |it: &&Plan| match past.epochs.iter().position(|epoch| epoch.has_record_of_write(it.id)) {
        // A later epoch's record may have a size that was never synced.
        Some(first) => has_kinds && first == 0,
        None => {
            renamed.contains(&it.id) && past.aliases.get(&it.id).is_some_and(|all| all.iter().eq([&it.id]))
        }
    };
    let plans = plans.iter().filter(|it| !it.wanted.is_empty()).filter(is_due);
    let mut receipts = BTreeMap::from_iter(plans.clone().map(|it| (it.id, Account::default())));
    log::read_into(&mut receipts, &log::epochs(journal)?, &past.successors)?;
    for plan in plans.filter(|it| !journal.excludes(&it.path(names))) {
        let look = || {
            let inode = Inode::expect(&plan.source_path(names)?, plan.id).ok()?;
            let is_ordered = inode.file_system.orders_metadata() && inode.glance.inode().0 == device;
            let status = inode.status().ok().filter(|it| is_ordered && it.is_regular())?;
            Some((status.size_bytes(), status.modified_ns(), Labels::of(inode.fd.as_fd()).ok()?))
        };
        let Some((size_bytes, modified_ns, now)) = look() else { continue };
        let (then, kinds) = (&plan.original().attributes, kinds.get(&plan.id).map_or(&[][..], |it| it));
        let is_resized = match size_bytes < then.size_bytes {
            // A file that has just come from the snapshot need not have reached the disk.
            true => missing == Missing::IsAnError,
            // Others may append to a log that the job has only held open since the cut.
            false if ownership.is_log(plan.id) && !observed.contains_key(&plan.id) => false,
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
        let is_edited = modified_ns > then.modified.as_ns()
            && receipts[&plan.id].is_empty()
            && !past.epochs.iter().any(|it| it.has_record_of_write(plan.id));
        if is_edited
            || (is_resized && !kinds.contains(&Kind::Erased))
            || !(is_now(Labels::new(then.mode, then.xattrs.as_ref())) || kinds.iter().any(explains))
        {
            changed.insert(plan.path(names));
        }
    }
    Ok(changed)
}
