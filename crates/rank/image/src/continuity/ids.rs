//! The ids of the process and its threads, which the program keeps although a restore brings new ones.
//!
//! The C library writes a thread's id into every recursive or error-checking lock that it takes, so changing
//! it would make a thread a stranger to its own locks. The old ids stay, and are translated on their way to
//! the kernel. A new thread that the kernel gives one of them goes by an alias.

use super::usage::Spent;
use cutline_guest::{CriticalSection, identity};
use libc::{pid_t, pthread_t};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, PoisonError};

/// The kernel's ids end at 2^22, and a lock has room for 30 bits.
static NEXT_ALIAS: AtomicI32 = AtomicI32::new(1 << 23);
/// Where in a `pthread_t` the C library keeps the id.
static ID_OFFSET: AtomicUsize = AtomicUsize::new(0);
/// By the id that the program knows. Holds the threads of the last image, and those with aliases.
static RENUMBERED: Mutex<BTreeMap<pid_t, Renumbered>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy)]
pub(crate) struct Renumbered {
    pub(crate) real: pid_t,
    pub(crate) spent_before: Spent,
}

pub(super) fn install() {
    let address = crate::threads::thread::id_address().unwrap_or(0);
    // SAFETY: asking has no effect.
    ID_OFFSET.store(address.saturating_sub(unsafe { libc::pthread_self() } as usize), SeqCst);
}

/// Gives the program that a restored rank has turned into by `exec` the id that the rank had. Call it in the main
/// thread, once ids are translated, and while the thread holds no lock of the C library's.
pub fn keep_across_exec() {
    if identity::is_restored() {
        // SAFETY: this thread's own descriptor.
        unsafe { known_id(libc::pthread_self()).store(identity::known_pid(), SeqCst) };
        renumber_this_thread(Spent::default());
    }
}

/// `None` until the first restore, and in a child that has been forked since.
fn with_table<T>(work: impl FnOnce(&mut BTreeMap<pid_t, Renumbered>) -> T) -> Option<T> {
    let _shield = CriticalSection::raise();
    identity::is_restored().then(|| work(&mut RENUMBERED.lock().unwrap_or_else(PoisonError::into_inner)))
}

pub(crate) fn forget_threads() {
    with_table(BTreeMap::clear);
}

/// For a thread that has just been restored.
pub(crate) fn renumber_this_thread(spent_before: Spent) {
    with_table(|table| table.insert(gettid(), Renumbered { real: real_thread_id(), spent_before }));
}

/// For a thread that may have just been started, and if so holds no lock yet.
pub(crate) fn avoid_taken_id() {
    with_table(|table| {
        if table.get(&gettid()).is_some_and(|holder| holder.real != real_thread_id()) {
            let alias = NEXT_ALIAS.fetch_add(1, SeqCst);
            table.insert(alias, Renumbered { real: real_thread_id(), spent_before: Spent::default() });
            // SAFETY: this thread's own descriptor.
            unsafe { known_id(libc::pthread_self()).store(alias, SeqCst) };
            super::pthread::watch_for_exit();
        }
    });
}

/// The answer holds only as long as the caller keeps a shield up.
pub(crate) fn look_up(known: pid_t) -> Renumbered {
    let found = with_table(|table| table.get(&known).copied()).flatten();
    found.unwrap_or_else(|| {
        let of_process = identity::real_pid(known);
        let real = if of_process != known && is_own_thread(known) { known } else { of_process };
        Renumbered { real, spent_before: Spent::default() }
    })
}

/// The kernel may have given a new thread the old id of another of the rank's processes.
fn is_own_thread(real: pid_t) -> bool {
    let process = rustix::process::getpid().as_raw_pid();
    // SAFETY: signal 0 is not sent.
    unsafe { crate::kernel::call(libc::SYS_tgkill, [process as usize, real as usize, 0]) }.is_ok()
}

pub(crate) fn while_locked<T>(work: impl FnOnce() -> T) -> T {
    let _table = RENUMBERED.lock();
    work()
}

pub fn real_id_of_thread(known: pid_t) -> pid_t {
    look_up(known).real
}

/// What the program calls the thread, or the process, that the kernel calls `real`.
pub fn known_id_of(real: pid_t) -> pid_t {
    let found =
        with_table(|table| table.iter().find(|(_, thread)| thread.real == real).map(|(known, _)| *known));
    found.flatten().unwrap_or_else(|| identity::known_pid_of(real))
}

/// # Safety
/// The thread must not have been joined.
pub(super) unsafe fn known_id<'a>(thread: pthread_t) -> &'a AtomicI32 {
    // A process that is not a rank has not looked yet.
    if ID_OFFSET.load(SeqCst) == 0 {
        install();
    }
    // SAFETY: the kernel reported this offset, and clears the word itself when the thread ends.
    unsafe { AtomicI32::from_ptr((thread as usize + ID_OFFSET.load(SeqCst)) as _) }
}

pub(super) fn real_thread_id() -> pid_t {
    rustix::thread::gettid().as_raw_pid()
}

#[unsafe(naked)]
pub extern "C" fn getpid() -> pid_t {
    std::arch::naked_asm!("mov rdi, [rsp]", "jmp {}", sym identity::pid_for)
}

pub(crate) fn gettid() -> pid_t {
    let _shield = CriticalSection::raise();
    if identity::is_restored() {
        // SAFETY: this thread's own descriptor.
        unsafe { known_id(libc::pthread_self()).load(SeqCst) }
    } else {
        real_thread_id()
    }
}
