//! Open MPI's sends: among threads, persistent, and buffered.

use super::tables::*;
use super::{is_open_mpi_4, progress};
use crate::calls::{Word, call};
use crate::known_sends::{self, Asked};
use crate::symbols::{self, Foreign};
use cutline_guest::per_thread;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

/// How long a buffered send waits for room. After a restore, earlier ones have to wait for their links.
const ROOM_PATIENCE: Duration = Duration::from_secs(10);

static PREPARE: Original<MakeSend> = Original::new();
static BEGIN: Original<MakeSend> = Original::new();
static SEND: Original<Send> = Original::new();
static TRANSMIT: Original<Transmit> = Original::new();
static COMPLETE: Original<Complete> = Original::new();
static START: Original<Start> = Original::new();
static FREE: Original<Free> = Original::new();

/// What each request of `MPI_Bsend_init` is to send, by its address.
static BUFFERED: Mutex<BTreeMap<usize, Buffered>> = Mutex::new(BTreeMap::new());
/// Spares most programs the lock.
static HAS_BUFFERED: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy)]
struct Buffered {
    buffer: Word,
    count: usize,
    datatype: Word,
    to: c_int,
    tag: c_int,
    communicator: Word,
}

// SAFETY: all zeros are `false`, and no reference leaves the function that took it.
per_thread!(unsafe fn holds_lock() -> &Cell<bool> = "cutline_mpi_holds_send_lock");

pub(super) fn patch(messaging: &mut Messaging, transport: &mut Transport) {
    PREPARE.replace(&mut messaging.pml_isend_init, prepare);
    BEGIN.replace(&mut messaging.pml_isend, begin);
    SEND.replace(&mut messaging.pml_send, send);
    TRANSMIT.replace(&mut transport.mtl_isend, transmit);
}

/// Completing a send first wakes its owner, and only then finishes with the request. An owner that frees or restarts it
/// in between has it freed twice or never, or sends the wrong length. So these exclude each other. A thread may come in
/// again, since a completion may run a callback that frees.
#[inline]
pub(super) fn exclusively<T>(work: impl FnOnce() -> T) -> T {
    static LOCK: Mutex<()> = Mutex::new(());
    if !uses_threads() || holds_lock().get() {
        return work();
    }
    let _lock = LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    holds_lock().set(true);
    let result = work();
    holds_lock().set(false);
    result
}

#[inline]
pub(super) fn uses_threads() -> bool {
    static USES_THREADS: OnceLock<&AtomicBool> = OnceLock::new();
    // SAFETY: the variable is a `bool`, which is set once, while MPI starts.
    let find = || unsafe { AtomicBool::from_ptr(symbols::variable(c"opal_uses_threads").cast()) };
    USES_THREADS.get_or_init(find).load(Relaxed)
}

/// Every send that has a request comes by here, before it can complete.
unsafe extern "C" fn transmit(
    transport: Word,
    communicator: Word,
    to: c_int,
    tag: c_int,
    convertor: Word,
    mode: c_int,
    is_blocking: bool,
    transfer: *mut Transfer,
) -> c_int {
    // SAFETY: the MPI's own call, with a request that only this thread knows to be active.
    unsafe {
        COMPLETE.replace(&mut (*transfer).completion_callback, complete);
        watch(&mut (*(*transfer).ompi_req).req_ompi);
        TRANSMIT.get()(transport, communicator, to, tag, convertor, mode, is_blocking, transfer)
    }
}

#[inline]
fn watch(request: &mut Handle) {
    START.replace(&mut request.req_start, start);
    FREE.replace(&mut request.req_free, free);
}

unsafe extern "C" fn complete(transfer: *mut Transfer) {
    // SAFETY: the MPI's own call.
    exclusively(|| unsafe { COMPLETE.get()(transfer) })
}

