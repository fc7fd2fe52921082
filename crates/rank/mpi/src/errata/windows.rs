//! One-sided calls with derived datatypes, on the windows that Open MPI 4 builds from messages (`osc/pt2pt`).
//!
//! The target applies a contiguous type at its lower bound, and not where its data begins, so a block of whole rows goes
//! to the first rows. A fetching accumulate that does not fit one fragment mixes up the packed and the laid-out form.
//! And fetching calls keep a reference to the origin's datatype for ever. These windows are never used among threads.

use super::tables::{Datatype, MakeWindow, Original, Window, WindowCalls, WindowPlugin};
use crate::calls::{Word, call};
use crate::symbols::Foreign;
use crate::{refuse, symbols};
use std::ffi::c_int;
use std::mem::transmute;
use std::ptr::null_mut;
use std::sync::OnceLock;

/// What surely fits a fragment, of the 8 KiB that `settings` asks for, in data and the description of its type.
const FRAGMENT_BYTES: usize = 8000;
const PART_BYTES_MAX: usize = 4096;
/// Each takes 12 bytes to describe.
const PART_BLOCKS_MAX: usize = 256;

type Type = *const Datatype;
// Each is declared in its form that gives a request. The other form does not look at that last argument.
type Get = unsafe extern "C" fn(Word, c_int, Type, c_int, isize, c_int, Type, Word, *mut Word) -> c_int;
type Accumulate =
    unsafe extern "C" fn(Word, c_int, Type, c_int, isize, c_int, Type, Word, Word, *mut Word) -> c_int;
type Fetch = unsafe extern "C" fn(
    Word,
    c_int,
    Type,
    Word,
    c_int,
    Type,
    c_int,
    isize,
    c_int,
    Type,
    Word,
    Word,
    *mut Word,
) -> c_int;
type FetchOne = unsafe extern "C" fn(Word, Word, Type, c_int, isize, Word, Word) -> c_int;

static MAKE: Original<MakeWindow> = Original::new();
static ORIGINALS: OnceLock<WindowCalls> = OnceLock::new();

pub(super) fn patch(plugin: &mut WindowPlugin) {
    MAKE.replace(&mut plugin.osc_select, make);
}

unsafe extern "C" fn make(
    window: *mut Window,
    base: Word,
    size: usize,
    unit: c_int,
    communicator: Word,
    info: Word,
    flavor: c_int,
    model: Word,
) -> c_int {
    // SAFETY: the MPI's own call. Each window has a table of its own, and all start alike.
    unsafe {
        let result = MAKE.get()(window, base, size, unit, communicator, info, flavor, model);
        if result == 0 {
            let calls = &mut *(*window).w_osc_module;
            ORIGINALS.get_or_init(|| *calls);
            calls.osc_get = get::<false> as Get as Word;
            calls.osc_rget = get::<true> as Get as Word;
            calls.osc_accumulate = accumulate::<false> as Accumulate as Word;
            calls.osc_raccumulate = accumulate::<true> as Accumulate as Word;
            calls.osc_fetch_and_op = fetch_one as FetchOne as Word;
            calls.osc_get_accumulate = fetch::<false> as Fetch as Word;
            calls.osc_rget_accumulate = fetch::<true> as Fetch as Word;
            super::own_window::patch(calls);
        }
        result
    }
}

unsafe extern "C" fn get<const GIVES_REQUEST: bool>(
    origin: Word,
    origin_count: c_int,
    origin_type: Type,
    rank: c_int,
    place: isize,
    count: c_int,
    datatype: Type,
    window: Word,
    request: *mut Word,
) -> c_int {
    let calls = ORIGINALS.wait();
    // SAFETY: the MPI's own call.
    unsafe {
        let real = transmute::<Word, Get>(if GIVES_REQUEST { calls.osc_rget } else { calls.osc_get });
        let result = real(origin, origin_count, origin_type, rank, place, count, datatype, window, request);
        if result == 0 && origin_count != 0 && count != 0 {
            release_origin_type(origin_type, rank, window);
        }
        result
    }
}

