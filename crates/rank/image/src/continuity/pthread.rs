//! The thread functions of the C library that would hand the kernel an id from an earlier life.

use super::ids::{self, known_id, real_thread_id};
use super::{addressed, original, stacks};
use crate::kernel::{self, call};
use cutline_guest::{CriticalSection, PARK_SIGNAL};
use libc::{pid_t, pthread_attr_t, pthread_key_t, pthread_self, pthread_t};
use rustix::fs::OFlags;
use rustix::io::{self, Errno};
use std::ffi::{CStr, CString, c_char, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

const CANCEL_SIGNAL: i32 = 32;

type Routine = unsafe extern "C" fn(*mut c_void) -> *mut c_void;

static AT_THREAD_EXIT: OnceLock<pthread_key_t> = OnceLock::new();

pub(super) fn install() {
    let mut key = 0;
    // SAFETY: the destructor is sound on any thread.
    if unsafe { libc::pthread_key_create(&mut key, Some(bequeath_robust_locks)) } == 0 {
        AT_THREAD_EXIT.get_or_init(|| key);
    }
}

/// For a thread whose real id is not the one that it writes into locks.
pub(crate) fn watch_for_exit() {
    if let Some(&key) = AT_THREAD_EXIT.get() {
        // SAFETY: the value only has to be other than null. For an early key this allocates nothing.
        unsafe { libc::pthread_setspecific(key, std::ptr::dangling()) };
    }
}

/// The kernel tells the next owner of a robust lock that the last one died, if the lock bears its real id.
unsafe extern "C" fn bequeath_robust_locks(_: *mut c_void) {
    let _shield = CriticalSection::raise();
    let [head, _] = crate::threads::thread::robust_list();
    // SAFETY: this is the kernel's `robust_list_head`, a ring of the locks that this very thread holds.
    unsafe {
        let next = |entry: usize| *(entry as *const usize) & !1;
        let word_offset = *(head as *const isize).add(1);
        for entry in std::iter::successors(Some(next(head)), |&entry| Some(next(entry)))
            .take_while(|&entry| entry != head)
        {
            let word = AtomicU32::from_ptr(entry.wrapping_add_signed(word_offset) as _);
            word.fetch_xor((ids::gettid() ^ real_thread_id()) as u32, SeqCst);
        }
    }
}

/// # Safety
/// As for the C library's.
pub unsafe extern "C" fn pthread_create(
    thread: *mut pthread_t,
    attributes: *const pthread_attr_t,
    routine: Routine,
    argument: *mut c_void,
) -> i32 {
    unsafe extern "C" fn start(errand: *mut c_void) -> *mut c_void {
        // SAFETY: boxed below, for this thread alone.
        let (routine, argument, stack_bytes) =
            *unsafe { Box::<(Routine, *mut c_void, usize)>::from_raw(errand.cast()) };
        stacks::note_size(stack_bytes);
        ids::avoid_taken_id();
        // SAFETY: the program's own routine. It may unwind through here, where nothing is left to drop.
        unsafe { routine(argument) }
    }
    // SAFETY: the caller's promise.
    let errand = Box::into_raw(Box::new((routine, argument, unsafe { stacks::size_of_new(attributes) })));
    // SAFETY: the program's own call. If it fails, no thread has taken the box.
    unsafe {
        let error = original!(pthread_create(thread, attributes, start as Routine, errand) -> i32);
        if error != 0 {
            drop(Box::from_raw(errand));
        }
        error
    }
}

/// Also behind `raise` and `abort`.
///
/// # Safety
/// As for the C library's.
pub unsafe extern "C" fn pthread_kill(thread: pthread_t, signal: i32) -> i32 {
    if matches!(signal, CANCEL_SIGNAL | PARK_SIGNAL) {
        return libc::EINVAL;
    }
    // A shield alone would not do: the handler of `abort` would run behind it.
    let mask = kernel::change_signal_mask(libc::SIG_BLOCK, u64::MAX);
    // SAFETY: the caller's promise that the thread has not been joined.
    let sent = unsafe {
        let real = if thread == pthread_self() {
            real_thread_id()
        } else {
            ids::look_up(known_id(thread).load(SeqCst)).real
        };
        if real == 0 { Ok(()) } else { signal_thread(real, signal) }
    };
    kernel::change_signal_mask(libc::SIG_SETMASK, mask);
    sent.err().filter(|&error| error != Errno::SRCH).map_or(0, Errno::raw_os_error)
}

/// # Safety
/// As for the C library's.
pub unsafe extern "C" fn pthread_cancel(thread: pthread_t) -> i32 {
    // SAFETY: the program's own call.
    unsafe {
        // The C library asks for the real process id and then sends a signal, so no restore may come in between.
        let _shield = (thread != pthread_self()).then(CriticalSection::raise);
        original!(pthread_cancel(thread) -> i32)
    }
}

fn signal_thread(real: pid_t, signal: i32) -> io::Result<()> {
    let process = rustix::process::getpid().as_raw_pid();
    addressed::note_signal(process, signal);
    // SAFETY: sending a signal touches no memory.
    unsafe { call(libc::SYS_tgkill, [process as usize, real as usize, signal as usize]) }.map(drop)
}

/// # Safety
/// As for the C library's.
pub unsafe extern "C" fn pthread_sigqueue(thread: pthread_t, signal: i32, value: libc::sigval) -> i32 {
    let (_shield, info) = (CriticalSection::raise(), addressed::queued(signal, value));
    let process = rustix::process::getpid().as_raw_pid() as usize;
    // SAFETY: the program's own call; the kernel only reads `info`.
    let sent = unsafe {
        let real = ids::look_up(known_id(thread).load(SeqCst)).real as usize;
        call(libc::SYS_rt_tgsigqueueinfo, [process, real, signal as usize, info.as_ptr() as usize])
    };
    sent.err().map_or(0, Errno::raw_os_error)
}

/// With its terminator.
const NAME_BYTES: usize = 16;

/// # Safety
/// As for the C library's.
pub unsafe extern "C" fn pthread_getname_np(thread: pthread_t, name: *mut u8, capacity: usize) -> i32 {
    if capacity < NAME_BYTES {
        return libc::ERANGE;
    }
    let (_shield, mut line) = (CriticalSection::raise(), [0; NAME_BYTES]);
    // SAFETY: the program's own call, with room for a name.
    let read = unsafe {
        name_file(thread, OFlags::RDONLY).and_then(|file| io::read(file, &mut line)).map(|len| {
            line[len.saturating_sub(1)] = 0;
            name.copy_from_nonoverlapping(line.as_ptr(), len.max(1));
        })
    };
    read.err().map_or(0, Errno::raw_os_error)
}

/// # Safety
/// As for the C library's.
pub unsafe extern "C" fn pthread_setname_np(thread: pthread_t, name: *const c_char) -> i32 {
    // SAFETY: the program passes a terminated string.
    let (_shield, name) = (CriticalSection::raise(), unsafe { CStr::from_ptr(name) });
    // SAFETY: the program's own call.
    let written = unsafe {
        match name.count_bytes() {
            NAME_BYTES.. => Err(Errno::RANGE),
            _ if thread == pthread_self() => rustix::thread::set_name(name),
            _ => {
                name_file(thread, OFlags::WRONLY).and_then(|file| io::write(file, name.to_bytes()).map(drop))
            }
        }
    };
    written.err().map_or(0, Errno::raw_os_error)
}

/// # Safety
/// The thread must not have been joined.
unsafe fn name_file(thread: pthread_t, flags: OFlags) -> io::Result<kernel::File> {
    // SAFETY: the caller's promise.
    let real = ids::look_up(unsafe { known_id(thread) }.load(SeqCst)).real;
    kernel::open_as(&CString::new(format!("/proc/self/task/{real}/comm")).expect("it has no zero"), flags)
}

/// Makes every lock an ordinary one. The kernel finds the owner of a priority-inheriting lock by the id in
/// it, and priorities only matter to real-time threads.
pub extern "C" fn pthread_mutexattr_setprotocol(_attributes: *mut c_void, protocol: i32) -> i32 {
    if (libc::PTHREAD_PRIO_NONE..=libc::PTHREAD_PRIO_PROTECT).contains(&protocol) { 0 } else { libc::EINVAL }
}