unsafe extern "C" fn start(count: usize, requests: Made) -> c_int {
    // Their completions have all begun, so it is enough to wait for the last to end.
    exclusively(|| ());
    // SAFETY: the MPI's own call.
    unsafe { START.get()(count, requests) }
}

/// In version 4 a finished send takes another reference to its datatype, where it should give one back. MPI-IO then
/// leaks 46 KB a call, and a busy halo's count would overflow. We give it back, and leave a type that is not counted.
unsafe extern "C" fn free(request: Made) -> c_int {
    // SAFETY: a send has packed its bytes when it starts, and needs its datatype no longer.
    exclusively(|| unsafe {
        if HAS_BUFFERED.load(Relaxed) {
            BUFFERED.lock().unwrap().remove(&(*request as usize));
        }
        if !is_open_mpi_4() || !(*(**request).req_datatype).is_derived() {
            return FREE.get()(request);
        }
        let mut datatype = std::ptr::replace(&raw mut (**request).req_datatype, byte());
        let result = FREE.get()(request);
        call!(ompi_datatype_destroy(&raw mut datatype));
        result
    })
}

/// In version 4 a persistent send of a contiguous datatype that starts at an offset, such as the last row of an array,
/// leaves out the offset. `MPI_Alltoallw` sends like that too. We send the same bytes as bytes.
///
/// A persistent buffered send has stale data or the wrong length when it is restarted. Its request is therefore never
/// used for sending: each start makes a buffered send of its own.
unsafe extern "C" fn prepare(
    mut buffer: *const u8,
    mut count: usize,
    mut datatype: *const Datatype,
    to: c_int,
    tag: c_int,
    mode: c_int,
    communicator: Word,
    request: Made,
) -> c_int {
    let is_buffered = mode == MCA_PML_BASE_SEND_BUFFERED;
    let mode = if is_buffered { MCA_PML_BASE_SEND_STANDARD } else { mode };
    // SAFETY: the datatype is the MPI's own, and the original is asked to send the same memory.
    unsafe {
        if is_open_mpi_4() {
            (buffer, count, datatype) = without_offset(buffer, count, datatype);
        }
        let result = PREPARE.get()(buffer, count, datatype, to, tag, mode, communicator, request);
        if result == 0 {
            watch(&mut (**request).req_ompi);
        }
        if result == 0 && is_buffered {
            // The request holds references to the datatype and the communicator.
            let (buffer, datatype) = (buffer as Word, datatype as Word);
            let send = Buffered { buffer, count, datatype, to, tag, communicator };
            HAS_BUFFERED.store(true, Relaxed);
            BUFFERED.lock().unwrap().insert(*request as usize, send);
            (**request).req_ompi.req_start = Some(start_buffered);
        }
        result
    }
}

/// # Safety
/// `datatype` is one of the MPI's.
#[inline]
unsafe fn without_offset(
    buffer: *const u8,
    count: usize,
    datatype: *const Datatype,
) -> (*const u8, usize, *const Datatype) {
    // SAFETY: the caller's promise.
    let Datatype { flags, size, true_lb, .. } = unsafe { *datatype };
    let in_one_piece = if count == 1 { OPAL_DATATYPE_FLAG_CONTIGUOUS } else { OPAL_DATATYPE_FLAG_NO_GAPS };
    match true_lb != 0 && flags & in_one_piece != 0 {
        true => (buffer.wrapping_offset(true_lb), count * size, byte()),
        false => (buffer, count, datatype),
    }
}

unsafe extern "C" fn start_buffered(count: usize, requests: Made) -> c_int {
    // SAFETY: there are that many requests, each made by `prepare`. One that was never sent counts as complete.
    unsafe {
        for &request in std::slice::from_raw_parts(requests, count) {
            let Buffered { buffer, count, datatype, to, tag, communicator } =
                BUFFERED.lock().unwrap()[&(request as usize)];
            let result =
                send(buffer as _, count, datatype as _, to, tag, MCA_PML_BASE_SEND_BUFFERED, communicator);
            if result != 0 {
                return result;
            }
            let handle = &mut (*request).req_ompi;
            (handle.req_state, handle.req_status.MPI_ERROR, handle.req_status._cancelled) =
                (OMPI_REQUEST_ACTIVE, 0, 0);
        }
    }
    0
}