/// One whose datatype's description does not fit a fragment is made in parts. The target would fetch that apart, and
/// let later calls go first meanwhile.
unsafe extern "C" fn accumulate<const GIVES_REQUEST: bool>(
    origin: Word,
    origin_count: c_int,
    origin_type: Type,
    rank: c_int,
    place: isize,
    count: c_int,
    datatype: Type,
    operation: Word,
    window: Word,
    request: *mut Word,
) -> c_int {
    static REPLACE: OnceLock<Word> = OnceLock::new();
    let (calls, replace) =
        (ORIGINALS.wait(), *REPLACE.get_or_init(|| symbols::variable(c"ompi_mpi_op_replace") as Word));
    // SAFETY: the MPI's own call, with a type that names the same cells.
    unsafe {
        let real = transmute::<Word, Accumulate>(if GIVES_REQUEST {
            calls.osc_raccumulate
        } else {
            calls.osc_accumulate
        });
        let is_empty = origin_count == 0 || count == 0 || (*datatype).size == 0 || (*origin_type).size == 0;
        let is_origins = |it: &&Datatype| only_element(origin_type).is_some_and(|own| own.size == it.size);
        let goes_singly = |element: &Datatype| element.has_gaps() && operation != replace;
        let is_long = || {
            (*datatype).is_derived()
                && call!(ompi_datatype_pack_description_length(datatype)) as usize > FRAGMENT_BYTES
        };
        let element = (!is_empty).then(|| only_element(datatype)).flatten();
        let Some(element) = element.filter(|it| goes_singly(it) || is_long()).filter(is_origins) else {
            return with_true_bound(datatype, |datatype| {
                real(
                    origin,
                    origin_count,
                    origin_type,
                    rank,
                    place,
                    count,
                    datatype,
                    operation,
                    window,
                    request,
                )
            });
        };
        let (target, source) = (blocks(datatype, count), blocks(origin_type, origin_count));
        for (index, part) in parts(target, source, element, goes_singly(element)).into_iter().enumerate() {
            // A short call copies its origin at once, so the last one's request stands for all.
            if GIVES_REQUEST && index > 0 {
                call!(PMPI_Wait(request, 0));
            }
            let [mut there, mut here] = part.offsets.map(|offsets| indexed(&part.counts, &offsets, element));
            let outcome = real(origin, 1, here, rank, place, 1, there, operation, window, request);
            call!(PMPI_Type_free(&raw mut there));
            call!(PMPI_Type_free(&raw mut here));
            if outcome != 0 {
                return outcome;
            }
        }
        0
    }
}

/// The original would go past [`fetch`].
unsafe extern "C" fn fetch_one(
    origin: Word,
    result: Word,
    datatype: Type,
    rank: c_int,
    place: isize,
    operation: Word,
    window: Word,
) -> c_int {
    // SAFETY: MPI defines the one call as the other.
    unsafe {
        fetch::<false>(
            origin,
            1,
            datatype,
            result,
            1,
            datatype,
            rank,
            place,
            1,
            datatype,
            operation,
            window,
            null_mut(),
        )
    }
}

