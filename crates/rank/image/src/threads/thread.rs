//! What the kernel knows about one thread, and how to tell it again.

use super::affinity;
use super::attributes::Attributes;
use super::bookmark::{ResumePoint, clone_onto, go_on_from};
use crate::continuity::usage::Spent;
use crate::continuity::{deadlines, ids, pthread};
use crate::kernel::{call, give_up};
use crate::process::pending;
use cutline_guest::{c_library, detour};
use rustix::io::Errno;
use rustix::process::{Pid, getpid};
use rustix::thread::{CpuSet, gettid, sched_getaffinity};
use std::cell::Cell;
use std::sync::OnceLock;

const ARCH_SET_GS: usize = 0x1001;
const ARCH_SET_FS: usize = 0x1002;
const ARCH_GET_GS: usize = 0x1004;
const RSEQ_SIGNATURE: usize = 0x5305_3053;
const RSEQ_BYTES_MIN: usize = 32;

/// Where the C library keeps each thread's area for restartable sequences, and its size.
static RSEQ: OnceLock<(isize, usize)> = OnceLock::new();

static ON_RESTORED: OnceLock<fn()> = OnceLock::new();

/// Has each thread of a restored process call `hook`, before it runs any of the program's code. The first hook stays.
pub fn on_thread_restored(hook: fn()) {
    ON_RESTORED.get_or_init(|| hook);
}

/// The program's `rseq`. A restore registers the C library's area again, so no other registration is possible.
///
/// # Safety
/// The arguments must be right for the call.
pub unsafe fn rseq(number: libc::c_long, arguments: detour::Arguments) -> isize {
    let [area, _, flags, ..] = arguments;
    // SAFETY: asking for the thread has no effect, and the rest is the caller's promise.
    unsafe {
        let own_area =
            RSEQ.get().map(|(offset, _)| (libc::pthread_self() as usize).wrapping_add_signed(*offset));
        let is_allowed = own_area == Some(area) && flags as u32 == 0;
        if is_allowed { detour::syscall(number, arguments) } else { -libc::ENOSYS as isize }
    }
}

pub(crate) struct Thread {
    pub(crate) bookmark: ResumePoint,
    pub(crate) id: Pid,
    pub(crate) known_id: i32,
    pub(crate) is_main: bool,
    pub(crate) pointer: usize,
    /// The C library has no use for this register, but some runtimes do.
    gs_base: usize,
    /// The word that the kernel clears when the thread ends, which `pthread_join` waits for.
    id_address: usize,
    robust_list: [usize; 2],
    name: [u8; 16],
    processors: CpuSet,
    pub(crate) attributes: Attributes,
    spent: Spent,
    pending: Cell<Vec<libc::siginfo_t>>,
}

pub(super) fn install() -> std::io::Result<()> {
    if let (Some(offset), Some(size)) = (c_library::find(c"__rseq_offset"), c_library::find(c"__rseq_size")) {
        // SAFETY: their types are given in <sys/rseq.h>.
        let (offset, size) = unsafe { (*offset.cast::<isize>(), *size.cast::<u32>() as usize) };
        if size > 0 {
            RSEQ.get_or_init(|| (offset, size.max(RSEQ_BYTES_MIN)));
        }
    }
    Ok(id_address().map(drop)?)
}

pub(crate) fn id_address() -> Result<usize, Errno> {
    let mut address = 0;
    // SAFETY: the kernel writes one pointer.
    unsafe { call(libc::SYS_prctl, [libc::PR_GET_TID_ADDRESS as usize, &raw mut address as usize])? };
    Ok(address)
}

/// The head of this thread's list of the robust locks that it holds, and the head's size.
pub(crate) fn robust_list() -> [usize; 2] {
    let (mut head, mut bytes) = (0, 0);
    // SAFETY: the kernel writes a pointer and a size.
    let _ = unsafe { call(libc::SYS_get_robust_list, [0, &raw mut head as usize, &raw mut bytes as usize]) };
    [head, bytes]
}

