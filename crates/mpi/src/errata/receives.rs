//! Open MPI's receives that end unusually: empty, cancelled, or too short for their message.

use super::tables::{CONTEXT_OFFSET, FabricRequest, MPI_ERR_TRUNCATE, Transfer};
use super::{is_open_mpi, tables};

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
            let original = std::mem::transmute::<usize, tables::Complete>(original);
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
