//! The process ids that the program knows, which it keeps although every restore brings new ones.
//!
//! All processes of a rank go by one table. A child inherits it, through the environment if it is another program.

use crate::CriticalSection;
use crate::detour::Arguments;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use std::arch::{asm, naked_asm};
use std::cell::Cell;
use std::sync::atomic::{AtomicI32, AtomicPtr, Ordering::Relaxed, Ordering::SeqCst};

/// Holds the table, for the programs that a restored rank starts or turns into.
pub const IDS_VARIABLE: &str = "CUTLINE_RANK_IDS";
/// The kernel's ids end here, and those that threads are given as aliases begin at twice this.
const FIRST_ALIAS: i32 = 1 << 22;

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C)]
pub struct Pair {
    pub real: i32,
    pub known: i32,
}

static END: Pair = Pair { real: 0, known: 0 };
/// Pairs up to one of zeros. No table is ever freed. It is public for assembly code alone.
pub static TABLE: AtomicPtr<Pair> = AtomicPtr::new((&raw const END).cast_mut());
/// The kernel's id for this process, if the table has that.
static OWN: AtomicI32 = AtomicI32::new(0);
/// Likewise after its last few restores, before the present one. The newest comes first.
static FORMER: [AtomicI32; 4] = [const { AtomicI32::new(0) }; _];

/// The table of one life.
#[derive(Clone, Copy, PartialEq)]
pub struct Ids(pub(crate) *const Pair);

impl Ids {
    pub fn now() -> Self {
        Self(TABLE.load(SeqCst))
    }

    pub fn pairs(self) -> impl Iterator<Item = Pair> {
        // SAFETY: a table stays, and nothing after its end is read.
        (0..).map(move |index| unsafe { *self.0.add(index) }).take_while(|pair| *pair != END)
    }

    pub fn known(self, real: i32) -> i32 {
        self.pairs().find(|pair| pair.real == real).map_or(real, |pair| pair.known)
    }

    pub fn real(self, known: i32) -> i32 {
        self.pairs().find(|pair| pair.known == known).map_or(known, |pair| pair.real)
    }

    /// Makes a call that may wait for ever, and so cannot be shielded, in this table's life. `None` if a restore has
    /// come first. The call does not get past a [fence](crate::fence).
    ///
    /// # Safety
    /// The arguments must be right for the call, which must have no more than five.
    pub unsafe fn call(self, number: libc::c_long, [a, b, c, d, e, _]: Arguments) -> Option<isize> {
        let (condition, mut result) = ([self.0 as usize, number as usize], 0_isize);
        // SAFETY: the caller's promise. The routine changes no more than a system call does.
        unsafe {
            asm!(
                "call {}", sym call_if_current, inout("rax") result,
                in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") &condition,
                out("rcx") _, out("r11") _,
            );
        }
        Some(result).filter(|result| *result != OUTDATED)
    }
}

/// No system call returns this.
const OUTDATED: isize = -513;
/// Where [`call_if_current`] has its `syscall`.
const CALL_OFFSET: usize = 16;

#[unsafe(naked)]
extern "C" fn call_if_current() {
    naked_asm!(
        // Cancelling a thread unwinds through here.
        ".cfi_startproc",
        "mov rax, [r9]; cmp rax, [rip + {table}]; jne 2f",
        "mov rax, [r9 + 8]; syscall; ret",
        "2: mov rax, {outdated}; ret",
        ".cfi_endproc",
        table = sym TABLE,
        outdated = const OUTDATED,
    )
}

/// For a signal handler during which the process was restored. If it has interrupted an [`Ids::call`] that the kernel
/// would make again, that looks at the table first.
pub fn reconsider_call(context: &mut libc::ucontext_t) {
    let (start, next) =
        (call_if_current as *const () as usize, &mut context.uc_mcontext.gregs[libc::REG_RIP as usize]);
    if (start..=start + CALL_OFFSET).contains(&(*next as usize)) {
        *next = start as i64;
    }
}

fn own_pid() -> i32 {
    rustix::process::getpid().as_raw_pid()
}

fn parents_pid() -> i32 {
    Pid::as_raw(rustix::process::getppid())
}

/// Called once in each restored process, with the [`known_pid`] and the [`known_parent`] of the image.
pub fn assume(pid: i32, parent: i32) {
    FORMER.iter().fold(OWN.swap(own_pid(), Relaxed), |newer, id| id.swap(newer, Relaxed));
    assume_all(vec![Pair { real: own_pid(), known: pid }, Pair { real: parents_pid(), known: parent }]);
}

