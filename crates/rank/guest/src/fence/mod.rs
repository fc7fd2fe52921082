//! Copy-on-write for shared mappings, which a clone cannot give.
//!
//! A *fence* makes a mapping read-only at the cut, which is quick. It then comes down one *panel* at a time,
//! each once its bytes have been saved: by the checkpointer, or sooner by a thread that wants to write there.
//! A store runs into the panel as a fault, and [`calls`] sees to it that the kernel's own writes do not.

mod aside;
pub(crate) mod calls;
mod outputs;

pub use calls::{is_call_in_progress, make_way};
pub use outputs::is_repeatable;

use crate::{CriticalSection, delays};
use rustix::mm::{MprotectFlags, mprotect};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Up to this much is saved in the pause itself, so that most programs never meet a fence.
pub const UNFENCED_BYTES_MAX: usize = 2 << 20;
/// Saved in well under a millisecond.
const PROTECTED_CHUNK_BYTES: usize = 256 << 10;
/// How many the checkpointer takes down before it looks after other things.
const PROTECTED_CHUNKS_AT_A_TIME: usize = 8;
/// Each panel may become a mapping of its own, of which the kernel allows some 65,000.
const PROTECTED_CHUNKS_MAX: usize = 1 << 14;

pub trait Saver: Send + Sync {
    /// False if it cannot be done just now. Called behind a shield, on any thread, but only one at a time.
    fn save(&self, addresses: Range<usize>) -> bool;
    /// Whether unmapping destroys the bytes.
    fn is_only_copy(&self) -> bool;
}

#[derive(Clone)]
struct ProtectedChunk {
    addresses: Range<usize>,
    /// Where its page tables are meanwhile.
    aside: Option<usize>,
    access: MprotectFlags,
    saver: Arc<dyn Saver>,
}

/// By their starts. Never held while saving, since a saver's own system calls look here.
static PROTECTED_CHUNKS: Mutex<BTreeMap<usize, ProtectedChunk>> = Mutex::new(BTreeMap::new());
/// Held by whoever takes a panel down.
static TURN: Mutex<()> = Mutex::new(());
/// Set by each thread that has to take a panel down. The lock is not fair, so the checkpointer gives way.
static IS_WANTED: AtomicBool = AtomicBool::new(false);
static ANY_STANDS: AtomicBool = AtomicBool::new(false);
/// Counts the fences that were raised and the panels that came down.
static CHANGES: AtomicU64 = AtomicU64::new(0);

crate::per_thread!(unsafe fn changes_at_last_refusal() -> &AtomicU64 = "cutline_fence_changes");

/// Only while all other threads are parked. `access` is what the program has asked for.
pub fn raise(
    addresses: Range<usize>,
    access: MprotectFlags,
    saver: Arc<dyn Saver>,
) -> rustix::io::Result<()> {
    CHANGES.fetch_add(1, SeqCst);
    let aside = aside::put(&addresses);
    protect(&addresses, access - MprotectFlags::WRITE).inspect_err(|_| {
        aside.inspect(|&aside| _ = aside::bring_back(aside, &addresses));
    })?;
    let step = addresses.len().div_ceil(PROTECTED_CHUNKS_MAX).next_multiple_of(PROTECTED_CHUNK_BYTES);
    let protected_chunk = |start: usize| {
        let aside = aside.map(|aside| aside + (start - addresses.start));
        (
            start,
            ProtectedChunk {
                addresses: start..addresses.end.min(start + step),
                aside,
                access,
                saver: saver.clone(),
            },
        )
    };
    lock(&PROTECTED_CHUNKS).extend(addresses.clone().step_by(step).map(protected_chunk));
    ANY_STANDS.store(true, SeqCst);
    Ok(())
}

#[inline]
pub fn any_stands() -> bool {
    ANY_STANDS.load(SeqCst)
}

/// The second views that fenced mappings have, which are ours and not the program's. Keep a shield up.
pub fn asides() -> Vec<Range<usize>> {
    let mut asides = Vec::<Range<usize>>::new();
    for protected_chunk in standing().iter().flat_map(|protected_chunks| protected_chunks.values()) {
        match (
            asides.last_mut(),
            protected_chunk.aside.map(|start| start..start + protected_chunk.addresses.len()),
        ) {
            (Some(last), Some(next)) if last.end == next.start => last.end = next.end,
            (_, next) => asides.extend(next),
        }
    }
    asides
}