impl Thread {
    pub(crate) fn this() -> Self {
        let (id, mut name, mut gs_base) = (gettid(), [0; 16], 0);
        // SAFETY: the kernel writes one address, and at most 16 bytes of name.
        let pointer = unsafe {
            let _ = call(libc::SYS_arch_prctl, [ARCH_GET_GS, &raw mut gs_base as usize]);
            let _ = call(libc::SYS_prctl, [libc::PR_GET_NAME as usize, name.as_mut_ptr() as usize]);
            libc::pthread_self() as usize
        };
        Self {
            bookmark: ResumePoint::default(),
            id,
            known_id: ids::gettid(),
            is_main: id == getpid(),
            pointer,
            gs_base,
            id_address: id_address().unwrap_or(0),
            robust_list: robust_list(),
            name,
            processors: sched_getaffinity(None).unwrap_or_default(),
            attributes: Attributes::of_this_thread(),
            spent: Spent::by(libc::RUSAGE_THREAD),
            pending: Cell::default(),
        }
    }

    /// Only the thread itself can read the signals that wait for it.
    pub(crate) fn note_pending_signals(&self) {
        let mut signals = pending::take_for_this_thread();
        signals.iter().for_each(pending::queue_for_this_thread);
        crate::continuity::notice::leave_out_of(&mut signals);
        self.pending.set(signals);
    }

    /// Makes a new thread that goes on from the bookmark.
    ///
    /// # Safety
    /// Once for each thread of a restored image.
    pub(crate) unsafe fn respawn(&self) {
        use libc::{
            CLONE_FILES, CLONE_FS, CLONE_SETTLS, CLONE_SIGHAND, CLONE_SYSVSEM, CLONE_THREAD, CLONE_VM,
        };
        let flags =
            CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_SETTLS;
        let (start, bookmark) = (go_on_from as *const (), (&raw const self.bookmark).cast());
        // SAFETY: the stack and the thread pointer are those of a thread that no longer exists.
        let id =
            unsafe { clone_onto(flags as usize, self.bookmark.stack_top(), self.pointer, start, bookmark) };
        if id < 0 {
            give_up("start a thread", Errno::from_raw_os_error(-id as i32));
        }
    }

    /// Turns the calling thread into this one.
    ///
    /// # Safety
    /// As for [`Self::respawn`], and instead of it.
    pub(crate) unsafe fn take_over(&self) -> ! {
        // SAFETY: no thread-local variable is used between the two steps.
        unsafe {
            let _ = call(libc::SYS_arch_prctl, [ARCH_SET_FS, self.pointer]);
            go_on_from(&self.bookmark)
        }
    }

    /// The first thing that the thread does in a restored process.
    pub(crate) fn settle_in(&self) {
        // SAFETY: the kernel is given the very addresses that it had for this thread before.
        unsafe {
            let _ = call(libc::SYS_arch_prctl, [ARCH_SET_GS, self.gs_base]);
            let _ = call(libc::SYS_set_tid_address, [self.id_address]);
            let _ = call(libc::SYS_set_robust_list, self.robust_list);
            let _ = call(libc::SYS_prctl, [libc::PR_SET_NAME as usize, self.name.as_ptr() as usize]);
            if let Some(&(offset, size)) = RSEQ.get() {
                let area = self.pointer.wrapping_add_signed(offset);
                // Marked as unregistered first, so that `sched_getcpu` asks a kernel that refuses.
                (area as *mut i32).add(1).write_volatile(-1);
                let _ = call(libc::SYS_rseq, [area, size, 0, RSEQ_SIGNATURE]);
            }
        }
        self.attributes.put_back().unwrap_or_else(|error| give_up("give a thread its personality", error));
        ids::renumber_this_thread(self.spent);
        ON_RESTORED.get().inspect(|hook| hook());
        pthread::watch_for_exit();
        deadlines::translate_anew();
        self.pending.take().iter().for_each(pending::queue_for_this_thread);
    }

    /// For a restored checkpointer, which has all of the rank's processors. Binds again the threads that the program
    /// or its wrapper had bound.
    pub(crate) fn bind_again<'a>(threads: impl Iterator<Item = &'a Self>) {
        let now = sched_getaffinity(None).unwrap_or_default();
        let before = affinity::note_move(now);
        for thread in threads.filter(|it| it.processors != before) {
            let id = Pid::from_raw(ids::look_up(thread.known_id).real);
            affinity::bind_again(id, thread.processors, before, now);
        }
    }
}
