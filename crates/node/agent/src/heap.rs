//! Gives back the memory that a snapshot has needed, since it belongs to the model.
//!
//! Each snapshot starts threads with buffers of megabytes. Left alone, glibc deals them an arena each, and every
//! arena keeps the most that it has ever held, so that an agent creeps up for as long as it runs.

/// To be called before the threads start. Only the first arena can be trimmed to its end.
pub(crate) fn keep_in_one_piece() {
    // SAFETY: it sets a number, under the allocator's own lock.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
}

pub(crate) fn give_back() {
    // SAFETY: it touches only free memory, under the allocator's own lock.
    unsafe { libc::malloc_trim(0) };
}
