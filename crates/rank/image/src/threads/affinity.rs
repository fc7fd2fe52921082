//! Where a thread is bound once its rank has moved. The program goes on naming the processors that it had.

use crate::continuity::addressed::about_thread;
use crate::kernel;
use cutline_guest::CriticalSection;
use cutline_guest::detour::Arguments;
use rustix::thread::{CpuSet, Pid, sched_getaffinity};
use std::sync::RwLock;

/// Written only at the start and in a restore, and read behind a shield, so nobody ever waits for it.
static MOVES: RwLock<Option<Moves>> = RwLock::new(None);

/// The rank's processors.
#[derive(Default)]
struct Moves {
    /// Oldest first, since a runtime learns them when it starts.
    earlier: Vec<CpuSet>,
    now: CpuSet,
}

fn members(set: CpuSet) -> impl Iterator<Item = usize> {
    (0..CpuSet::MAX_CPU).filter(move |&cpu| set.is_set(cpu))
}

fn set_of(cpus: impl Iterator<Item = usize>) -> CpuSet {
    let mut set = CpuSet::new();
    cpus.for_each(|cpu| set.set(cpu));
    set
}

fn lies_in(part: CpuSet, whole: CpuSet) -> bool {
    members(part).all(|cpu| whole.is_set(cpu))
}

/// What takes the place of `own` in a rank that had `before` and has `now`. On as many processors, threads keep their
/// order. Otherwise one gets its old ones if the rank still has those, or else all.
fn after_move(own: CpuSet, before: CpuSet, now: CpuSet) -> CpuSet {
    if before.count() == now.count() && lies_in(own, before) {
        set_of(members(before).zip(members(now)).filter(|&(old, _)| own.is_set(old)).map(|(_, new)| new))
    } else if lies_in(own, now) {
        own
    } else {
        now
    }
}

/// Those that the rank was started on, before any wrapper ran.
pub fn note_processors(numbers: Vec<usize>) {
    MOVES.write().unwrap().get_or_insert_default().now = set_of(numbers.into_iter());
}

/// Returns those that the rank had until now.
pub(super) fn note_move(now: CpuSet) -> CpuSet {
    let mut moves = MOVES.write().unwrap();
    let moves = moves.get_or_insert_default();
    let before = std::mem::replace(&mut moves.now, now);
    if !moves.earlier.contains(&before) {
        moves.earlier.push(before);
    }
    before
}

/// A thread that had gone beyond the rank's processors gets the very same, if this machine grants them all.
pub(super) fn bind_again(thread: Option<Pid>, own: CpuSet, before: CpuSet, now: CpuSet) {
    let bind = |set| rustix::thread::sched_setaffinity(thread, &set).and_then(|()| sched_getaffinity(thread));
    if lies_in(own, before) || bind(own) != Ok(own) {
        let _ = bind(after_move(own, before, now));
    }
}

/// Moves the checkpointer to the core that the main thread last ran on, and leaves it free to move again. Left to the kernel,
/// those of several ranks would make their cuts on one core in turn, while the cores of their parked programs are idle.
pub fn join_main_thread() {
    let stat = kernel::read_about(rustix::process::getpid(), "stat").unwrap_or_default();
    let core =
        kernel::stat_field(&stat, 39).and_then(|it| it.parse().ok()).filter(|&it| it < CpuSet::MAX_CPU);
    if let (Some(core), Ok(own)) = (core, sched_getaffinity(None))
        && own.is_set(core)
        && rustix::thread::sched_setaffinity(None, &set_of([core].into_iter())).is_ok()
    {
        let _ = rustix::thread::sched_setaffinity(None, &own);
    }
}

/// The program's `sched_setaffinity`. Processors that the rank has had, and has no more, stand for its present ones.
///
/// # Safety
/// The arguments must be right for the call.
pub unsafe fn sched_setaffinity(
    number: libc::c_long,
    arguments @ [thread, len, mask, ..]: Arguments,
) -> isize {
    let _shield = CriticalSection::raise();
    // SAFETY: the caller's promise.
    let result = unsafe { about_thread(number, arguments) };
    let (moves, len) = (MOVES.read().unwrap(), (len as u32 as usize).min(size_of::<CpuSet>()));
    let Some(moves) = moves.as_ref().filter(|_| len > 0 && result != -libc::EFAULT as isize) else {
        return result;
    };
    // SAFETY: the kernel has just read it.
    let bytes = unsafe { std::slice::from_raw_parts(mask as *const u8, len) };
    let wanted = set_of((0..len * 8).filter(|cpu| bytes[cpu / 8] >> (cpu % 8) & 1 != 0));
    match moves.earlier.iter().find(|it| lies_in(wanted, **it)) {
        Some(&before) if !lies_in(wanted, moves.now) => {
            let moved = after_move(wanted, before, moves.now);
            // SAFETY: the kernel reads one set.
            unsafe { about_thread(number, [thread, size_of::<CpuSet>(), &raw const moved as usize, 0, 0, 0]) }
        }
        _ => result,
    }
}