/// A long one is made in parts, which MPI allows: only each element's update has to be atomic.
unsafe extern "C" fn fetch<const GIVES_REQUEST: bool>(
    origin: Word,
    origin_count: c_int,
    origin_type: Type,
    result: Word,
    result_count: c_int,
    result_type: Type,
    rank: c_int,
    place: isize,
    count: c_int,
    datatype: Type,
    operation: Word,
    window: Word,
    request: *mut Word,
) -> c_int {
    static NO_OP: OnceLock<Word> = OnceLock::new();
    let (calls, no_op) =
        (ORIGINALS.wait(), *NO_OP.get_or_init(|| symbols::variable(c"ompi_mpi_op_no_op") as Word));
    // SAFETY: the MPI's own call, with types that name the same cells. A short call copies its origin at once.
    unsafe {
        let real = transmute::<Word, Fetch>(if GIVES_REQUEST {
            calls.osc_rget_accumulate
        } else {
            calls.osc_get_accumulate
        });
        let len = if operation == no_op { 0 } else { origin_count as usize * (*origin_type).size };
        let is_empty = result_count == 0 || count == 0 || (*datatype).size == 0 || (*result_type).size == 0;
        let is_long =
            || len + call!(ompi_datatype_pack_description_length(datatype)) as usize > FRAGMENT_BYTES;
        let goes_singly = |element: &Datatype| element.has_gaps() && len > 0;
        let element = (!is_empty).then(|| only_element(datatype)).flatten();
        let Some(element) = element.filter(|it| goes_singly(it) || ((*datatype).is_derived() && is_long()))
        else {
            let outcome = with_true_bound(datatype, |datatype| {
                real(
                    origin,
                    origin_count,
                    origin_type,
                    result,
                    result_count,
                    result_type,
                    rank,
                    place,
                    count,
                    datatype,
                    operation,
                    window,
                    request,
                )
            });
            if outcome == 0 && result_count != 0 && count != 0 {
                release_origin_type(origin_type, rank, window);
            }
            return outcome;
        };

        let size = element.size;
        // Not with `ompi_datatype_sndrcv`, which goes by pieces of 64 KiB and loses its place in rows that have a halo.
        let mut packed = Vec::with_capacity(len);
        if len > 0 {
            for (offset, len) in blocks(origin_type, origin_count) {
                let start = origin.wrapping_add_signed(offset) as *const u8;
                packed.extend_from_slice(std::slice::from_raw_parts(start, len));
            }
        }
        let (mut rest, mut requests) = (&packed[..], Vec::new());
        let (target, fetched) = (blocks(datatype, count), blocks(result_type, result_count));
        for part in parts(target, fetched, element, goes_singly(element)) {
            let (bytes, later) = rest.split_at(rest.len().min(part.len));
            let [mut there, mut here] = part.offsets.map(|offsets| indexed(&part.counts, &offsets, element));
            let (origin, origin_count, mut made) = (bytes.as_ptr() as Word, (bytes.len() / size) as c_int, 0);
            let outcome = real(
                origin,
                origin_count,
                element,
                result,
                1,
                here,
                rank,
                place,
                1,
                there,
                operation,
                window,
                &mut made,
            );
            call!(PMPI_Type_free(&raw mut there));
            call!(PMPI_Type_free(&raw mut here));
            if outcome != 0 {
                return outcome;
            }
            requests.push(made);
            rest = later;
        }
        if !GIVES_REQUEST {
            return 0;
        }
        // The last part stands for all, once the others are done. The target need only be in MPI for that.
        *request = requests.pop().expect("it is not empty");
        call!(PMPI_Waitall(requests.len(), requests.as_mut_ptr(), 0))
    }
}

/// Blocks that are contiguous both at the target and in the result or origin, few and short enough for one fragment.
#[derive(Default)]
struct Part {
    counts: Vec<c_int>,
    /// At the target, and here.
    offsets: [Vec<isize>; 2],
    len: usize,
}

/// Takes each side's offsets and lengths. With `singly` each element is a part: the target mixes up the packed and the
/// laid-out form of those that have gaps, and for one alone they are the same if the gap is at the end.
fn parts(
    target: Vec<(isize, usize)>,
    result: Vec<(isize, usize)>,
    element: &Datatype,
    singly: bool,
) -> Vec<Part> {
    let (size, blocks_max) = (element.size, if singly { 1 } else { PART_BLOCKS_MAX });
    if singly && element.true_ub - element.true_lb != size as isize {
        refuse(
            "over libfabric, Open MPI 4 would garble this one-sided accumulate of MPI_SHORT_INT; use MPI_2INT",
        );
    }
    let [mut target, mut result] =
        [target, result].map(|it| whole_elements(it, element).into_iter().peekable());
    let mut parts = vec![Part::default()];
    while let (Some(there), Some(here)) = (target.peek_mut(), result.peek_mut()) {
        if parts
            .last()
            .is_some_and(|part| part.len + size > PART_BYTES_MAX || part.counts.len() == blocks_max)
        {
            parts.push(Part::default());
        }
        let part = parts.last_mut().expect("there is one from the start");
        let len = there.1.min(here.1).min((PART_BYTES_MAX - part.len) / size * size);
        part.counts.push((len / size) as c_int);
        part.len += len;
        for (offsets, block) in part.offsets.iter_mut().zip([there, here]) {
            offsets.push(block.0);
            *block = (block.0 + len as isize, block.1 - len);
        }
        target.next_if(|block| block.1 == 0);
        result.next_if(|block| block.1 == 0);
    }
    parts
}

