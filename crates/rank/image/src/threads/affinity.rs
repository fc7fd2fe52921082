//! Where a bound thread runs after a restore.

use rustix::thread::CpuSet;

fn members(set: CpuSet) -> impl Iterator<Item = usize> + Clone {
    (0..CpuSet::MAX_CPU).filter(move |&cpu| set.is_set(cpu))
}

fn set_of(cpus: impl Iterator<Item = usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cpus.for_each(|cpu| set.set(cpu));
    set
}

/// The processors for a thread that had `own`, if its rank had `before` and has `now`. Programs count them, so they are
/// as many as they were, if the rank has so many.
pub(super) fn after_move(own: CpuSet, before: CpuSet, now: CpuSet) -> CpuSet {
    let lies_in = |set: CpuSet| members(own).all(|cpu| set.is_set(cpu));
    if !lies_in(before) {
        own
    } else if before.count() == now.count() {
        set_of(members(before).zip(members(now)).filter(|&(old, _)| own.is_set(old)).map(|(_, new)| new))
    } else if lies_in(now) {
        own
    } else {
        let place = members(before).take_while(|&cpu| !own.is_set(cpu)).count();
        set_of(members(now).cycle().skip(place).take(own.count() as usize))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_thread_keeps_as_many_processors_as_it_had() {
        let moved = |sets: [&[usize]; 3]| {
            let [own, before, now] = sets.map(|it| set_of(it.iter().copied()));
            Vec::from_iter(members(after_move(own, before, now)))
        };
        assert_eq!(moved([&[1], &[0, 1], &[4, 5]]), [5]);
        assert_eq!(moved([&[1], &[0, 1], &[1, 2, 3]]), [1]);
        assert_eq!(moved([&[9], &[0, 1], &[4, 5]]), [9]);
        assert_eq!(moved([&[2, 3], &[0, 1, 2, 3], &[4, 5, 6]]), [4, 6]);
        assert_eq!(moved([&[1, 2], &[0, 1, 2], &[4]]), [4]);
    }
}