/// Comes after [`assume`] if the rank has several processes.
pub fn assume_all(restored: Vec<Pair>) {
    publish(with_aliases(restored));
}

/// The kernel may give an old id to a new process, which then has to go by another.
fn with_aliases(mut pairs: Vec<Pair>) -> Vec<Pair> {
    for real in Vec::from_iter(pairs.iter().map(|pair| pair.known)) {
        if real < FIRST_ALIAS && pairs.iter().all(|pair| pair.real != real) {
            let free = (FIRST_ALIAS + real..).find(|id| pairs.iter().all(|pair| pair.known != *id));
            pairs.extend(free.map(|known| Pair { real, known }));
        }
    }
    pairs
}

fn publish(mut pairs: Vec<Pair>) {
    pairs.retain(|pair| pair.real > 0 && pair.known > 0);
    pairs.push(END);
    TABLE.store(pairs.leak().as_mut_ptr(), SeqCst);
}

/// Whether this is a process that has been restored, or something that one has started since.
pub fn has_aliases() -> bool {
    Ids::now().pairs().next().is_some()
}

/// The value of [`IDS_VARIABLE`]. `None` before the first restore.
pub fn bequest() -> Option<String> {
    let words = Ids::now().pairs().map(|Pair { real, known }| format!("{known}:{real}"));
    has_aliases().then(|| Vec::from_iter(words).join(":"))
}

/// Called once in each program that a rank starts or turns into.
pub fn inherit() {
    let text = std::env::var(IDS_VARIABLE).unwrap_or_default();
    let ids = Vec::from_iter(text.split(':').map_while(|id| id.parse().ok()));
    publish(ids.as_chunks().0.iter().map(|&[known, real]| Pair { real, known }).collect());
    if Ids::now().pairs().any(|pair| pair.real == own_pid()) {
        OWN.store(own_pid(), Relaxed);
    }
}

/// For a forked child.
pub fn begin_in_child() {
    FORMER.iter().chain([&OWN]).for_each(|id| id.store(0, Relaxed));
}

/// False in a child that has been forked since the last restore.
pub fn is_restored() -> bool {
    let _shield = CriticalSection::raise();
    OWN.load(Relaxed) != 0 && OWN.load(Relaxed) == own_pid()
}

pub fn known_pid() -> i32 {
    let _shield = CriticalSection::raise();
    known_pid_of(own_pid())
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
    known_pid_of(parents_pid())
}

/// The reverse of [`real_pid`].
pub fn known_pid_of(real: i32) -> i32 {
    Ids::now().known(real)
}

/// What the kernel calls the process that the program calls `known`. It holds while a shield is up.
pub fn real_pid(known: i32) -> i32 {
    Ids::now().real(known)
}

/// Likewise, for an id in a path below `/proc`. That may be the kernel's, read from the link `self` before a restore.
pub fn real_pid_in_proc(id: i32) -> i32 {
    let is_former = FORMER.iter().any(|it| it.load(Relaxed) == id) && real_pid(id) == id && is_restored();
    if is_former && Pid::from_raw(id).is_some_and(|pid| !is_child(pid)) { own_pid() } else { real_pid(id) }
}

/// The kernel may have given an old id to a child.
fn is_child(pid: Pid) -> bool {
    waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_processes_go_by_one_id_whichever_the_kernel_gives_out() {
        let restored = [(20, 10), (10, 11), (21, FIRST_ALIAS + 11), (22, 22)];
        let mut pairs = with_aliases(restored.map(|(real, known)| Pair { real, known }).into());
        pairs.push(END);
        let ids = Ids(pairs.as_ptr());
        assert!(restored.iter().all(|&(real, known)| ids.known(real) == known));
        assert!((1..30).all(|real| ids.real(ids.known(real)) == real));
    }

    #[test]
    fn a_call_is_made_only_in_the_life_of_its_table() {
        let other = [END];
        // SAFETY: the call has no arguments, and the routine is that long.
        unsafe {
            assert_eq!(Ids::now().call(libc::SYS_getpid, [0; 6]), Some(own_pid() as isize));
            assert_eq!(Ids(other.as_ptr()).call(libc::SYS_getpid, [0; 6]), None);
            assert_eq!(*(call_if_current as *const [u8; 2]).byte_add(CALL_OFFSET), [0x0f, 0x05]);
        }
    }
}
