//! Messages between the ranks of a cutline job that does not use MPI, and two hints for its snapshots.
//!
//! There is nothing to link: under `cutline run` each call finds the library that is preloaded there. Anywhere
//! else the hints do nothing, the program is rank 0 of 1, and a send or a receive panics. Any thread may call.
//!
//! ```no_run
//! use cutline_group as group;
//!
//! let (rank, size) = (group::rank(), group::size());
//! group::send((rank + 1) % size, 0, b"hello");
//! let mut greeting = [0; 5];
//! assert_eq!(group::receive(None, None, &mut greeting).from, (rank + size - 1) % size);
//! ```

use std::ffi::{c_char, c_int, c_void};
use std::sync::OnceLock;

const ANY: c_int = -1;
const ALONE: &str = "this program sends messages, so start it with `cutline run`";

/// What a receive has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub struct Envelope {
    pub from: u32,
    pub tag: u32,
    pub len: usize,
}

unsafe extern "C" {
    fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void;
}

/// cutline's function of that name, if it is there. Must be used inside `unsafe`.
macro_rules! find {
    ($name:literal as $type:ty) => {{
        static FOUND: OnceLock<Option<$type>> = OnceLock::new();
        *FOUND.get_or_init(|| {
            let address = dlsym(std::ptr::null_mut(), concat!("cutline_v1_", $name, "\0").as_ptr().cast());
            std::mem::transmute::<*mut c_void, Option<$type>>(address)
        })
    }};
}

/// From 0 to [`size`] - 1.
pub fn rank() -> u32 {
    // SAFETY: here and below, that is the function's type in version 1 of the interface.
    unsafe { find!("rank" as extern "C" fn() -> u32) }.map_or(0, |rank| rank())
}

pub fn size() -> u32 {
    // SAFETY: as in `rank`.
    unsafe { find!("size" as extern "C" fn() -> u32) }.map_or(1, |size| size())
}

/// Above 64 KiB, this returns only once a receive has taken the message. A tag is below 2^31.
pub fn send(to: u32, tag: u32, bytes: &[u8]) {
    // SAFETY: the bytes are only read, and only until the call returns.
    unsafe {
        let send = find!("send" as unsafe extern "C" fn(c_int, c_int, *const u8, usize)).expect(ALONE);
        send(number(to), number(tag), bytes.as_ptr(), bytes.len());
    }
}

/// Waits for the oldest message from that rank with that tag; `None` stands for any. One that does not fit
/// ends the job.
pub fn receive(from: Option<u32>, tag: Option<u32>, buffer: &mut [u8]) -> Envelope {
    // SAFETY: the buffer is written only within its length, and only until the call returns.
    unsafe {
        let receive = find!("receive" as unsafe extern "C" fn(c_int, c_int, *mut u8, usize) -> Envelope);
        receive.expect(ALONE)(
            from.map_or(ANY, number),
            tag.map_or(ANY, number),
            buffer.as_mut_ptr(),
            buffer.len(),
        )
    }
}

/// Asks for a snapshot of the whole group, cut after this call. Returns at once. One rank's asking is enough.
pub fn snapshot() {
    // SAFETY: as in `rank`.
    if let Some(snapshot) = unsafe { find!("snapshot" as extern "C" fn()) } {
        snapshot();
    }
}

/// Leaves `scratch` out of any snapshot that is cut during `work`. Afterwards each of its bytes holds what it did
/// before, or zero: write it before reading it.
///
/// ```
/// let mut scratch = vec![0.5; 1 << 20];
/// assert_eq!(cutline_group::leaving_out(&mut scratch, || 6 * 7), 42);
/// scratch.fill(1.0);
/// ```
pub fn leaving_out<N: Number, T>(scratch: &mut [N], work: impl FnOnce() -> T) -> T {
    struct LeftOut(*mut u8, usize);

    impl Drop for LeftOut {
        fn drop(&mut self) {
            // SAFETY: as in `rank`.
            if let Some(keep) = unsafe { find!("keep" as extern "C" fn(*mut u8, usize)) } {
                keep(self.0, self.1);
            }
        }
    }

    let left_out = LeftOut(scratch.as_mut_ptr().cast(), size_of_val(scratch));
    // SAFETY: the memory stays borrowed until it is kept again, even if `work` panics, and any bytes are a number.
    unsafe {
        if let Some(leave_out) = find!("leave_out" as unsafe extern "C" fn(*mut u8, usize)) {
            leave_out(left_out.0, left_out.1);
        }
    }
    work()
}

/// What scratch memory may hold.
///
/// # Safety
/// Any bytes must be a valid value.
pub unsafe trait Number: Copy {}

macro_rules! numbers {
    ($($type:ty)*) => {$(
        // SAFETY: any bytes are a valid integer or float.
        unsafe impl Number for $type {}
    )*};
}

numbers!(u8 u16 u32 u64 usize i8 i16 i32 i64 isize f32 f64);

fn number(rank_or_tag: u32) -> c_int {
    rank_or_tag.try_into().expect("ranks and tags are below 2^31")
}
