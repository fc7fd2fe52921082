//! Open MPI's receive of a message that `MPI_Mprobe` has matched, which is how mpi4py receives objects.
//!
//! It does not acknowledge an `MPI_Ssend`, so the sender waits for ever. And if the datatype has gaps, it
//! receives into a buffer of its own and never copies that out. Nor does it give the message's handle back.

use super::is_open_mpi;
use super::tables::{Datatype, Item, MPI_UNDEFINED, Message, Messaging, Original, ReceiveMatched};
use crate::calls::{Word, call};
use crate::{TAGGED_LANE, refuse, symbols, this_rank};
use cutline_protocol::Rank;
use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// The bits of Open MPI's tags that ask for an acknowledgement, and that give one.
const SYNCHRONOUS: u64 = 1 << 32;
const ACKNOWLEDGEMENT: u64 = 1 << 33;
/// A bit that is free in every context, as those are aligned.
const MATCHED: usize = 1;

static BEGIN: Original<ReceiveMatched> = Original::new();
static RECEIVE: Original<ReceiveMatched> = Original::new();

/// Acknowledges a matched message if its sender asked. Returns the context to receive it with.
pub(crate) fn acknowledge(from: Rank, tag: u64, context: usize) -> usize {
    if !is_open_mpi() {
        return context;
    }
    if tag & SYNCHRONOUS != 0 {
        let tag = tag & !SYNCHRONOUS | ACKNOWLEDGEMENT;
        // SAFETY: an empty message reads no memory.
        unsafe { this_rank().endpoint.send(TAGGED_LANE, from, tag, 0, [].as_ptr(), 0, None) };
    }
    context | MATCHED
}

/// The context and the tag to report, such that a mended Open MPI does not acknowledge a second time. The context
/// differs only for a matched receive.
#[inline]
pub(crate) fn hide_acknowledged(context: usize, tag: u64) -> (usize, u64) {
    if context & MATCHED == 0 { (context, tag) } else { (context & !MATCHED, tag & !SYNCHRONOUS) }
}

pub(super) fn patch(messaging: &mut Messaging) {
    BEGIN.replace(&mut messaging.pml_imrecv, begin);
    RECEIVE.replace(&mut messaging.pml_mrecv, receive);
}

/// With a derived datatype this leaves the request complete. The wait is short, as the message has been sent.
unsafe extern "C" fn begin(
    buffer: *mut u8,
    count: usize,
    datatype: *const Datatype,
    message: *mut *mut Message,
    request: Word,
) -> c_int {
    // SAFETY: the MPI's own call, whose request it is.
    unsafe {
        mended(buffer, count, datatype, message, |into, count, datatype| {
            let (mut result, mut is_done) =
                (BEGIN.get()(into, count, datatype, message, request), into == buffer);
            while result == 0 && !is_done {
                let mut flag = 0;
                result = call!(PMPI_Request_get_status(*(request as *const Word), &raw mut flag, 0));
                is_done = flag != 0;
            }
            result
        })
    }
}

unsafe extern "C" fn receive(
    buffer: *mut u8,
    count: usize,
    datatype: *const Datatype,
    message: *mut *mut Message,
    status: Word,
) -> c_int {
    // SAFETY: the MPI's own call.
    unsafe {
        mended(buffer, count, datatype, message, |into, count, datatype| {
            RECEIVE.get()(into, count, datatype, message, status)
        })
    }
}

/// Has `receive` take the message, by way of packed bytes unless the datatype is a plain predefined one.
///
/// # Safety
/// The contract of `MPI_Mrecv`.
unsafe fn mended(
    buffer: *mut u8,
    count: usize,
    datatype: *const Datatype,
    message: *mut *mut Message,
    receive: impl FnOnce(*mut u8, usize, *const Datatype) -> c_int,
) -> c_int {
    static PACKED: OnceLock<Word> = OnceLock::new();
    // SAFETY: each call is given the program's arguments, or ours of the types that it declares.
    unsafe {
        let (handle, layout @ Datatype { size, lb, ub, .. }) = (*message, *datatype);
        // A release that gives the handle back itself overwrites this.
        (*handle)._item.opal_list_next = handle as Word;
        let len = count * size;
        let result = if len == 0 || (!layout.is_derived() && ub - lb == size as isize) {
            receive(buffer, count, datatype)
        } else {
            if len > c_int::MAX as usize {
                refuse(
                    "MPI_Mrecv was given over 2 GiB of a derived datatype, which Open MPI would garble; use MPI_Recv",
                );
            }
            let (mut bytes, packed) =
                (vec![0u8; len], *PACKED.get_or_init(|| symbols::variable(c"ompi_mpi_packed") as Word));
            // A shorter message must leave the rest of the buffer as it is.
            call!(ompi_datatype_sndrcv(buffer, count, datatype, bytes.as_mut_ptr(), len, packed));
            let result = receive(bytes.as_mut_ptr(), len, packed as _);
            call!(ompi_datatype_sndrcv(bytes.as_ptr(), len, packed, buffer, count, datatype));
            result
        };
        if *message != handle && (*handle)._item.opal_list_next == handle as Word {
            give_back(handle);
        }
        result
    }
}

/// # Safety
/// The handle came from the MPI's list of free ones, and nobody uses it any more.
unsafe fn give_back(handle: *mut Message) {
    static LIST: OnceLock<Word> = OnceLock::new();
    static FORTRAN_TABLE: OnceLock<Word> = OnceLock::new();
    // SAFETY: the caller's promise.
    unsafe {
        let index = std::mem::replace(&mut (*handle).m_f_to_c_index, MPI_UNDEFINED);
        if index != MPI_UNDEFINED {
            let table =
                *FORTRAN_TABLE.get_or_init(|| symbols::variable(c"ompi_message_f_to_c_table") as Word);
            call!(opal_pointer_array_set_item(table, index, 0));
        }
        push(*LIST.get_or_init(|| symbols::variable(c"ompi_message_free_list") as Word), handle.cast());
    }
}

/// Pushes an item onto one of the MPI's lists of free ones, which is a lock-free stack. No exported function does that.
///
/// # Safety
/// The item came from that list, and nobody uses it any more.
pub(super) unsafe fn push(list: Word, item: *mut Item) {
    /// After the list's object header and the counter that only taking changes.
    const TOP_OFFSET: usize = 24;
    // SAFETY: the caller's promise, and the list's top is only ever changed atomically among threads.
    unsafe {
        // Where the processor's double-word swap is not used, an item cannot be taken while this is set.
        let is_taken = &raw mut (*item).item_free;
        is_taken.write_volatile(1);
        let _ = AtomicUsize::from_ptr((list + TOP_OFFSET) as _).fetch_update(SeqCst, SeqCst, |next| {
            (*item).opal_list_next = next;
            Some(item as Word)
        });
        is_taken.write_volatile(0);
    }
}
