//! Open MPI's copy from one datatype to another within a rank, as for a one-sided call on the rank's own window.
//!
//! It goes by pieces of 64 KiB, and loses its place in an array of a type that is contiguous but has a gap at either end,
//! such as a row with a halo. A plain run does so too. One type that names the whole array is copied in another way.

use super::tables::{Datatype, OPAL_DATATYPE_FLAG_CONTIGUOUS, OPAL_DATATYPE_FLAG_NO_GAPS};
use crate::calls::{Word, call};
use std::ffi::c_int;

const PIECE_BYTES: usize = 64 << 10;

#[unsafe(export_name = "ompi_datatype_sndrcv")]
unsafe extern "C" fn copy(
    source: Word,
    count: c_int,
    datatype: *const Datatype,
    target: Word,
    target_count: c_int,
    target_type: *const Datatype,
) -> c_int {
    // SAFETY: the MPI's own call, with a type that names the same cells.
    unsafe {
        let real = |count: c_int, datatype: *const Datatype| {
            call!(ompi_datatype_sndrcv(source, count, datatype, target, target_count, target_type))
        };
        // A program may pass anything for the type of nothing.
        if count <= 1 || target_count == 0 || datatype == target_type {
            return real(count, datatype);
        }
        let Datatype { flags, size, .. } = *datatype;
        let has_gaps_at_ends = flags & (OPAL_DATATYPE_FLAG_CONTIGUOUS | OPAL_DATATYPE_FLAG_NO_GAPS)
            == OPAL_DATATYPE_FLAG_CONTIGUOUS;
        if !has_gaps_at_ends || count as usize * size <= PIECE_BYTES {
            return real(count, datatype);
        }
        let mut whole: *const Datatype = std::ptr::null();
        call!(PMPI_Type_contiguous(count, datatype, &raw mut whole));
        call!(PMPI_Type_commit(&raw mut whole));
        let result = real(1, whole);
        call!(PMPI_Type_free(&raw mut whole));
        result
    }
}
