//! MPICH unpacks a long active message in pieces: of 16 KiB within a rank, and else of 100 KiB. Where one ends within an
//! element of a datatype that has gaps, it drops the rest, mostly without an error. No piece ends within a byte, so we
//! describe the same memory to it as bytes.

use super::{has_standard_handles, must_fetch_long_messages};
use crate::calls::{Word, call, intercept};
use crate::{refuse, symbols};
use std::ffi::c_int;
use std::sync::OnceLock;

/// What surely fits one piece.
const PIECE_BYTES: i64 = 16_000;

/// What differs between `libmpi` and `libmpi_abi`. A word that starts as 0 has room for the handles of both.
struct Handles {
    is_wide: bool,
    byte: Word,
    null: u32,
}

/// None for any other MPI. `libmpi_abi` has no `PMPIX_` names.
fn handles_of_mpich() -> Option<&'static Handles> {
    static ANSWER: OnceLock<Option<Handles>> = OnceLock::new();
    let find = || {
        symbols::find(c"PMPI_Type_get_envelope_c").filter(|_| must_fetch_long_messages())?;
        Some(match has_standard_handles() {
            true => Handles { is_wide: true, byte: 0x247, null: 0x200 },
            false => Handles { is_wide: false, byte: 0x4c00_010d, null: 0x0c00_0000 },
        })
    };
    ANSWER.get_or_init(find).as_ref()
}

/// `$count` of `$datatype` is where the data goes, and `$rank` is the other end.
macro_rules! receiving_bytes {
    ($($name:ident($($argument:ident)*) $([$($wide:tt)*])?: $count:expr, $datatype:ident, $rank:ident;)*) => {$(
        intercept!($name($($argument)*) $([$($wide)*])? |real, with| {
            if stringify!($name).starts_with("MPI_Rget") {
                // As in `polling_first`.
                super::serve_windows();
            }
            // SAFETY: the program's own call, with a datatype of the same layout. MPICH keeps that while it needs it.
            unsafe {
                let Some(mut bytes) = substitute($count, $datatype, $rank as c_int) else {
                    return real();
                };
                let $datatype = bytes;
                let outcome = with($($argument),*);
                call!(PMPI_Type_free(&raw mut bytes));
                outcome
            }
        });
    )*};
}

receiving_bytes! {
    MPI_Put(a b c rank e f datatype h) [b: count, f: count]: count_of(f), datatype, rank;
    MPI_Rput(a b c rank e f datatype h i) [b: count, f: count]: count_of(f), datatype, rank;
    MPI_Get(a b datatype rank e f g h) [b: count, f: count]: count_of(b), datatype, rank;
    MPI_Rget(a b datatype rank e f g h i) [b: count, f: count]: count_of(b), datatype, rank;
    MPI_Get_accumulate(a b c d e datatype rank h i j k l) [b: count, e: count, i: count]: count_of(e), datatype, rank;
    MPI_Rget_accumulate(a b c d e datatype rank h i j k l m) [b: count, e: count, i: count]: count_of(e), datatype, rank;
    MPI_Precv_init(a parts count datatype rank f g h i):
        (count as i64).saturating_mul((parts as c_int).into()), datatype, rank;
}

/// A new datatype to receive with, if MPICH cannot be trusted with this one.
///
/// # Safety
/// `datatype` is one of the MPI's, unless there is nothing to receive.
unsafe fn substitute(count: i64, datatype: Word, rank: c_int) -> Option<Word> {
    let handles = handles_of_mpich()?;
    if count <= 0 || rank < 0 || datatype as u32 == handles.null {
        return None;
    }
    // SAFETY: passed on.
    unsafe {
        let size = bytes_in(datatype);
        if size.saturating_mul(count) <= PIECE_BYTES {
            return None;
        }
        // Every piece is a multiple of these. Most datatypes end here, and keep their short description.
        let sizes = element_sizes(handles, datatype, false);
        if matches!(sizes, 1 | 2 | 4 | 8 | 16) {
            return None;
        }
        if symbols::find(c"MPIX_Type_iov").is_some() {
            return Some(as_bytes(handles, datatype, size));
        }
        let [mut start, mut extent, mut true_extent] = [0_i64; 3];
        call!(PMPI_Type_get_extent_x(datatype, &raw mut start, &raw mut extent));
        call!(PMPI_Type_get_true_extent_x(datatype, &raw mut start, &raw mut true_extent));
        if true_extent != size || (count > 1 && extent != size) {
            refuse(
                "this MPICH may garble a long transfer of structures with gaps; use MPICH 4.1 or later, or make it in \
                 parts of less than 16,000 bytes",
            );
        }
        None
    }
}

