//! Gives each of Open MPI's file handles a shared pointer of its own.
//!
//! Without shared memory that pointer is in a file, which is named after the open file and the process id of the handle's first
//! rank. A second handle with the same first rank would rewind it, and so would a rank with the same id on another machine.
//! So while it opens a file, Open MPI is told an id that no other open handle of the job has.

use crate::calls::{Word, intercept};
use crate::{symbols, waiting};
use cutline_guest::{identity, per_thread, probes};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// The kernel's ids end here.
const FIRST_ID: u64 = 1 << 22;

static TAKEN: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
static HANDLES: Mutex<BTreeMap<Word, Number>> = Mutex::new(BTreeMap::new());

// SAFETY: zero is valid, and no reference leaves the function that took it.
per_thread!(unsafe fn told_id() -> &Cell<i32> = "cutline_mpi_told_id");

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Tells this rank's open handles apart. It is used again, since each new name costs an undo record.
struct Number(u64);

impl Number {
    fn take() -> Self {
        let (mut taken, mut number) = (lock(&TAKEN), 0);
        while !taken.insert(number) {
            number += 1;
        }
        Self(number)
    }
}

impl Drop for Number {
    fn drop(&mut self) {
        lock(&TAKEN).remove(&self.0);
    }
}

/// Handlers, profilers and the libraries of file systems get the true id.
fn id_for(caller: usize) -> Option<i32> {
    let name = Path::new(symbols::path_of(caller as _)?).file_name()?.to_str()?;
    (name.starts_with("mca_sharedfp_lockedfile") || name.starts_with("libmpi.so")).then(|| told_id().get())
}

intercept!(MPI_File_open(communicator name mode info handle) |real| {
    let open = || waiting::blocking(&"MPI_File_open", real);
    let Some(this) = crate::THIS_RANK.get().filter(|_| super::is_open_mpi()) else { return open() };
    let number = Number::take();
    let index = number.0 * u64::from(this.world.size) + u64::from(this.world.rank.0);
    // Other jobs may open the same file, and Open MPI's own number for a job has only 16 bits.
    told_id().set((FIRST_ID + index.wrapping_add(this.world.job.0) % (1 << 30)) as i32);
    let result = identity::with_other_pid(id_for, || probes::with_number(told_id().get(), open));
    if result == 0 {
        // Under a profiler this runs twice, and the inner call's number is the one in use.
        // SAFETY: Open MPI has just stored a pointer there.
        lock(&HANDLES).entry(unsafe { *(handle as *const Word) }).or_insert(number);
    }
    result
});

intercept!(
    MPI_File_close(handle) | real | {
        // SAFETY: Open MPI is about to read the same pointer.
        let take = || lock(&HANDLES).remove(unsafe { (handle as *const Word).as_ref() }?);
        let _until_closed = super::is_open_mpi().then(take);
        waiting::blocking(&"MPI_File_close", real)
    }
);
