//! Keeps each file operation on the right side of every cut.
//!
//! Files are a channel between ranks: nothing that one does before its cut may follow what another has done
//! to the same file after its own. So a rank's first change after a cut *publishes* the epoch, and a rank that
//! expects a cut looks for that before each operation, and cuts first. If it cannot, or was too slow, it
//! goes ahead and searches the log afterwards. A real conflict costs the snapshot; nobody is held up.

use super::state::{State, is_rank, journal_fd, page};
use super::{foreign, hooks, known, own_disk, place};
use crate::identity::{FileId, identify, kernel_name};
use crate::journal::Life;
use crate::journal::head::Head;
use crate::journal::record::Change;
use crate::journal::segment::Segment;
use crate::page::{Note, now_ns};
use cutline_guest::Shield;
use cutline_protocol::Epoch;
use rustix::fd::{AsFd, RawFd};
use rustix::fs::{Mode, OFlags};
use rustix::time::{ClockId, Timespec};
use std::arch::x86_64::_rdtsc;
use std::ffi::CStr;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};

/// How long an operation waits for a cut that it has asked for.
const CUT_PATIENCE_NS: u64 = 1_000_000_000;

static IN_PROGRESS: AtomicU32 = AtomicU32::new(0);
static HELD: AtomicBool = AtomicBool::new(false);
/// The snapshot that this process has given up waiting for.
static OVERDUE: AtomicU64 = AtomicU64::new(0);

/// What an operation touches.
#[derive(Clone, Copy)]
pub(super) enum Target<'a> {
    Fd(RawFd),
    /// Relative to an open folder.
    Path(RawFd, &'a CStr),
}

/// In place of a result: the call was not made, and needs no journal any more. No system call returns this.
pub(super) const JOB_HAS_ENDED: isize = -512;

/// Why an operation is not done yet.
pub(super) enum Stall {
    /// It has made progress, and gives a cut its chance before it goes on.
    Again,
    Unleased,
    Failed(io::Error),
}

