//! The settings that a process changes by writing to its own files in `/proc`. Each is a hint to the kernel.

use crate::kernel;
use rustix::fs::OFlags;
use std::ffi::CStr;

/// Each file, and what has to be written in front of the number that it shows.
const FILES: [(&CStr, &[u8]); 2] =
    [(c"/proc/thread-self/oom_score_adj", b""), (c"/proc/self/coredump_filter", b"0x")];

/// None where the file could not be read.
pub(super) struct ProcSettings([Option<Vec<u8>>; FILES.len()]);

impl ProcSettings {
    pub(super) fn note() -> Self {
        Self(FILES.map(|(path, prefix)| Some([prefix, kernel::read_into(path, &mut [0; 32]).ok()?].concat())))
    }

    pub(super) fn put_back(&self) {
        for ((path, _), value) in FILES.into_iter().zip(&self.0) {
            if let (Some(value), Ok(file)) = (value, kernel::open_as(path, OFlags::WRONLY)) {
                // Lowering the score for running out of memory may need a privilege that the rank lacks here.
                let _ = rustix::io::write(file, value);
            }
        }
    }
}
