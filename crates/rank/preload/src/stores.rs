//! A store to a mapped file cannot check the lease, so a process that makes them is stopped when that lapses.

use crate::agent::{self, Relation};
use crate::{ending, endpoint};
use cutline_guest::CriticalSection;
use cutline_image::lease_stop;

/// Before the process's first such store.
pub(crate) fn watch() {
    if matches!(agent::relation(), Relation::Rank) {
        lease_stop::impose(cutline_files::lease_end_ns);
        endpoint().wake_checkpointer();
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
    if let Err(error) = cutline_image::spawn_checkpointer(keep_for_ever) {
        ending::refuse(&format!("has a child that stores to mapped files, and cannot be watched: {error}"));
    }
}

fn keep_for_ever() -> ! {
    let rest = lease_stop::KEEP_EVERY.try_into().expect("it is short");
    loop {
        lease_stop::keep();
        let _ = rustix::thread::nanosleep(&rest);
    }
}
