//! Catches every system call of a rank and of the programs that it starts, and treats it as one [`table`] says.
//!
//! A call reaches `dispatch` in one of three ways, from the quickest to the slowest:
//!
//! 1. `functions` lists the C library's functions that are overwritten with a jump to one of ours.
//! 2. `sites` rewrites the library's remaining `syscall` instructions, which it has inlined everywhere.
//! 3. `trap` has the kernel report every other `syscall` instruction outside this library, by Syscall User Dispatch.
//!    `hot_sites` then spares the trap to those that only wait and wake, as an OpenMP runtime's do.
//!    On a kernel that cannot, `code_check` and `generated_code` refuse a program that has such instructions.
//!
//! `patch` and `object` find and change the code. `processes` and `exec` keep new threads, children and programs
//! intercepted. What a call needs beyond that is done by the handlers in `cutline-image`, and by the [`Hooks`].

mod code_check;
mod dispatch;
mod exec;
mod find_sites;
mod free_numbers;
mod functions;
mod generated_code;
mod hooks;
mod hot_sites;
mod in_place;
mod interrupted;
mod left_out;
mod object;
mod patch;
mod processes;
mod redirection;
mod refusal;
mod sigsys;
mod sites;
pub mod table;
mod trampolines;
mod trap;
mod user_dispatch;

#[doc(hidden)]
pub use cutline_image::continuity;
pub use hooks::Hooks;
pub use patch::PatchError;
pub use user_dispatch::is_available as is_user_dispatch_available;

#[derive(Debug, thiserror::Error)]
pub enum InstallError {
    #[error(
        "has a C library that cutline cannot intercept: {0}; use a distribution's own glibc, 2.28 or later"
    )]
    Library(#[from] PatchError),
    #[error(
        "has a C library that makes a system call at offset {0:#x}, which cutline cannot see without Syscall User \
         Dispatch; run it on Linux 5.11 or later"
    )]
    UnseenCall(usize),
    #[error("cannot have its system calls trapped: {0}")]
    Trap(#[from] rustix::io::Errno),
}

/// Starts to intercept this process's system calls. Call it once, while there is only one thread.
pub fn install(hooks: Hooks) -> Result<(), InstallError> {
    let _shield = cutline_guest::CriticalSection::raise();
    hooks::set(hooks);
    exec::install();
    in_place::install();
    let parts = object::Object::c_library()?;
    let replacements = functions::locate(&parts)?;
    let replaced = Vec::from_iter(replacements.iter().map(|replacement| replacement.entry));
    let rewrites = parts.iter().map(|part| sites::Rewrite::of_c_library(part, &replaced));
    let rewrites = rewrites.collect::<Result<Vec<_>, _>>()?;
    if !user_dispatch::prepare() {
        if let Some(offset) = rewrites.iter().find_map(sites::Rewrite::first_unaccounted) {
            return Err(InstallError::UnseenCall(offset));
        }
        generated_code::install()?;
        code_check::install(&parts)?;
    }
    trap::install()?;
    for (part, rewrite) in parts.iter().zip(rewrites) {
        // SAFETY: the code is writable, and each replacement keeps its function's contract.
        part.while_writable(|| unsafe {
            replacements.iter().filter(|it| part.code.contains(&it.entry)).for_each(|it| it.apply());
            rewrite.apply();
        })?;
    }
    continuity::stacks::begin_process();
    user_dispatch::enable_in_this_thread();
    cutline_image::on_thread_restored(user_dispatch::enable_in_this_thread);
    Ok(())
}

/// Exports, under the C library's names, our versions of the functions that cannot be overwritten: the original is
/// still needed, or is the vDSO's. Use it once, in the preloaded library. Exported from this crate, they would also
/// take over in any executable that links it.
#[macro_export]
macro_rules! export_interposers {
    () => {
        $crate::export_interposers! {
            clocks: gettimeofday time;
            ids: getpid;
            stacks: makecontext;
            pthread: pthread_create pthread_cancel pthread_kill;
            deadlines: pthread_cond_timedwait pthread_cond_clockwait sem_timedwait sem_clockwait
                pthread_mutex_timedlock pthread_mutex_clocklock pthread_timedjoin_np pthread_clockjoin_np
                pthread_rwlock_timedrdlock pthread_rwlock_clockrdlock
                pthread_rwlock_timedwrlock pthread_rwlock_clockwrlock;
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
