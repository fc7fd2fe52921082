//! Open MPI's receive of a message that `MPI_Mprobe` has matched, which is how mpi4py receives objects.
//!
//! It does not acknowledge an `MPI_Ssend`, so the sender waits for ever. And if the datatype has gaps, it
//! receives into a buffer of its own and never copies that out.

use super::is_open_mpi;
use crate::calls::{Word, call, intercept};
use crate::{TAGGED_LANE, refuse, symbols, this_rank, waiting};
use cutline_protocol::Rank;
use std::ffi::c_int;

/// The bits of Open MPI's tags that ask for an acknowledgement, and that give one.
const SYNCHRONOUS: u64 = 1 << 32;
const ACKNOWLEDGEMENT: u64 = 1 << 33;
/// A bit that is free in every context, as those are aligned.
const ACKNOWLEDGED: usize = 1;

/// Acknowledges a matched message if its sender asked. Returns the context to receive it with.
pub(crate) fn acknowledge(from: Rank, tag: u64, context: usize) -> usize {
    if tag & SYNCHRONOUS == 0 || !is_open_mpi() {
        return context;
    }
    let tag = tag & !SYNCHRONOUS | ACKNOWLEDGEMENT;
    // SAFETY: an empty message reads no memory.
    unsafe { this_rank().endpoint.send(TAGGED_LANE, from, tag, 0, [].as_ptr(), 0, None) };
    context | ACKNOWLEDGED
}

/// The context and the tag to report, such that a mended Open MPI does not acknowledge a second time.
#[inline]
pub(crate) fn hide_acknowledged(context: usize, tag: u64) -> (usize, u64) {
    if context & ACKNOWLEDGED == 0 { (context, tag) } else { (context & !ACKNOWLEDGED, tag & !SYNCHRONOUS) }
}

intercept!(MPI_Mrecv(buffer count datatype message status) |real| waiting::blocking(|| {
    let mut request: Word = 0;
    // SAFETY: the arguments are the program's, and the request is the receive's.
    unsafe {
        match receive_packed(buffer, count as c_int, datatype, message, &raw mut request as Word) {
            None => real(),
            Some(0) => call!(PMPI_Wait(&raw mut request, status)),
            Some(error) => error,
        }
    }
}));

intercept!(MPI_Imrecv(buffer count datatype message request) |real| {
    // SAFETY: the arguments are the program's.
    unsafe { receive_packed(buffer, count as c_int, datatype, message, request) }.unwrap_or_else(real)
});

/// Does a whole `MPI_Imrecv` by way of packed bytes, and leaves the request complete. `None` if the MPI can
/// be trusted with it. The wait is short, as the message has been sent.
///
/// # Safety
/// The contract of `MPI_Imrecv`.
unsafe fn receive_packed(
    buffer: Word,
    count: c_int,
    datatype: Word,
    message: Word,
    request: Word,
) -> Option<c_int> {
    // SAFETY: each call is given the program's arguments, or ours of the types that it declares.
    unsafe {
        if count <= 0 || !is_open_mpi() {
            return None;
        }
        let len = len_if_intricate(datatype)?.checked_mul(count).unwrap_or_else(|| {
            refuse("MPI_Mrecv was given over 2 GiB of a derived datatype, which Open MPI would garble; use MPI_Recv")
        });
        let (mut bytes, packed) = (vec![0u8; len as usize], symbols::variable(c"ompi_mpi_packed"));
        // A shorter message must leave the rest of the buffer as it is.
        call!(ompi_datatype_sndrcv(buffer, count, datatype, bytes.as_mut_ptr(), len, packed));
        let (mut result, mut is_done) =
            (call!(PMPI_Imrecv(bytes.as_mut_ptr(), len, packed, message, request)), 0);
        while result == 0 && is_done == 0 {
            result = call!(PMPI_Request_get_status(*(request as *const Word), &raw mut is_done, 0));
        }
        call!(ompi_datatype_sndrcv(bytes.as_ptr(), len, packed, buffer, count, datatype));
        Some(result)
    }
}

/// The bytes in one element, unless it is a plain predefined type.
///
/// # Safety
/// `datatype` is one of the MPI's.
unsafe fn len_if_intricate(datatype: Word) -> Option<c_int> {
    const MPI_COMBINER_NAMED: c_int = 0;
    let (mut len, mut combiner, mut ignored, mut bound, mut extent) = (0, 0, 0, 0isize, 0isize);
    // SAFETY: each answer has room.
    unsafe {
        call!(PMPI_Type_size(datatype, &raw mut len));
        call!(PMPI_Type_get_extent(datatype, &raw mut bound, &raw mut extent));
        call!(PMPI_Type_get_envelope(
            datatype,
            &raw mut ignored,
            &raw mut ignored,
            &raw mut ignored,
            &raw mut combiner
        ));
    }
    (len > 0 && (combiner != MPI_COMBINER_NAMED || extent != len as isize)).then_some(len)
}
