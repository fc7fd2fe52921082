//! Works on many files at once. On a file server each call is a round trip, so the threads need few processors.
//!
//! Only a thread inside [`allow`] starts any, because the same code also runs in ranks, which may start none.

use crate::RollbackError;
use std::cell::Cell;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// An NFS 4.1 client has 64 requests in flight by default, and other programs need some.
const THREADS_MAX: usize = 32;
/// A thread is started for each so much work that is left. Small jobs thus never get one.
const WORK_PER_THREAD: Duration = Duration::from_millis(2);
/// To start a thread that may change files takes about as many calls as a few items.
const CHANGES_PER_THREAD_MIN: usize = 16;
/// If it is set, two changes get two threads. It gains nothing, and lets tests with few files reach the threads; see
/// journal/where-a-restore-goes.md.
const EAGER_VARIABLE: &str = "CUTLINE_EAGER_THREADS";

/// Runs some work on up to so many further threads, each of which is fenced as the calling one is, and waits for them.
/// After an error they may have done any part, and may have taken a refused call for something else.
pub type FencedThreads<'a> = &'a dyn Fn(usize, &(dyn Fn() + Sync)) -> io::Result<()>;

thread_local! {
    /// Only inside [`allow_changes`], with the journal's directory.
    static FENCED: Cell<Option<(FencedThreads<'static>, &'static Path)>> = const { Cell::new(None) };
    static IS_ALLOWED: Cell<bool> = const { Cell::new(false) };
}

/// Lets `work` use more threads than the calling one.
pub fn allow<T>(work: impl FnOnce() -> T) -> T {
    with_allowance(true, work)
}

/// Likewise, also for changes of the files of the journal in `directory`.
pub fn allow_changes<T>((threads, directory): (FencedThreads, &Path), work: impl FnOnce() -> T) -> T {
    // SAFETY: only the lifetimes change. This thread uses them only during `work`, and a panic ends the process.
    let lent = unsafe {
        std::mem::transmute::<(FencedThreads, &Path), (FencedThreads, &Path)>((threads, directory))
    };
    let before = FENCED.replace(Some(lent));
    let result = allow(work);
    FENCED.set(before);
    result
}

pub(crate) fn is_allowed() -> bool {
    IS_ALLOWED.get()
}

fn with_allowance<T>(is_allowed: bool, work: impl FnOnce() -> T) -> T {
    let before = IS_ALLOWED.replace(is_allowed);
    let result = work();
    IS_ALLOWED.set(before);
    result
}

/// The results, in the order of `items`, or else the error of the first item that has failed.
///
/// No timer fences the further threads. So `work` must change nothing that another incarnation could be using.
pub fn map<I: Sync, T: Send, E: Send>(
    items: &[I],
    work: impl Fn(&I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    if !IS_ALLOWED.get() {
        return items.iter().map(work).collect();
    }
    let (began, mut results) = (Instant::now(), Vec::with_capacity(items.len()));
    while results.len() < items.len() && began.elapsed() < WORK_PER_THREAD {
        results.push(work(&items[results.len()])?);
    }
    let rest = &items[results.len()..];
    let (count, queue) = ((rest.len() / results.len().max(1)).min(THREADS_MAX), Queue::new(rest));
    let take_part = || queue.work(&work);
    std::thread::scope(|scope| {
        // Fewer threads only take longer.
        (1..count).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, take_part)));
        with_allowance(count <= 1, take_part);
    });
    results.extend(queue.finish()?);
    Ok(results)
}

/// As [`map`], for work that cannot fail.
pub(crate) fn look<I: Sync, T: Send>(items: &[I], work: impl Fn(&I) -> T + Sync) -> Vec<T> {
    let Ok(results) = map(items, |item| Ok::<_, std::convert::Infallible>(work(item)));
    results
}

