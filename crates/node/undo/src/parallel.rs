//! Lets a rollback work on many files at once. Each call waits for a file server, so threads need no processors.
//!
//! Only a thread inside [`enable`] starts any. The same code also runs in ranks, which may start none.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// An NFS 4.1 client has 64 requests in flight by default, and other programs need some.
const THREADS_MAX: usize = 32;
/// To start a thread under a lease costs about as many calls as one item.
const ITEMS_PER_THREAD_MIN: usize = 4;

/// The contents of each process's log.
pub(crate) type Logs = Arc<Vec<(u64, Vec<u8>)>>;

/// For a thread inside [`enable`], the logs that it has read. A rank can have no thread-local with a destructor.
type Remembered = std::mem::ManuallyDrop<RefCell<Option<BTreeMap<PathBuf, Logs>>>>;

thread_local! {
    static ENABLED: Remembered = const { std::mem::ManuallyDrop::new(RefCell::new(None)) };
}

/// Runs the work on up to so many threads that may change the job's files, and on at least one.
pub type Threads<'a> = &'a (dyn Fn(usize, &(dyn Fn() + Sync)) -> io::Result<()> + Sync);

pub(crate) const THIS_THREAD: Threads = &|_, work| {
    work();
    Ok(())
};

/// For work during which no process of the job runs.
pub(crate) fn enable<T>(work: impl FnOnce() -> T) -> T {
    ENABLED.with(|it| it.replace(Some(BTreeMap::new())));
    let result = work();
    ENABLED.with(|it| it.take());
    result
}

/// Inside [`enable`], the logs in `directory` are read only once.
pub(crate) fn read_once(directory: &Path, read: impl FnOnce() -> io::Result<Logs>) -> io::Result<Logs> {
    if let Some(logs) = ENABLED.with(|it| it.borrow().as_ref()?.get(directory).cloned()) {
        return Ok(logs);
    }
    let logs = read()?;
    ENABLED.with(|it| it.borrow_mut().as_mut().map(|it| it.insert(directory.into(), logs.clone())));
    Ok(logs)
}

/// For work that needs no lease. The results are in the order of `items`.
pub(crate) fn look<I: Send, T: Send, E: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let plain: Threads = &|count, work| {
        std::thread::scope(|scope| {
            // Fewer threads only take longer.
            (1..count).for_each(|_| drop(std::thread::Builder::new().spawn_scoped(scope, work)));
            work();
        });
        Ok(())
    };
    change(plain, items, work).expect("those threads report no error")
}

/// Likewise on `threads`, whose own failure is the outer error. After an error no further item is begun.
pub(crate) fn change<I: Send, T: Send, E: Send>(
    threads: Threads,
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<T, E> + Sync,
) -> io::Result<Result<Vec<T>, E>> {
    let items = Vec::from_iter(items);
    run((threads, thread_count(items.len())), items, work)
}

/// Likewise for work that has something to set up on each thread.
pub(crate) fn change_in_shares<I: Sync>(
    threads: Threads,
    items: &[I],
    work: impl Fn(&[I]) -> io::Result<()> + Sync,
) -> io::Result<()> {
    let count = thread_count(items.len());
    run((threads, count), items.chunks(items.len().div_ceil(count).max(1)).collect(), work)?.map(drop)
}

pub(crate) fn is_enabled() -> bool {
    ENABLED.with(|it| it.borrow().is_some())
}

fn thread_count(items: usize) -> usize {
    if is_enabled() { (items / ITEMS_PER_THREAD_MIN).clamp(1, THREADS_MAX) } else { 1 }
}

fn run<I: Send, T: Send, E: Send>(
    (threads, count): (Threads, usize),
    items: Vec<I>,
    work: impl Fn(I) -> Result<T, E> + Sync,
) -> io::Result<Result<Vec<T>, E>> {
    if count == 1 {
        return Ok(items.into_iter().map(work).collect());
    }
    let (queue, results) = (Mutex::new(items.into_iter().enumerate()), Mutex::new(BTreeMap::new()));
    threads(count, &|| {
        for (index, item) in std::iter::from_fn(|| lock(&queue).next()) {
            let result = work(item).inspect_err(|_| lock(&queue).by_ref().for_each(drop));
            lock(&results).insert(index, result);
        }
    })?;
    Ok(results.into_inner().unwrap_or_else(PoisonError::into_inner).into_values().collect())
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
