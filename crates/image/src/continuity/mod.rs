//! Keeps the program from noticing that it was stopped, or that it now lives in another process.
//!
//! Thin wrappers of system calls are detoured, which catches the C library's own calls too. Where the
//! original is still needed, the function is interposed instead: see [`export_interposers`](crate::export_interposers).

pub mod addressed;
pub mod clocks;
pub mod deadlines;
mod faults;
pub(crate) mod handlers;
pub mod ids;
pub mod notice;
pub mod pthread;
pub(crate) mod usage;
mod waits;

use cutline_guest::detour::DetourError;

/// Detours each of the C library's functions to the one of the same name here.
macro_rules! detours {
    ($($name:ident),+) => {
        [$((concat!(stringify!($name), "\0"), $name as *const ())),+].into_iter().try_for_each(|(name, ours)| {
            let name = std::ffi::CStr::from_bytes_with_nul(name.as_bytes()).expect("terminated above");
            // SAFETY: a function named after one of the C library's has its signature and contract, and
            // installing happens before the program runs.
            unsafe { cutline_guest::detour::install(name, ours) }
        })
    };
}

/// Calls the function that an interposer hides. It is looked up on first use, since the constructors of
/// other libraries run before ours.
macro_rules! original {
    ($name:ident($($argument:expr),*) -> $result:ty) => {{
        static ENTRY: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
        let entry = $crate::continuity::next_definition(&ENTRY, concat!(stringify!($name), "\0"));
        std::mem::transmute::<usize, unsafe extern "C" fn($(original!(@any $argument)),*) -> $result>(entry)($($argument),*)
    }};
    (@any $argument:expr) => { _ };
}

use {detours, original};

fn next_definition(cache: &std::sync::atomic::AtomicUsize, name: &str) -> usize {
    use std::sync::atomic::Ordering::Relaxed;
    if cache.load(Relaxed) == 0 {
        // SAFETY: `original!` terminates the name.
        cache.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()) } as usize, Relaxed);
    }
    cache.load(Relaxed)
}

pub(crate) fn install() -> Result<(), DetourError> {
    ids::install();
    addressed::install()?;
    pthread::install()?;
    clocks::install()?;
    usage::install()?;
    waits::install()?;
    faults::install()?;
    handlers::install()
}

/// Exports, under the C library's names, the functions that cannot be detours. Use it once, in the preloaded
/// library. Exported from this crate, they would also take over in any executable that links it.
#[macro_export]
macro_rules! export_interposers {
    () => {
        $crate::export_interposers! {
            clocks: gettimeofday time;
            ids: getpid getppid gettid;
            addressed: syscall;
            pthread: pthread_create pthread_cancel pthread_kill;
            deadlines: pthread_cond_timedwait pthread_cond_clockwait sem_timedwait sem_clockwait
                pthread_mutex_timedlock pthread_mutex_clocklock pthread_timedjoin_np pthread_clockjoin_np
                pthread_rwlock_timedrdlock pthread_rwlock_clockrdlock
                pthread_rwlock_timedwrlock pthread_rwlock_clockwrlock timer_create timer_settime;
        }
    };
    ($($module:ident: $($name:ident)+;)+) => {
        $($(const _: () = {
            #[unsafe(naked)]
            #[unsafe(no_mangle)]
            extern "C" fn $name() {
                ::std::arch::naked_asm!("jmp {}", sym $crate::continuity::$module::$name)
            }
        };)+)+
    };
}