impl<E: Into<io::Error>> From<E> for Stall {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

/// Runs `work` behind a shield until it has a result for the program. All waiting is done without one.
pub(super) fn take(targets: &[Target], mut work: impl FnMut() -> Result<isize, Stall>) -> isize {
    let mut work = persistently(|| {
        if page().lists_uses.load(SeqCst) {
            let named = targets.iter().filter(|target| matches!(target, Target::Path(..)));
            own_disk::note_paths(named.flat_map(|target| locate(*target).1))?;
        }
        work()
    });
    let (mut cut_deadline_ns, mut has_warned) = (None, false);
    loop {
        let shield = Shield::raise();
        let wait_ns = match attempt(targets, &mut cut_deadline_ns, &mut work) {
            Ok(Some(result)) => {
                if has_warned {
                    warn(None);
                }
                return if page().is_leased() { result } else { withhold(shield, result) };
            }
            _ if super::has_job_ended() => return JOB_HAS_ENDED,
            Ok(None) => 100_000,
            Err(Stall::Again) => 0,
            Err(Stall::Unleased) => 2_000_000,
            // Everything is gone, if a restore has happened while this process was frozen.
            Err(Stall::Failed(_)) if !page().is_leased() => 2_000_000,
            Err(Stall::Failed(error)) if is_full(&error) => {
                warn(Some(format!("waits for room to change {}: {error}", describe(targets))));
                has_warned = true;
                200_000_000
            }
            Err(Stall::Failed(error)) => match error.raw_os_error() {
                Some(errno @ (libc::EMFILE | libc::ENFILE)) => return -errno as isize,
                errno => {
                    let is_transient = matches!(errno, Some(libc::EIO | libc::ESTALE));
                    let stop = if is_transient { hooks().fail } else { hooks().refuse };
                    stop(&format!("changes {}, which cannot be journalled: {error}", describe(targets)));
                    return -libc::EIO as isize;
                }
            },
        };
        drop(shield);
        nap_ns(wait_ns);
    }
}

/// A cut makes a long copy begin again, since its records are of the epoch before. So that it ends however often
/// snapshots come, it gives way to only one.
fn persistently(mut work: impl FnMut() -> Result<isize, Stall>) -> impl FnMut() -> Result<isize, Stall> {
    let mut begun_in = None;
    move || loop {
        match work() {
            Err(Stall::Again) if *begun_in.get_or_insert(page().epoch()) != page().epoch() => {}
            result => return result,
        }
    }
}

/// The files may be a later incarnation's by now, and the program must not act on what it has found.
fn withhold(mut shield: Shield, result: isize) -> isize {
    while !page().is_leased() {
        drop(shield);
        nap_ns(2_000_000);
        shield = Shield::raise();
    }
    result
}

/// None if the operation has to wait for a cut.
fn attempt(
    targets: &[Target],
    cut_deadline_ns: &mut Option<u64>,
    work: &mut impl FnMut() -> Result<isize, Stall>,
) -> Result<Option<isize>, Stall> {
    let Some(_progress) = Progress::begin() else { return Ok(None) };
    let mut gates = Vec::new();
    if let Some(epoch) = page().armed() {
        match enter_gates(epoch) {
            Ok(Some(entered)) => gates = entered,
            Ok(None) if asks_for_cut(epoch, cut_deadline_ns) => return Ok(None),
            Ok(None) => {}
            Err(error) => spoil(epoch, &format!("could not read the file journal: {error}")),
        }
    }
    let result = work();
    // The snapshot may have been prepared only while the operation ran.
    if let Some(epoch) = page().armed() {
        match check_not_overtaken(targets, epoch) {
            Ok(true) => {}
            Ok(false) => spoil(
                epoch,
                &format!("used {} before its cut, after another rank had changed it", describe(targets)),
            ),
            Err(error) => spoil(epoch, &format!("could not read the file journal: {error}")),
        }
    }
    drop(gates);
    result.map(Some)
}

pub(super) fn lives() -> Vec<Life> {
    State::lock().scribes.iter().flatten().map(|scribe| scribe.life.clone()).collect()
}

/// None if somebody has changed a file after cutting for `epoch`.
fn enter_gates(epoch: Epoch) -> io::Result<Option<Vec<Head>>> {
    let gates = lives().iter().map(Head::in_gate).collect::<io::Result<Vec<_>>>()?;
    for gate in &gates {
        if gate.published()? >= epoch {
            return Ok(None);
        }
    }
    Ok(Some(gates))
}

/// False if there is no point in waiting. A rank does not cut while it has children, and they never do.
fn asks_for_cut(epoch: Epoch, deadline_ns: &mut Option<u64>) -> bool {
    if OVERDUE.load(SeqCst) >= epoch.0 || !is_rank() || foreign::has_descendants() {
        return false;
    }
    let now_ns = now_ns(ClockId::Monotonic);
    if now_ns > *deadline_ns.get_or_insert(now_ns + CUT_PATIENCE_NS) {
        OVERDUE.store(epoch.0, SeqCst);
        return false;
    }
    (hooks().cut_wanted)(epoch);
    true
}

/// For the keeper, which would be waiting for itself.
pub(super) fn stop_asking_for_cuts() {
    OVERDUE.store(u64::MAX, SeqCst);
}

fn check_not_overtaken(targets: &[Target], epoch: Epoch) -> io::Result<bool> {
    for target in targets {
        if let Target::Fd(fd) = *target
            && known::subject(fd).is_some_and(|subject| subject.is_remote)
        {
            let _ = rustix::fs::fdatasync(known::borrow(fd));
        }
    }
    let changes = changes_since_cuts(&lives(), epoch)?;
    Ok(changes.is_empty() || !targets.iter().any(|target| concerns(&changes, *target)))
}

/// What other ranks have done after their cuts for `epoch`, in order within each domain.
pub(super) fn changes_since_cuts(lives: &[Life], epoch: Epoch) -> io::Result<Vec<Change>> {
    let mut changes = Vec::new();
    for life in lives {
        if Head::open(life)?.published()? < epoch {
            continue;
        }
        // In order, because a writer reads the old state before its record can be seen.
        let _head = Head::in_order(life)?;
        let entries = Segment::open(life, epoch)?.map(|segment| segment.entries(0)).transpose()?;
        let records = entries.into_iter().flatten().map(|entry| entry.record);
        changes.extend(records.filter(|record| record.epoch >= epoch).map(|record| record.change));
    }
    Ok(changes)
}

fn concerns(changes: &[Change], target: Target) -> bool {
    let (file, paths) = locate(target);
    let is_listing = matches!(target, Target::Fd(_));
    changes.iter().any(|change| {
        let moves_name = !matches!(change, Change::Reshaped { .. } | Change::Overwritten { .. });
        let affects = |path: &PathBuf| {
            change
                .paths()
                .any(|it| path.starts_with(it) || (is_listing && moves_name && it.parent() == Some(path)))
        };
        (file.is_some() && change.file() == file) || paths.iter().any(affects)
    })
}

/// The file that a target is now, and its names with and without following a last link.
pub(super) fn locate(target: Target) -> (Option<FileId>, Vec<PathBuf>) {
    match target {
        Target::Fd(fd) => {
            (identify(known::borrow(fd)).ok(), kernel_name(known::borrow(fd)).into_iter().collect())
        }
        Target::Path(folder, path) => {
            let opened = rustix::fs::openat(
                known::borrow(folder),
                path,
                OFlags::PATH | OFlags::CLOEXEC,
                Mode::empty(),
            );
            let opened = opened.as_ref().ok().map(AsFd::as_fd);
            let names = [Some(place::best_guess(folder, path)), opened.and_then(|fd| kernel_name(fd).ok())];
            (opened.and_then(|fd| identify(fd).ok()), names.into_iter().flatten().collect())
        }
    }
}

fn describe(targets: &[Target]) -> String {
    let name = targets.first().and_then(|target| locate(*target).1.into_iter().next());
    name.map_or("a file".into(), |path| path.display().to_string())
}

pub(super) fn spoil(epoch: Epoch, reason: &str) {
    let _ = Note::Spoiled.write(journal_fd(), &reason);
    page().spoiled.store(epoch.0, SeqCst);
}

pub(super) fn warn(text: Option<String>) {
    let _ = Note::Warning.write(journal_fd(), &text);
}

pub(super) fn is_full(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ENOSPC | libc::EDQUOT))
}

