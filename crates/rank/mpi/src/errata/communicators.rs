//! Messages that were never received on a communicator which has been freed.
//!
//! A plain run drops them with the communicator's queue. We have one queue for all, and Open MPI gives a freed
//! communicator's number to the next, which would receive them.

use super::is_open_mpi_4;
use super::tables::{ChangeCommunicator, Communicator, Original, Transport};
use crate::calls::Word;
use crate::{TAGGED_LANE, refuse, symbols, this_rank};
use std::ffi::c_int;
use std::sync::Once;

/// The bits of a tag above this hold the communicator's number.
const NUMBER_SHIFT: u32 = 34;
/// Of `c_index`, which is where version 5 keeps it.
const NUMBER_OFFSET_IN_5: usize = 216;
/// `MPI_COMM_WORLD`, `MPI_COMM_SELF` and `MPI_COMM_NULL` come first, in this order.
const PREDEFINED_COUNT: u32 = 3;

static ADD: Original<ChangeCommunicator> = Original::new();
static DELETE: Original<ChangeCommunicator> = Original::new();

pub(super) fn patch(transport: &mut Transport) {
    ADD.replace(&mut transport.mtl_add_comm, add);
    DELETE.replace(&mut transport.mtl_del_comm, delete);
}

/// For those that were still on their way when it was freed, and may be yet. Each member has given the old one up before
/// it agreed to the number, and none sends on the new one before a barrier that follows this. So the order of cause and
/// effect tells the old messages from the new.
unsafe extern "C" fn add(transport: Word, communicator: Word) -> c_int {
    // SAFETY: the MPI's own call.
    unsafe {
        discard_messages(communicator);
        ADD.get()(transport, communicator)
    }
}

unsafe extern "C" fn delete(transport: Word, communicator: Word) -> c_int {
    // SAFETY: the MPI's own call.
    unsafe {
        discard_messages(communicator);
        DELETE.get()(transport, communicator)
    }
}

/// # Safety
/// `communicator` is one of the MPI's.
unsafe fn discard_messages(communicator: Word) {
    static CHECKED: Once = Once::new();
    if !super::sends::uses_threads() {
        // SAFETY: the program calls the MPI from one thread at a time.
        unsafe { crate::known_sends::forget_all() };
    }
    let offset =
        if is_open_mpi_4() { std::mem::offset_of!(Communicator, c_contextid) } else { NUMBER_OFFSET_IN_5 };
    // SAFETY: a communicator is far longer than that.
    let number_of = |communicator: Word| unsafe { *((communicator + offset) as *const u32) };
    let number = number_of(communicator);
    if number < PREDEFINED_COUNT {
        return;
    }
    CHECKED.call_once(|| {
        let predefined = [c"ompi_mpi_comm_world", c"ompi_mpi_comm_self", c"ompi_mpi_comm_null"];
        if predefined.map(|name| number_of(symbols::variable(name) as Word)) != [0, 1, 2] {
            refuse(
                "this Open MPI lays its communicators out in a way that cutline does not know; use another",
            );
        }
    });
    this_rank().endpoint.discard(TAGGED_LANE, u64::from(number) << NUMBER_SHIFT, (1 << NUMBER_SHIFT) - 1);
}
