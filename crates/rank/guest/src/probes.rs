//! Gives Open MPI's probe for file locks a name that no other job uses.
//!
//! Whenever it opens a file, even to read it, Open MPI makes and removes `NAME.locktest.RANK` beside it. Another job's use
//! of that name would pass for a change to this job's output.

use std::cell::Cell;
use std::ffi::{CStr, CString};

const MARK: &[u8] = b".locktest.";

// SAFETY: zero is valid, and no reference leaves the function that took it.
crate::per_thread!(unsafe fn number() -> &Cell<i32> = "cutline_probe_number");

/// This thread's probes have `own` in the place of the rank during `work`.
pub fn with_number<T>(own: i32, work: impl FnOnce() -> T) -> T {
    let outer = number().replace(own);
    let result = work();
    number().set(outer);
    result
}

#[inline]
pub fn are_renamed() -> bool {
    number().get() != 0
}

/// None unless `path` is that of a probe.
pub fn rename(path: &CStr) -> Option<CString> {
    let path = path.to_bytes();
    let (start, rank) = path.split_at(path.iter().rposition(|it| !it.is_ascii_digit())? + 1);
    let is_probe = are_renamed() && start.ends_with(MARK) && !rank.is_empty();
    is_probe.then(|| CString::new([start, number().get().to_string().as_bytes()].concat()).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_probe_is_renamed_and_only_while_a_file_is_opened() {
        assert_eq!(rename(c"in.nc.locktest.12"), None);
        with_number(77, || {
            assert_eq!(rename(c"in.nc.locktest.12").unwrap(), c"in.nc.locktest.77");
            for other in [c"in.nc", c"in.nc.locktest.", c"in.locktest.1/in.2", c"12", c""] {
                assert_eq!(rename(other), None, "{other:?}");
            }
        });
    }
}