/// From its first fence on, a process must always be able to take a fault.
pub fn is_in_use() -> bool {
    CHANGES.load(SeqCst) > 0
}

/// For the checkpointer: takes a few panels down, unless the program is doing that itself.
pub fn advance() {
    for _ in 0..PROTECTED_CHUNKS_AT_A_TIME {
        let next = first_in(&(0..usize::MAX)).filter(|_| !IS_WANTED.swap(false, SeqCst));
        if !next.is_some_and(|protected_chunk| take_down(&protected_chunk, true)) {
            return;
        }
    }
}

/// Returns when `addresses` can be written to.
pub fn lift(addresses: Range<usize>) {
    if any_stands() {
        delays::count(|| clear(addresses, |_| true));
    }
}

/// Before `addresses` are unmapped, or replaced. Keep a shield up until they are.
fn vacate(addresses: Range<usize>) {
    let Range { start, end } = addresses;
    let must_save =
        |it: &ProtectedChunk| it.saver.is_only_copy() || it.addresses.start < start || end < it.addresses.end;
    if any_stands() {
        delays::count(|| clear(addresses, must_save));
    }
}

/// For a write to one of `addresses` that was refused. True if that may have been our doing, and it is worth
/// another try: another thread may have taken the panel down in the meantime.
pub fn admit(addresses: &[usize]) -> bool {
    addresses.iter().for_each(|&address| lift(address..address.saturating_add(4096)));
    let changes = CHANGES.load(SeqCst);
    changes_at_last_refusal().swap(changes, SeqCst) != changes
}

/// A restored process has its mappings made anew.
pub(crate) fn forget_all() {
    lock(&PROTECTED_CHUNKS).clear();
    ANY_STANDS.store(false, SeqCst);
}

fn clear(addresses: Range<usize>, must_save: impl Fn(&ProtectedChunk) -> bool) {
    while any_stands() {
        let shield = CriticalSection::raise();
        let Some(protected_chunk) = first_in(&addresses) else { return };
        IS_WANTED.store(true, SeqCst);
        let is_down = take_down(&protected_chunk, must_save(&protected_chunk));
        let is_last = protected_chunk.addresses.end >= addresses.end;
        drop((protected_chunk, shield));
        // A thread that needs one panel should not wait for all of ours.
        if !(is_down && is_last) {
            let nap = Duration::from_micros(if is_down { 20 } else { 2000 });
            let _ = rustix::thread::nanosleep(&nap.try_into().expect("it is short"));
        }
    }
}

fn first_in(addresses: &Range<usize>) -> Option<ProtectedChunk> {
    let protected_chunks = standing()?;
    let candidates = protected_chunks.range(..addresses.start).next_back().into_iter();
    let mut candidates =
        candidates.chain(protected_chunks.range(addresses.start..addresses.end)).map(|(_, it)| it);
    candidates.find(|protected_chunk| protected_chunk.addresses.end > addresses.start).cloned()
}

fn take_down(protected_chunk: &ProtectedChunk, must_save: bool) -> bool {
    let _turn = lock(&TURN);
    if !lock(&PROTECTED_CHUNKS).contains_key(&protected_chunk.addresses.start) {
        return true;
    }
    if must_save && !protected_chunk.saver.save(protected_chunk.addresses.clone()) {
        return false;
    }
    if protected_chunk.aside.is_none_or(|aside| aside::bring_back(aside, &protected_chunk.addresses).is_err())
    {
        // This fails only if the program has unmapped it without the C library.
        let _ = protect(&protected_chunk.addresses, protected_chunk.access);
    }
    CHANGES.fetch_add(1, SeqCst);
    let mut protected_chunks = lock(&PROTECTED_CHUNKS);
    protected_chunks.remove(&protected_chunk.addresses.start);
    ANY_STANDS.store(!protected_chunks.is_empty(), SeqCst);
    true
}

fn protect(addresses: &Range<usize>, access: MprotectFlags) -> rustix::io::Result<()> {
    // SAFETY: no byte changes, and a write that is refused is made again once it is allowed.
    unsafe { mprotect(addresses.start as _, addresses.len(), access) }
}

/// A forked child has no fences, and may have inherited the lock taken.
fn standing() -> Option<MutexGuard<'static, BTreeMap<usize, ProtectedChunk>>> {
    any_stands().then(|| lock(&PROTECTED_CHUNKS))
}

/// Only behind a shield.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
