//! The search of `make fuzz`: libFuzzer, which keeps the inputs that reach new code and mutates those.
//!
//! It ends the process, so `scripts/fuzz.sh` runs each target in one of its own.

use crate::EXTREMES;
use libfuzzer_sys as _;
use std::cell::Cell;
use std::ffi::{CString, c_char, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{env, fs, process, ptr};

type Attempt<'a> = &'a mut dyn FnMut(&[u8]);
type Callback = unsafe extern "C" fn(*const u8, usize) -> c_int;

unsafe extern "C" {
    fn LLVMFuzzerRunDriver(count: *mut c_int, words: *mut *const *const c_char, callback: Callback) -> c_int;
}

thread_local! {
    static ATTEMPT: Cell<*mut Attempt<'static>> = const { Cell::new(ptr::null_mut()) };
}

pub(crate) fn run(target: &str, inputs: &[Vec<u8>], mut attempt: Attempt) {
    let [folder, seconds] =
        ["FUZZ_FOLDER", "FUZZ_SECONDS"].map(|name| env::var(name).expect("run make fuzz"));
    let corpus = format!("{folder}/corpus/{target}");
    fs::create_dir_all(&corpus).unwrap();
    for (number, input) in inputs.iter().enumerate() {
        fs::write(format!("{corpus}/seed-{number}"), input).unwrap();
    }
    let escaped = |word: &[u8]| word.iter().map(|byte| format!("\\x{byte:02x}")).collect::<String>();
    fs::write(format!("{corpus}.words"), EXTREMES.map(|word| format!("\"{}\"\n", escaped(word))).concat())
        .unwrap();
    let dictionary = format!("-dict={corpus}.words");
    let (time, failures) =
        (format!("-max_total_time={seconds}"), format!("-artifact_prefix={folder}/{target}-"));
    let words = [target, &time, &failures, &dictionary, "-timeout=20", "-use_value_profile=1", &corpus];
    let words = words.map(|word| CString::new(word).unwrap());
    let words = words.each_ref().map(|word| word.as_ptr());
    ATTEMPT.set((&raw mut attempt).cast());
    // SAFETY: the set, the words and the closure are locals, and outlive the calls.
    unsafe {
        // libFuzzer notices a hang only if its alarm rings on this thread. The script blocks it on all others.
        let nothing: libc::sigset_t = std::mem::zeroed();
        libc::pthread_sigmask(libc::SIG_SETMASK, &nothing, ptr::null_mut());
        LLVMFuzzerRunDriver(&mut (words.len() as c_int), &mut words.as_ptr(), attempt_one);
    }
}

unsafe extern "C" fn attempt_one(bytes: *const u8, len: usize) -> c_int {
    // SAFETY: libFuzzer lends the bytes for this call, which it makes on the thread that is still in `run`.
    let (attempt, input) = unsafe { (&mut *ATTEMPT.get(), std::slice::from_raw_parts(bytes, len)) };
    catch_unwind(AssertUnwindSafe(|| attempt(input))).map_or_else(|_| process::abort(), |()| 0)
}