pub(super) fn check_lease() -> Result<(), Stall> {
    if page().is_leased() { Ok(()) } else { Err(Stall::Unleased) }
}

/// Makes a change, provided that no restore can have begun. A full disk is waited out: it may be full of
/// snapshots, and few programs check their writes.
pub(super) fn leased(change: impl FnOnce() -> isize) -> Result<isize, Stall> {
    /// Far less than any lease's margin, on any processor.
    const FROZEN_TICKS: u64 = 1 << 24;
    // SAFETY: every x86-64 processor has the instruction.
    let ticks = || unsafe { _rdtsc() };
    let before = ticks();
    check_lease()?;
    // A process that is stopped while it reads the clock wakes up with an old answer.
    if ticks().wrapping_sub(before) > FROZEN_TICKS {
        return Err(Stall::Again);
    }
    match change() {
        result if [-libc::ENOSPC as isize, -libc::EDQUOT as isize].contains(&result) => {
            Err(io::Error::from_raw_os_error(-result as i32).into())
        }
        result => Ok(result),
    }
}

/// Ends early on any signal.
pub(super) fn nap_ns(duration_ns: u64) {
    if duration_ns > 0 {
        let _ = rustix::thread::nanosleep(&Timespec { tv_sec: 0, tv_nsec: duration_ns as i64 });
    }
}

/// Whether no other thread is in an operation.
pub(super) fn is_the_only_one() -> bool {
    IN_PROGRESS.load(SeqCst) == 1
}

/// An operation that a cut has to wait for.
struct Progress;

impl Progress {
    fn begin() -> Option<Self> {
        IN_PROGRESS.fetch_add(1, SeqCst);
        // A child in its parent's memory must get on: the parent cannot be parked until it has.
        Some(Self).filter(|_| !HELD.load(SeqCst) || !is_rank())
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        IN_PROGRESS.fetch_sub(1, SeqCst);
    }
}

/// Keeps new operations from starting, until dropped.
pub(super) struct Standstill;

impl Standstill {
    /// None if an operation goes on for longer than that.
    pub(super) fn reach(patience_ns: u64) -> Option<Self> {
        HELD.store(true, SeqCst);
        let (standstill, deadline_ns) = (Self, now_ns(ClockId::Monotonic) + patience_ns);
        while IN_PROGRESS.load(SeqCst) > 0 {
            if now_ns(ClockId::Monotonic) > deadline_ns {
                return None;
            }
            nap_ns(50_000);
        }
        Some(standstill)
    }
}

impl Drop for Standstill {
    fn drop(&mut self) {
        HELD.store(false, SeqCst);
    }
}

pub(super) fn forget_other_threads() {
    HELD.store(false, SeqCst);
    IN_PROGRESS.store(0, SeqCst);
}