/// As [`map`], for work that changes files or asks for the lease.
pub(crate) fn change<I: Sync, T: Send, E: Failure>(
    items: &[I],
    work: impl Fn(&I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    change_on(thread_count(items.len()), items, work)
}

/// Likewise, for work that also changes its item.
pub(crate) fn change_each<I: Send, T: Send, E: Failure>(
    items: &mut [I],
    work: impl Fn(&mut I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    change(&Vec::from_iter(items.iter_mut().map(Mutex::new)), |item| work(&mut lock(item)))
}

/// Likewise, for work that has something to set up on each thread.
pub(crate) fn change_in_shares<I: Sync, E: Failure>(
    items: &[I],
    work: impl Fn(&[I]) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let count = thread_count(items.len());
    let shares = Vec::from_iter(items.chunks(items.len().div_ceil(count).max(1)));
    change_on(count, &shares, |it| work(it)).map(drop)
}

/// How many threads so many changes get.
pub(crate) fn thread_count(changes: usize) -> usize {
    let each = || if std::env::var_os(EAGER_VARIABLE).is_some() { 1 } else { CHANGES_PER_THREAD_MIN };
    FENCED.get().map_or(1, |_| (changes / each()).clamp(1, THREADS_MAX))
}

fn change_on<I: Sync, T: Send, E: Failure>(
    count: usize,
    items: &[I],
    work: impl Fn(&I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let queue = Queue::new(items);
    if let Some((threads, directory)) = FENCED.get().filter(|_| count > 1) {
        threads(count, &|| queue.work(&work)).map_err(|error| E::of_threads(error, directory))?;
    }
    // All of it, if no thread was to be had.
    queue.work(&work);
    queue.finish()
}

pub(crate) trait Failure: Send {
    fn of_threads(error: io::Error, directory: &Path) -> Self;
}

impl Failure for io::Error {
    fn of_threads(error: io::Error, _: &Path) -> Self {
        error
    }
}

impl Failure for RollbackError {
    fn of_threads(error: io::Error, directory: &Path) -> Self {
        Self::at(directory)(error)
    }
}

/// Items that several threads work off.
struct Queue<'a, I, T, E> {
    items: &'a [I],
    next: AtomicUsize,
    results: Mutex<Vec<(usize, Result<T, E>)>>,
}

impl<'a, I, T, E> Queue<'a, I, T, E> {
    fn new(items: &'a [I]) -> Self {
        Self { items, next: AtomicUsize::new(0), results: Mutex::new(Vec::with_capacity(items.len())) }
    }

    /// After an error no further item is begun.
    fn work(&self, mut work: impl FnMut(&'a I) -> Result<T, E>) {
        let mut results = Vec::new();
        let take = || Some(self.next.fetch_add(1, Relaxed)).filter(|it| *it < self.items.len());
        for index in std::iter::from_fn(take) {
            let stop = |_: &E| _ = self.next.fetch_max(self.items.len(), Relaxed);
            results.push((index, work(&self.items[index]).inspect_err(stop)));
        }
        lock(&self.results).extend(results);
    }

    /// Some thread must have been at [`work`](Self::work), and all must have returned from it.
    fn finish(self) -> Result<Vec<T>, E> {
        let mut results = self.results.into_inner().unwrap_or_else(PoisonError::into_inner);
        results.sort_unstable_by_key(|(index, _)| *index);
        let results = results.into_iter().map(|(_, result)| result).collect::<Result<Vec<_>, _>>()?;
        assert_eq!(results.len(), self.items.len());
        Ok(results)
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    #[test]
    fn slow_work_gets_threads_only_where_they_are_allowed_and_keeps_its_order_and_its_first_error() {
        let items = Vec::from_iter(0..40);
        let run = |failing_from| {
            let threads = Mutex::new(HashSet::new());
            let result = map(&items, |&item| {
                std::thread::sleep(WORK_PER_THREAD);
                lock(&threads).insert(std::thread::current().id());
                if item < failing_from { Ok(item) } else { Err(item) }
            });
            (result, lock(&threads).len())
        };
        assert_eq!(run(40), (Ok(items.clone()), 1));
        assert!(matches!(allow(|| run(40)), (Ok(all), 2..) if all == items));
        assert_eq!(allow(|| run(17)).0, Err(17));
    }
}