unsafe extern "C" fn begin(
    buffer: *const u8,
    count: usize,
    datatype: *const Datatype,
    to: c_int,
    tag: c_int,
    mode: c_int,
    communicator: Word,
    request: Made,
) -> c_int {
    let asked = Asked { communicator, to, tag };
    // SAFETY: the MPI's own call. Its own transports also answer a send that is over at once with that request.
    unsafe {
        if send_if_known(asked, mode, buffer, count, datatype) {
            request.write(finished_request());
            return 0;
        }
        in_mode(asked, mode, count, datatype, move || {
            BEGIN.get()(buffer, count, datatype, to, tag, mode, communicator, request)
        })
    }
}

unsafe extern "C" fn send(
    buffer: *const u8,
    count: usize,
    datatype: *const Datatype,
    to: c_int,
    tag: c_int,
    mode: c_int,
    communicator: Word,
) -> c_int {
    let asked = Asked { communicator, to, tag };
    // SAFETY: the MPI's own call.
    unsafe {
        if send_if_known(asked, mode, buffer, count, datatype) {
            return 0;
        }
        in_mode(asked, mode, count, datatype, move || {
            SEND.get()(buffer, count, datatype, to, tag, mode, communicator)
        })
    }
}

/// # Safety
/// The arguments are those of a send of the MPI's.
#[inline(always)]
unsafe fn send_if_known(
    asked: Asked,
    mode: c_int,
    buffer: *const u8,
    count: usize,
    datatype: *const Datatype,
) -> bool {
    // SAFETY: the caller's promise. Such a datatype is that many bytes in one piece, and an empty buffer may be null.
    unsafe {
        let Datatype { flags, size, true_lb, .. } = *datatype;
        let is_plain = flags & OPAL_DATATYPE_FLAG_NO_GAPS != 0 && true_lb == 0;
        mode == MCA_PML_BASE_SEND_STANDARD && is_plain && !uses_threads() && {
            let len = count * size;
            known_sends::send(asked, if len == 0 { &[] } else { std::slice::from_raw_parts(buffer, len) })
        }
    }
}

/// A buffered send marks its own request as complete, which must not overlap with another thread's doing so.
///
/// # Safety
/// `datatype` is one of the MPI's.
#[inline(never)]
unsafe fn in_mode(
    asked: Asked,
    mode: c_int,
    count: usize,
    datatype: *const Datatype,
    send: impl FnOnce() -> c_int,
) -> c_int {
    match mode {
        MCA_PML_BASE_SEND_BUFFERED => {
            // SAFETY: the caller's promise.
            await_room(count * unsafe { (*datatype).size });
            exclusively(send)
        }
        // SAFETY: the program has promised the MPI to call it from one thread at a time.
        MCA_PML_BASE_SEND_STANDARD if !uses_threads() => unsafe { known_sends::learn(asked, send) },
        _ => send(),
    }
}

/// The room of a buffered send is given back only when the sender polls, which in a plain run it need never do.
fn await_room(len: usize) {
    static ALLOCATE: Foreign = Foreign::named("mca_pml_base_bsend_request_alloc_buf\0");
    let mut since = None;
    // SAFETY: that is its type, and what it gives is given back.
    unsafe {
        while len > 0 && since.is_none_or(|since: Instant| since.elapsed() < ROOM_PATIENCE) {
            let room = ALLOCATE.get::<unsafe extern "C" fn(usize) -> Word>()(len);
            if room != 0 {
                call!(mca_pml_base_bsend_request_free(room));
                return;
            }
            since.get_or_insert_with(Instant::now);
            progress();
        }
    }
}
