//! A store to a mapped file cannot check the lease, so a process that makes them is stopped when that lapses.

use crate::agent::{self, Relation};
use crate::{ending, endpoint};
use cutline_guest::Shield;
use cutline_image::curfew;

/// Before the process's first such store.
pub(crate) fn watch() {
    if matches!(agent::relation(), Relation::Rank) {
        curfew::impose(cutline_files::lease_end_ns);
        endpoint().wake_keeper();
    } else {
        stand_in_for_keeper();
        curfew::impose(cutline_files::lease_end_ns);
    }
}

/// It inherits the mappings. No thread can be made until `fork` has got as far as its handlers.
pub(crate) extern "C" fn watch_forked_child() {
    if curfew::is_imposed() {
        let _shield = Shield::raise();
        stand_in_for_keeper();
    }
}

fn stand_in_for_keeper() {
    if let Err(error) = cutline_image::spawn_keeper(keep_for_ever) {
        ending::refuse(&format!("has a child that stores to mapped files, and cannot be watched: {error}"));
    }
}

fn keep_for_ever() -> ! {
    let rest = curfew::KEEP_EVERY.try_into().expect("it is short");
    loop {
        curfew::keep();
        let _ = rustix::thread::nanosleep(&rest);
    }
}