/// The offset and the length of each contiguous block, in order.
///
/// # Safety
/// `datatype` is one of the MPI's, and no other thread is here.
unsafe fn blocks(datatype: Type, count: c_int) -> Vec<(isize, usize)> {
    static CREATE: Foreign = Foreign::named("opal_convertor_create\0");
    static CONVERTOR: OnceLock<Word> = OnceLock::new();
    let (mut blocks, mut room) = (Vec::new(), [libc::iovec { iov_base: null_mut(), iov_len: 0 }; 64]);
    // SAFETY: these are the calls' types. Listing the blocks of a buffer at zero touches none of them.
    unsafe {
        let convertor = *CONVERTOR.get_or_init(|| {
            CREATE.get::<unsafe extern "C" fn(u32, c_int) -> Word>()(
                *symbols::variable(c"opal_local_arch").cast(),
                0,
            )
        });
        call!(opal_convertor_prepare_for_send(convertor, datatype, count, 0));
        loop {
            let (mut filled, mut len) = (room.len() as u32, 0usize);
            let is_done =
                call!(opal_convertor_raw(convertor, room.as_mut_ptr(), &raw mut filled, &raw mut len)) != 0;
            let found = room[..filled as usize].iter().filter(|block| block.iov_len > 0);
            blocks.extend(found.map(|block| (block.iov_base as isize, block.iov_len)));
            if is_done {
                return blocks;
            }
        }
    }
}

/// Where an element has gaps, as `MPI_DOUBLE_INT` does, each gets one block of its own, at its start.
fn whole_elements(blocks: Vec<(isize, usize)>, element: &Datatype) -> Vec<(isize, usize)> {
    if !element.has_gaps() {
        return blocks;
    }
    let (mut starts, mut next) = (Vec::new(), 0);
    for (offset, len) in blocks {
        while next < len {
            starts.push((offset + next as isize, element.size));
            next += element.size;
        }
        next -= len;
    }
    starts
}

/// The predefined type that `datatype` is made of, if it is only one.
///
/// # Safety
/// `datatype` is one of the MPI's.
unsafe fn only_element(datatype: Type) -> Option<&'static Datatype> {
    static FIND: Foreign = Foreign::named("ompi_datatype_get_single_predefined_type_from_args\0");
    // SAFETY: that is its type, and it gives null or a predefined datatype.
    unsafe { FIND.get::<unsafe extern "C" fn(Type) -> Type>()(datatype).as_ref() }
}

/// # Safety
/// `element` is one of the MPI's datatypes.
unsafe fn indexed(counts: &[c_int], offsets: &[isize], element: Type) -> Type {
    let mut made: Type = std::ptr::null();
    // SAFETY: the lists have that length.
    unsafe {
        call!(PMPI_Type_create_hindexed(
            counts.len(),
            counts.as_ptr(),
            offsets.as_ptr(),
            element,
            &raw mut made
        ));
        call!(PMPI_Type_commit(&raw mut made));
    }
    made
}

/// Gives `work` a type with the same cells and the same extent, whose lower bound is where its data begins.
///
/// # Safety
/// `datatype` is one of the MPI's.
unsafe fn with_true_bound(datatype: Type, work: impl FnOnce(Type) -> c_int) -> c_int {
    // SAFETY: the caller's promise. An operation keeps what it needs of its datatype.
    unsafe {
        let Datatype { size, true_lb, lb, ub, .. } = *datatype;
        if size == 0 || lb == true_lb {
            return work(datatype);
        }
        let mut moved: Type = std::ptr::null();
        call!(PMPI_Type_create_resized(datatype, true_lb, ub - lb, &raw mut moved));
        call!(PMPI_Type_commit(&raw mut moved));
        let result = work(moved);
        call!(PMPI_Type_free(&raw mut moved));
        result
    }
}

/// # Safety
/// A call that fetches something from `rank` has just succeeded, with this as its origin's datatype.
unsafe fn release_origin_type(mut datatype: Type, rank: c_int, window: Word) {
    let (mut group, mut own_rank): (Word, c_int) = (0, 0);
    // SAFETY: the call has taken a reference that nothing gives back, unless its target was this rank.
    unsafe {
        if datatype.as_ref().is_some_and(Datatype::is_derived) {
            call!(PMPI_Win_get_group(window, &raw mut group));
            call!(PMPI_Group_rank(group, &raw mut own_rank));
            call!(PMPI_Group_free(&raw mut group));
            if rank != own_rank {
                call!(ompi_datatype_destroy(&raw mut datatype));
            }
        }
    }
}
