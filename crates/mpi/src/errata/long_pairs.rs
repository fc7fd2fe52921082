//! MPICH answers a fetching accumulate in pieces: of 16 KiB within a rank, and else of 100 KiB. Where one ends within a
//! pair that has a gap, such as `MPI_DOUBLE_INT`, it drops the rest. Only `MPI_Rget_accumulate` reports that.

use super::is_open_mpi;
use crate::calls::{Word, call, intercept};
use crate::{refuse, symbols};
use std::ffi::c_int;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

/// What surely fits one piece, within a rank and between two.
const OWN_PIECE_BYTES: i64 = 16_000;
const PIECE_BYTES: i64 = 102_000;
/// MPICH's handles, from `MPI_DOUBLE_INT` to `MPI_LONG_DOUBLE_INT`.
const PAIRS_WITH_GAPS: RangeInclusive<u32> = 0x8c00_0001..=0x8c00_0004;

intercept!(MPI_Get_accumulate(a b c result count datatype rank h i j k window) |real| {
    static IS_MPICH: OnceLock<bool> = OnceLock::new();
    let is_mpich = *IS_MPICH.get_or_init(|| !is_open_mpi() && symbols::find(c"PMPI_Type_get_envelope_c").is_some());
    let outcome = real();
    // SAFETY: the MPI has just accepted the datatype and the window.
    if is_mpich && outcome == 0 && unsafe { is_garbled(count as c_int, datatype as u32, rank as c_int, window) } {
        refuse(
            "MPICH would garble this long MPI_Get_accumulate of pairs such as MPI_DOUBLE_INT; \
             make it in parts of less than 16,000 bytes",
        );
    }
    outcome
});

/// # Safety
/// `window` is one of the MPI's, and so is `datatype` unless there is nothing to fetch.
unsafe fn is_garbled(count: c_int, datatype: u32, rank: c_int, window: Word) -> bool {
    let (mut size, mut group, mut own_rank): (i64, c_int, c_int) = (0, 0, 0);
    // SAFETY: these are the calls' types.
    unsafe {
        if count <= 0 || rank < 0 {
            return false;
        }
        call!(PMPI_Type_size_x(datatype, &raw mut size));
        let bytes = size.saturating_mul(count.into());
        if bytes <= OWN_PIECE_BYTES {
            return false;
        }
        call!(PMPI_Win_get_group(window, &raw mut group));
        call!(PMPI_Group_rank(group, &raw mut own_rank));
        call!(PMPI_Group_free(&raw mut group));
        (rank == own_rank || bytes > PIECE_BYTES) && has_pairs(datatype, false)
    }
}

/// `must_free` if a derived `datatype` is a reference of our own.
///
/// # Safety
/// `datatype` is one of the MPI's.
unsafe fn has_pairs(mut datatype: u32, must_free: bool) -> bool {
    let ([mut ints, mut addresses, mut counts, mut types], mut combiner) = ([0_usize; 4], 0 as c_int);
    // SAFETY: each list has the room that the envelope asks for, and nobody reads the numbers.
    unsafe {
        call!(PMPI_Type_get_envelope_c(
            datatype,
            &raw mut ints,
            &raw mut addresses,
            &raw mut counts,
            &raw mut types,
            &raw mut combiner
        ));
        if types == 0 {
            return PAIRS_WITH_GAPS.contains(&datatype);
        }
        let (mut numbers, mut inner) = (vec![0_u64; ints.max(addresses).max(counts)], vec![0_u32; types]);
        let room = numbers.as_mut_ptr();
        call!(PMPI_Type_get_contents_c(
            datatype,
            ints,
            addresses,
            counts,
            types,
            room,
            room,
            room,
            inner.as_mut_ptr()
        ));
        if must_free {
            call!(PMPI_Type_free(&raw mut datatype));
        }
        inner.into_iter().filter(|it| has_pairs(*it, true)).count() > 0
    }
}