/// # Safety
/// `datatype` is one of the MPI's.
unsafe fn bytes_in(datatype: Word) -> i64 {
    let mut size = 0_i64;
    // SAFETY: this is the call's type.
    unsafe { call!(PMPI_Type_size_x(datatype, &raw mut size)) };
    size
}

/// # Safety
/// `datatype` is one of the MPI's, and holds `size` bytes.
unsafe fn as_bytes(handles: &Handles, datatype: Word, size: i64) -> Word {
    let [mut blocks, mut covered, mut start, mut extent, mut true_start, mut true_extent] = [0_i64; 6];
    let (mut scattered, mut resized): (Word, Word) = (0, 0);
    // SAFETY: these are the calls' types, and the list has the room that MPICH asks for.
    unsafe {
        call!(PMPI_Type_get_extent_x(datatype, &raw mut start, &raw mut extent));
        call!(PMPI_Type_get_true_extent_x(datatype, &raw mut true_start, &raw mut true_extent));
        call!(MPIX_Type_iov_len(datatype, size, &raw mut blocks, &raw mut covered));
        let mut list = vec![[0_i64; 2]; blocks as usize];
        call!(MPIX_Type_iov(datatype, 0, list.as_mut_ptr(), list.len(), &raw mut blocks));
        list.truncate(blocks as usize);
        // For a single block MPICH may leave out where it starts.
        if let [[place, _]] = &mut list[..] {
            *place = true_start;
        }
        let (mut places, mut lengths) = (Vec::<i64>::new(), Vec::<i64>::new());
        for [place, length] in list.into_iter().filter(|[_, length]| *length > 0) {
            match places.last().zip(lengths.last_mut()) {
                Some((last, grown)) if last + *grown == place => *grown += length,
                _ => {
                    places.push(place);
                    lengths.push(length);
                }
            }
        }
        if lengths.iter().sum::<i64>() != size
            || call!(PMPI_Type_create_hindexed_c(
                places.len(),
                lengths.as_ptr(),
                places.as_ptr(),
                handles.byte,
                &raw mut scattered
            )) != 0
            || call!(PMPI_Type_create_resized(scattered, start, extent, &raw mut resized)) != 0
            || call!(PMPI_Type_commit(&raw mut resized)) != 0
        {
            refuse(
                "MPICH would garble this long transfer of structures; make it in parts of less than 16,000 bytes",
            );
        }
        call!(PMPI_Type_free(&raw mut scattered));
    }
    resized
}

/// The sizes of its predefined datatypes, joined bit by bit. `must_free` if a derived `datatype` is a reference of our own.
///
/// # Safety
/// `datatype` is one of the MPI's.
unsafe fn element_sizes(handles: &Handles, mut datatype: Word, must_free: bool) -> i64 {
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
            return bytes_in(datatype);
        }
        let (mut numbers, mut inner) = (vec![0_u64; ints.max(addresses).max(counts)], vec![0 as Word; types]);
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
        let nth = |n: usize| {
            if handles.is_wide { inner[n] } else { inner.as_ptr().cast::<u32>().add(n).read() as Word }
        };
        (0..types).fold(0, |sizes, n| sizes | element_sizes(handles, nth(n), true))
    }
}
