//! PMI-1 as a C library. Every pointer is the caller's, and as good as `pmi.h` demands.

#![allow(non_snake_case, reason = "the names are PMI's")]

use super::{KEY_BYTES_MAX, NAME_BYTES_MAX, VALUE_BYTES_MAX};
use crate::{Phase, this_rank};
use std::borrow::Cow;
use std::ffi::{CStr, c_char, c_int};

const SUCCESS: c_int = 0;
const FAILURE: c_int = -1;

/// Exports functions that answer with one number.
macro_rules! answers {
    ($($name:ident => $answer:expr,)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(answer: *mut c_int) -> c_int {
            // SAFETY: the caller has room for one number.
            unsafe { answer.write($answer as c_int) };
            SUCCESS
        }
    )*};
}

answers! {
    PMI_Initialized => crate::phase() == Phase::Running,
    PMI_Get_size => this_rank().world.size,
    PMI_Get_universe_size => this_rank().world.size,
    PMI_Get_rank => this_rank().world.rank.0,
    PMI_Get_appnum => this_rank().world.program_index,
    PMI_Get_clique_size => 1,
    PMI_Get_clique_ranks => this_rank().world.rank.0,
    PMI_KVS_Get_name_length_max => NAME_BYTES_MAX,
    PMI_KVS_Get_key_length_max => KEY_BYTES_MAX,
    PMI_KVS_Get_value_length_max => VALUE_BYTES_MAX,
}

#[unsafe(no_mangle)]
unsafe extern "C" fn PMI_Init(was_spawned: *mut c_int) -> c_int {
    super::start();
    // SAFETY: the caller has room for one number.
    unsafe { was_spawned.write(0) };
    SUCCESS
}

#[unsafe(no_mangle)]
extern "C" fn PMI_Finalize() -> c_int {
    super::finish();
    SUCCESS
}

#[unsafe(no_mangle)]
extern "C" fn PMI_Abort(code: c_int, _message: *const c_char) -> c_int {
    super::abort(code)
}

#[unsafe(no_mangle)]
extern "C" fn PMI_Barrier() -> c_int {
    super::barrier();
    SUCCESS
}

#[unsafe(no_mangle)]
unsafe extern "C" fn PMI_KVS_Get_my_name(name: *mut c_char, capacity: c_int) -> c_int {
    // SAFETY: the caller has that much room.
    unsafe { copy_out(&super::store_name(), name, capacity) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn PMI_KVS_Put(_store: *const c_char, key: *const c_char, value: *const c_char) -> c_int {
    // SAFETY: the caller's strings are terminated.
    unsafe { super::put(&text(key), &text(value)) };
    SUCCESS
}

#[unsafe(no_mangle)]
extern "C" fn PMI_KVS_Commit(_store: *const c_char) -> c_int {
    SUCCESS
}

#[unsafe(no_mangle)]
unsafe extern "C" fn PMI_KVS_Get(
    _store: *const c_char,
    key: *const c_char,
    value: *mut c_char,
    capacity: c_int,
) -> c_int {
    // SAFETY: the key is terminated, and the caller has that much room for the value.
    unsafe { super::get(&text(key)).map_or(FAILURE, |found| copy_out(&found, value, capacity)) }
}

/// # Safety
/// The string is terminated, and stays as it is for `'a`.
unsafe fn text<'a>(string: *const c_char) -> Cow<'a, str> {
    // SAFETY: passed on from the caller.
    unsafe { CStr::from_ptr(string) }.to_string_lossy()
}

/// # Safety
/// `capacity` bytes at `buffer` are writable.
unsafe fn copy_out(text: &str, buffer: *mut c_char, capacity: c_int) -> c_int {
    if text.len() >= usize::try_from(capacity).unwrap_or(0) {
        return FAILURE;
    }
    // SAFETY: the text and its terminator fit.
    unsafe {
        buffer.copy_from_nonoverlapping(text.as_ptr().cast(), text.len());
        buffer.add(text.len()).write(0);
    }
    SUCCESS
}
