//! The process ids that the program knows, its own and its parent's, which it keeps although every restore brings
//! new ones. A child inherits the translation, through the environment if it is another program, and so finds the
//! rank under the id that the rank knows.

use crate::CriticalSection;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use std::cell::Cell;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

/// Holds the known and real ids of the rank and of its parent, for the programs that a restored rank starts or turns into.
pub const IDS_VARIABLE: &str = "CUTLINE_RANK_IDS";

/// Both are zero until the first restore.
struct Alias {
    known: AtomicI32,
    real: AtomicI32,
}

static RANK: Alias = Alias { known: AtomicI32::new(0), real: AtomicI32::new(0) };
static PARENT: Alias = Alias { known: AtomicI32::new(0), real: AtomicI32::new(0) };

/// The kernel's ids for the rank after its last few restores, before the present one. The newest comes first.
static FORMER: [AtomicI32; 4] = [const { AtomicI32::new(0) }; _];

fn own_pid() -> i32 {
    rustix::process::getpid().as_raw_pid()
}

fn parents_pid() -> i32 {
    Pid::as_raw(rustix::process::getppid())
}

/// Called once in each restored process, with the [`known_pid`] and the [`known_parent`] of the image.
pub fn assume(pid: i32, parent: i32) {
    FORMER.iter().fold(RANK.real.load(Relaxed), |newer, id| id.swap(newer, Relaxed));
    for (alias, known, real) in [(&RANK, pid, own_pid()), (&PARENT, parent, parents_pid())] {
        alias.known.store(known, Relaxed);
        alias.real.store(real, Relaxed);
    }
}

/// Whether this is a rank that has been restored, or something that one has started since.
pub fn has_aliases() -> bool {
    RANK.real.load(Relaxed) != 0
}

fn ids() -> [&'static AtomicI32; 4] {
    [&RANK.known, &RANK.real, &PARENT.known, &PARENT.real]
}

/// The value of [`IDS_VARIABLE`]. `None` before the first restore.
pub fn bequest() -> Option<String> {
    has_aliases().then(|| ids().map(|id| id.load(Relaxed).to_string()).join(":"))
}

/// Called once in each program that a rank starts or turns into.
pub fn inherit() {
    let text = std::env::var(IDS_VARIABLE).unwrap_or_default();
    let values = Vec::from_iter(text.split(':').map_while(|id| id.parse().ok()));
    if values.len() == ids().len() {
        ids().into_iter().zip(values).for_each(|(id, value)| id.store(value, Relaxed));
    }
}

/// False in a child of a restored rank.
pub fn is_restored() -> bool {
    let _shield = CriticalSection::raise();
    RANK.real.load(Relaxed) != 0 && RANK.real.load(Relaxed) == own_pid()
}

pub fn known_pid() -> i32 {
    let _shield = CriticalSection::raise();
    if is_restored() { RANK.known.load(Relaxed) } else { own_pid() }
}

/// Takes the address of the code that asks. `None` stands for the [`known_pid`].
type OtherPid = fn(usize) -> Option<i32>;

// SAFETY: all zeros are `None`, and no reference leaves the function that took it.
crate::per_thread!(unsafe fn other_pid() -> &Cell<Option<OtherPid>> = "cutline_other_pid");

/// Lets `other` answer this thread's calls of `getpid` during `work`.
pub fn with_other_pid<T>(other: OtherPid, work: impl FnOnce() -> T) -> T {
    let outer = other_pid().replace(Some(other));
    let result = work();
    other_pid().set(outer);
    result
}

/// What `getpid` tells the code at `caller`.
pub extern "C" fn pid_for(caller: usize) -> i32 {
    other_pid().get().and_then(|other| other(caller)).unwrap_or_else(known_pid)
}

pub fn known_parent() -> i32 {
    let _shield = CriticalSection::raise();
    let (alias, real) = (if is_restored() { &PARENT } else { &RANK }, parents_pid());
    if real == alias.real.load(Relaxed) { alias.known.load(Relaxed) } else { real }
}

/// The reverse of [`real_pid`].
pub fn known_pid_of(real: i32) -> i32 {
    let mut aliases = [Some(&RANK), is_restored().then_some(&PARENT)].into_iter().flatten();
    let found = aliases.find(|alias| alias.real.load(Relaxed) == real);
    found.map_or(real, |alias| alias.known.load(Relaxed))
}

/// What the kernel calls the process that the program calls `known`. It holds while a shield is up.
pub fn real_pid(known: i32) -> i32 {
    let Some(pid) = Pid::from_raw(known.max(0)) else { return known };
    let is_child = || is_child(pid);
    if known == RANK.known.load(Relaxed) && known != own_pid() && (is_restored() || !is_child()) {
        RANK.real.load(Relaxed)
    } else if known == PARENT.known.load(Relaxed) && is_restored() && !is_child() {
        PARENT.real.load(Relaxed)
    } else {
        known
    }
}

/// Likewise, for an id in a path below `/proc`. That may be the kernel's, read from the link `self` before a restore.
pub fn real_pid_in_proc(id: i32) -> i32 {
    let is_former = FORMER.iter().any(|it| it.load(Relaxed) == id) && id != known_parent() && is_restored();
    if is_former && Pid::from_raw(id).is_some_and(|pid| !is_child(pid)) { own_pid() } else { real_pid(id) }
}

/// The kernel may have given an old id to a child.
fn is_child(pid: Pid) -> bool {
    waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_ok()
}
