//! A store to a mapped file cannot check the lease, so a process that makes them is stopped when that lapses.

use crate::ending;
use crate::tree::member::{self, Actor};
use crate::tree::succession;
use cutline_guest::CriticalSection;
use cutline_guest::fd_owner::OurThread;
use cutline_image::lease_stop;
use rustix::process::Pid;
use std::sync::atomic::{AtomicI32, Ordering::SeqCst};

static STAND_IN: AtomicI32 = AtomicI32::new(0);

/// Before the process's first such store.
pub(crate) fn watch() {
    if succession::leads() {
        lease_stop::impose(cutline_files::lease_end_ns);
        crate::wake_checkpointer();
    } else {
        stand_in_for_checkpointer();
        lease_stop::impose(cutline_files::lease_end_ns);
    }
}

/// It inherits the mappings. No thread can be made until `fork` has got as far as its handlers.
pub(crate) extern "C" fn watch_forked_child() {
    if lease_stop::is_imposed() {
        let _shield = CriticalSection::raise();
        stand_in_for_checkpointer();
    }
}

fn stand_in_for_checkpointer() {
    if let Err(error) = cutline_image::spawn_checkpointer(stand_in) {
        ending::refuse(&format!("has a child that stores to mapped files, and cannot be watched: {error}"));
    }
}

/// Passes a summons on to the stand-in. False if there is none.
pub(crate) fn wake_stand_in() -> bool {
    // One that has yet to say who it is gets the next.
    if let Some(thread) = Pid::from_raw(STAND_IN.load(SeqCst)).filter(|_| lease_stop::is_imposed()) {
        cutline_guest::ask_to_park(thread);
    }
    lease_stop::is_imposed()
}

/// The life of a thread of ours in a process that does not lead its rank. It ends if it has nothing to do.
pub(crate) fn stand_in() -> ! {
    let rest = lease_stop::KEEP_EVERY.try_into().expect("it is short");
    while lease_stop::is_imposed() && !succession::leads() && !ending::has_finished() {
        STAND_IN.store(rustix::thread::gettid().as_raw_pid(), SeqCst);
        OurThread::StandIn.work();
        lease_stop::keep();
        member::attend(Actor::StandIn);
        OurThread::StandIn.rest();
        let _ = rustix::thread::nanosleep(&rest);
    }
    loop {
        // SAFETY: it ends this thread, which the C library does not count.
        unsafe { cutline_guest::detour::syscall(libc::SYS_exit, [0]) };
    }
}
