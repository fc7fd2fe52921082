//! Entries in Open MPI's tables of functions, replaced where no MPI call could be intercepted instead.

use crate::calls::{Word, call};
use crate::layout::declare;
use crate::{TAGGED_LANE, refuse, symbols, this_rank};
use std::ffi::c_int;
use std::sync::OnceLock;

type MakeSend =
    unsafe extern "C" fn(*const u8, usize, *const Datatype, c_int, c_int, c_int, Word, Made) -> c_int;
type Made = *mut *mut Request;
type Free = unsafe extern "C" fn(Made) -> c_int;
type Cancel = unsafe extern "C" fn(Word, Word, c_int) -> c_int;

declare! {
    constants {
        OPAL_DATATYPE_FLAG_CONTIGUOUS: u16 = 0x10;
        OPAL_DATATYPE_FLAG_NO_GAPS: u16 = 0x20;
        OMPI_DATATYPE_FLAG_PREDEFINED: u16 = 0x200;
        MCA_PML_BASE_SEND_BUFFERED: c_int = 2;
    }
    tables {}
    structures {
        Datatype = opal_datatype_t { _object: [Word; 2], flags: u16, _id: u16, _used: u32, size: usize, true_lb: isize }
        Messaging = mca_pml_base_module_1_0_1_t { _earlier: [Word; 9], pml_isend_init: Option<MakeSend>, pml_isend: Option<MakeSend> }
        Handle = ompi_request_t { _earlier: [Word; 15], req_free: Option<Free> }
        Request = mca_pml_base_request_t { req_ompi: Handle, _between: [Word; 7], req_datatype: *const Datatype }
        Plugin = mca_base_component_2_1_0_t { _earlier: [Word; 21], mca_close_component: Word }
        Transport = mca_mtl_base_module_t { _earlier: [Word; 12], mtl_cancel: Option<Cancel> }
    }
}

const FILLED_IN: &str = "Open MPI fills in every entry";

// The entries that were replaced.
static PREPARE_SEND: OnceLock<MakeSend> = OnceLock::new();
static START_SEND: OnceLock<MakeSend> = OnceLock::new();
static FREE_SEND: OnceLock<Free> = OnceLock::new();

/// Call it once the MPI has chosen its transports, and before it uses them.
pub(crate) fn patch_tables() {
    // SAFETY: these are the tables' types, and no other thread may use MPI yet.
    unsafe {
        if let Some(one_sided) = symbols::find(c"mca_btl_ofi_component") {
            // All that it does on closing is to sleep for a second, for the sake of another provider.
            (*one_sided.cast::<Plugin>()).mca_close_component = 0;
        }
        if super::is_open_mpi_4() {
            if (*byte()).size != 1 {
                refuse("this Open MPI was built with --enable-debug, which cutline cannot mend; use another");
            }
            let messaging = &mut *symbols::variable(c"mca_pml").cast::<Messaging>();
            PREPARE_SEND.get_or_init(|| messaging.pml_isend_init.replace(prepare_send).expect(FILLED_IN));
            START_SEND.get_or_init(|| messaging.pml_isend.replace(start_send).expect(FILLED_IN));
            (**symbols::variable(c"ompi_mtl").cast::<*mut Transport>()).mtl_cancel = Some(cancel);
        }
    }
}

/// A persistent send of a contiguous datatype that starts at an offset, such as the last row of an array,
/// leaves out the offset. `MPI_Alltoallw` sends like that too. We send the same bytes as bytes.
unsafe extern "C" fn prepare_send(
    mut buffer: *const u8,
    mut count: usize,
    mut datatype: *const Datatype,
    to: c_int,
    tag: c_int,
    mode: c_int,
    communicator: Word,
    request: Made,
) -> c_int {
    if mode == MCA_PML_BASE_SEND_BUFFERED {
        refuse(
            "over libfabric, Open MPI 4's MPI_Bsend_init sends stale data when restarted; use MPI_Ibsend, or MPICH",
        );
    }
    // SAFETY: the datatype is the MPI's own, and the original is asked to send the same memory.
    unsafe {
        let Datatype { flags, size, true_lb, .. } = *datatype;
        let in_one_piece =
            if count == 1 { OPAL_DATATYPE_FLAG_CONTIGUOUS } else { OPAL_DATATYPE_FLAG_NO_GAPS };
        if true_lb != 0 && flags & in_one_piece != 0 {
            (buffer, count, datatype) = (buffer.wrapping_offset(true_lb), count * size, byte());
        }
        let result = PREPARE_SEND.wait()(buffer, count, datatype, to, tag, mode, communicator, request);
        watch_for_free(result, datatype, request)
    }
}

unsafe extern "C" fn start_send(
    buffer: *const u8,
    count: usize,
    datatype: *const Datatype,
    to: c_int,
    tag: c_int,
    mode: c_int,
    communicator: Word,
    request: Made,
) -> c_int {
    // SAFETY: the MPI's own call.
    unsafe {
        let result = START_SEND.wait()(buffer, count, datatype, to, tag, mode, communicator, request);
        watch_for_free(result, datatype, request)
    }
}

/// # Safety
/// If `result` is success, `request` has just been made for `datatype`.
unsafe fn watch_for_free(result: c_int, datatype: *const Datatype, request: Made) -> c_int {
    // SAFETY: promised by the caller.
    unsafe {
        if result == 0 && (*datatype).is_derived() && (**request).req_datatype == datatype {
            let entry = &mut (**request).req_ompi.req_free;
            FREE_SEND.get_or_init(|| entry.expect(FILLED_IN));
            *entry = Some(free_send);
        }
    }
    result
}

/// A finished send takes another reference to its datatype, where it should give one back. MPI-IO then leaks
/// 46 KB a call, and a busy halo's count would overflow. We give it back, and leave a type that is not counted.
unsafe extern "C" fn free_send(request: Made) -> c_int {
    // SAFETY: a send has packed its bytes when it starts, and needs its datatype no longer.
    unsafe {
        let mut datatype = std::ptr::replace(&raw mut (**request).req_datatype, byte());
        let result = FREE_SEND.wait()(request);
        if (*datatype).is_derived() {
            call!(ompi_datatype_destroy(&raw mut datatype));
        }
        result
    }
}

impl Datatype {
    fn is_derived(&self) -> bool {
        self.flags & OMPI_DATATYPE_FLAG_PREDEFINED == 0
    }
}

fn byte() -> *const Datatype {
    static ADDRESS: OnceLock<usize> = OnceLock::new();
    *ADDRESS.get_or_init(|| symbols::variable(c"ompi_mpi_byte") as usize) as _
}

/// Cancelling a send reads fields that only a receive fills in. Here a send matches nothing, and goes on.
extern "C" fn cancel(_transport: Word, request: Word, _flag: c_int) -> c_int {
    const CONTEXT_OFFSET: usize = 24;
    this_rank().endpoint.cancel(TAGGED_LANE, request + CONTEXT_OFFSET);
    0
}

#[test]
fn the_declarations_agree_with_the_headers_of_open_mpi() {
    let headers = [
        "ompi_config.h",
        "ompi/mca/pml/pml.h",
        "ompi/mca/pml/base/pml_base_request.h",
        "ompi/mca/mtl/mtl.h",
        "ompi/datatype/ompi_datatype.h",
    ];
    crate::layout::assert_agrees("ompi", &headers, claims());
}
