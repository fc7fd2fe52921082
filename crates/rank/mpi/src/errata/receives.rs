//! Open MPI's receives that end unusually: empty, cancelled, too short for their message, or freed while still active.

use super::is_open_mpi;
use super::sends::{exclusively, uses_threads};
use super::tables::*;
use crate::calls::Word;
use cutline_guest::per_thread;
use std::cell::Cell;
use std::ffi::c_int;

static RECEIVE: Original<Receive> = Original::new();
static POST: Original<Post> = Original::new();
static POST_MATCHED: Original<PostMatched> = Original::new();
static COMPLETE: Original<Complete> = Original::new();
static FREE: Original<Free> = Original::new();

// SAFETY: all zeros are `false`, and no reference leaves the function that took it.
per_thread!(unsafe fn is_next_blocking() -> &Cell<bool> = "cutline_mpi_next_receive_blocks");

/// A receive is marked as finished with before it is marked as complete. If its owner frees it in between, the second
/// mark falls on the next receive that is given the request, which then ends without its message. So completing and
/// freeing exclude each other, as they do for a send.
pub(super) fn patch(messaging: &mut Messaging, transport: &mut Transport) {
    if uses_threads() {
        RECEIVE.replace(&mut messaging.pml_recv, receive);
        POST.replace(&mut transport.mtl_irecv, post);
        POST_MATCHED.replace(&mut transport.mtl_imrecv, post_matched);
    }
}

/// This one's request lies on the stack, is never freed, and is completed by another function.
unsafe extern "C" fn receive(
    buffer: Word,
    count: usize,
    datatype: Word,
    from: c_int,
    tag: c_int,
    communicator: Word,
    status: Word,
) -> c_int {
    is_next_blocking().set(true);
    // SAFETY: the MPI's own call, which posts its receive before it does anything else.
    unsafe { RECEIVE.get()(buffer, count, datatype, from, tag, communicator, status) }
}

unsafe extern "C" fn post(
    transport: Word,
    communicator: Word,
    from: c_int,
    tag: c_int,
    convertor: Word,
    transfer: *mut Transfer,
) -> c_int {
    // SAFETY: the MPI's own call.
    unsafe {
        if !is_next_blocking().replace(false) {
            watch(transfer);
        }
        POST.get()(transport, communicator, from, tag, convertor, transfer)
    }
}

unsafe extern "C" fn post_matched(
    transport: Word,
    convertor: Word,
    message: Word,
    transfer: *mut Transfer,
) -> c_int {
    // SAFETY: the MPI's own call.
    unsafe {
        watch(transfer);
        POST_MATCHED.get()(transport, convertor, message, transfer)
    }
}

/// # Safety
/// The transfer has a request, which only this thread knows to be active.
unsafe fn watch(transfer: *mut Transfer) {
    unsafe extern "C" fn complete(transfer: *mut Transfer) {
        // SAFETY: the MPI's own call.
        exclusively(|| unsafe { COMPLETE.get()(transfer) })
    }
    unsafe extern "C" fn free(request: Made) -> c_int {
        // SAFETY: the MPI's own call.
        exclusively(|| unsafe { FREE.get()(request) })
    }
    // SAFETY: the caller's promise.
    unsafe {
        COMPLETE.replace(&mut (*transfer).completion_callback, complete);
        FREE.replace(&mut (*(*transfer).ompi_req).req_ompi.req_free, free);
    }
}

/// The buffer that Open MPI allocates for a datatype with gaps is freed only after something has been unpacked from it.
/// We free it, and leave none for a mended release to free again. `buffer` is the receive's, if that is known.
///
/// # Safety
/// `context` is that of a tagged receive which stored nothing, and whose completion is yet to be handed over.
#[cold]
pub(crate) unsafe fn free_unused_buffer(context: usize, buffer: Option<*mut u8>) {
    // The receive of an acknowledgement has no buffer, and leaves the field unset.
    if !is_open_mpi() || buffer.is_some_and(<*mut u8>::is_null) {
        return;
    }
    // SAFETY: the context lies in such a request, and the buffer came from `malloc`.
    unsafe {
        let own = &mut (*((context - CONTEXT_OFFSET) as *mut FabricRequest)).buffer;
        if buffer.is_none_or(|buffer| buffer == *own) {
            libc::free(std::mem::take(own).cast());
        }
    }
}

/// Told of a truncation, Open MPI unpacks nothing, loses the tag and the length, and leaves an `MPI_Ssend` waiting.
/// If this returns true, report a success instead: the error is put in when the request is completed.
///
/// # Safety
/// `context` is that of a tagged receive which no probe has matched, and whose completion is yet to be handed over.
#[cold]
pub(crate) unsafe fn take_over_truncation(context: usize, len: usize) -> bool {
    unsafe extern "C" fn complete(transfer: *mut Transfer) {
        // SAFETY: the transfer begins the request that was changed below.
        unsafe {
            let [original, len, ..] = (*transfer.cast::<FabricRequest>()).context;
            let original = std::mem::transmute::<usize, Complete>(original);
            let status = &mut (*(*transfer).ompi_req).req_ompi.req_status;
            (status.MPI_ERROR, status._ucount) = (MPI_ERR_TRUNCATE, len);
            (*transfer).completion_callback = Some(original);
            original(transfer)
        }
    }
    if !is_open_mpi() {
        return false;
    }
    // SAFETY: the context lies in such a request, and is ours until that is posted again.
    let request = unsafe { &mut *((context - CONTEXT_OFFSET) as *mut FabricRequest) };
    let original = request.transfer.completion_callback.replace(complete).expect("a receive has one");
    request.context[..2].copy_from_slice(&[original as usize, len]);
    true
}
