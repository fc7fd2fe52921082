//! The process id that the program knows, which it keeps although every restore brings a new one.

use crate::Shield;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

static KNOWN: AtomicI32 = AtomicI32::new(0);
/// Zero until the first restore. A child of the rank inherits it, and sees that it is not its own.
static RESTORED_AS: AtomicI32 = AtomicI32::new(0);

fn own_pid() -> i32 {
    rustix::process::getpid().as_raw_pid()
}

/// Called once in each restored process, with the [`known_pid`] of the image.
pub fn assume(known: i32) {
    KNOWN.store(known, Relaxed);
    RESTORED_AS.store(own_pid(), Relaxed);
}

pub fn is_restored() -> bool {
    let _shield = Shield::raise();
    RESTORED_AS.load(Relaxed) != 0 && RESTORED_AS.load(Relaxed) == own_pid()
}

pub fn known_pid() -> i32 {
    let _shield = Shield::raise();
    if is_restored() { KNOWN.load(Relaxed) } else { own_pid() }
}

/// What the kernel calls the process that the program calls `known`. It holds while a shield is up.
pub fn real_pid(known: i32) -> i32 {
    if known == KNOWN.load(Relaxed) && is_restored() { own_pid() } else { known }
}
