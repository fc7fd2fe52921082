//! Carries out the plans: many at once where the files have nothing to do with each other, and the rest in turn.

use super::files::{Plan, Repair, keep_theirs};
use super::has_lost_its_last_pin;
use super::names::Names;
use super::verdict::Verdict;
use crate::identity::FileId;
use crate::tree::Occupant;
use crate::{RollbackError, parallel};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

/// How far one plan has been carried out.
enum Progress {
    None,
    Repaired(Repair),
    /// It has its only name.
    Done,
}

/// Restores each file and gives it its names, once the directories are in place. Returns a path to each.
pub(super) fn carry_out(
    names: &mut Names,
    plans: &[Plan],
    verdicts: &BTreeMap<FileId, Verdict>,
    is_own: impl Fn(Occupant) -> bool + Sync,
) -> Result<BTreeSet<PathBuf>, RollbackError> {
    let verdict = |plan: &Plan| verdicts.get(&plan.id).unwrap_or(&Verdict::Own);
    let mut apart = find_apart(names, plans);
    if parallel::thread_count(apart.len()) == 1 {
        apart.clear();
    }
    names.add_temporaries(&Vec::from_iter(apart.iter().filter_map(|it| it.temporary(names))))?;
    for plan in &apart {
        if names.tree.occupants.get(&plan.wanted[0]).is_none_or(|it| it.id != plan.id) {
            names.open_up(plan.wanted[0].directory)?;
        }
    }
    let begun = parallel::change(&apart, |plan| begin(names, plan, verdict(plan), &is_own))?;
    let mut begun = BTreeMap::from_iter(apart.iter().map(|it| it.id).zip(begun));
    let mut restored = BTreeSet::new();
    for plan in plans {
        let progress = begun.remove(&plan.id).unwrap_or(Progress::None);
        match finish(names, (plan, progress), verdict(plan), &is_own) {
            Err(error) if has_lost_its_last_pin(plan, &error) => {}
            path => drop(restored.insert(path?)),
        }
    }
    Ok(restored)
}

/// Those with one name, which no other plan has to read, take away or give.
fn find_apart<'a>(names: &Names, plans: &'a [Plan]) -> Vec<&'a Plan> {
    let planned = BTreeSet::from_iter(plans.iter().map(|it| it.id));
    let (mut name_counts, mut wanted_counts) = (BTreeMap::<_, u32>::new(), BTreeMap::<_, u32>::new());
    names.tree.occupants.values().for_each(|it| *name_counts.entry(it.id).or_default() += 1);
    plans.iter().flat_map(|it| &it.wanted).for_each(|it| *wanted_counts.entry(it).or_default() += 1);
    let is_apart = |plan: &&Plan| {
        let [name] = &plan.wanted[..] else { return false };
        let is_free_to_use = match names.tree.occupants.get(name).map(|it| it.id) {
            Some(file) if file == plan.id => name_counts[&file] == 1,
            Some(file) if planned.contains(&file) || name_counts[&file] > 1 => false,
            _ => !name_counts.contains_key(&plan.id),
        };
        is_free_to_use && wanted_counts[name] == 1 && plan.has_steady_source(names)
    };
    plans.iter().filter(is_apart).collect()
}

/// Goes as far as it can without changing what the rollback knows of the directories.
fn begin(
    names: &Names,
    plan: &Plan,
    verdict: &Verdict,
    is_own: impl Fn(Occupant) -> bool,
) -> Result<Progress, RollbackError> {
    let (repair, name) = (plan.bring_back(names, verdict)?, &plan.wanted[0]);
    let Repair::Done(source, id) = &repair else { return Ok(Progress::Repaired(repair)) };
    let is_plain = |occupant: Option<Occupant>| {
        let is_in_the_way = |it: Occupant| {
            !names.is_deleted(name, it, &is_own)
                || names.tree.occupants.get(name).is_none_or(|then| then.id != it.id)
        };
        occupant.is_some_and(|it| it.id == *id)
            || (names.changed.contains(&name.directory) && !occupant.is_some_and(is_in_the_way))
    };
    if !is_plain(names.occupant(name)?) {
        return Ok(Progress::Repaired(repair));
    }
    plan.announce(names, name, (source, *id))?;
    let occupant = names.occupant(name)?;
    if !is_plain(occupant) {
        return Ok(Progress::Repaired(repair));
    }
    let other = occupant.filter(|it| it.id != *id);
    other.map_or(Ok(()), |it| names.delete(name, it.id))?;
    plan.give_name(names, (name, occupant.is_none() || other.is_some()), (source, *id))
        .map(|()| Progress::Done)
}

fn finish(
    names: &mut Names,
    (plan, progress): (&Plan, Progress),
    verdict: &Verdict,
    is_own: impl Fn(Occupant) -> bool,
) -> Result<PathBuf, RollbackError> {
    let repair = match progress {
        Progress::Done => {
            names.notices.extend(plan.notice());
            return Ok(names.tree.path_of(&plan.wanted[0]));
        }
        Progress::Repaired(repair) => repair,
        Progress::None => {
            names.add_temporaries(plan.temporary(names).as_slice())?;
            plan.bring_back(names, verdict)?
        }
    };
    let (source, id) = match repair {
        Repair::Done(source, id) => (source, id),
        Repair::OfSharedLog(source, verdict) => {
            keep_theirs(names, plan.id, &source, plan.wanted.first(), &verdict).map(|()| (source, plan.id))?
        }
    };
    let notices_before = names.notices.len();
    for name in &plan.wanted {
        plan.announce(names, name, (&source, id))?;
        let lacks_it = names.occupant(name)?.is_none_or(|it| it.id != id);
        if lacks_it {
            names.clear(name, &is_own).and_then(|()| names.open_up(name.directory))?;
        }
        plan.give_name(names, (name, lacks_it), (&source, id))?;
    }
    if names.notices.len() == notices_before {
        names.notices.extend(plan.notice());
    }
    Ok(plan.wanted.first().map_or(source, |name| names.tree.path_of(name)))
}
