//! The resource limits, soft and hard.

use crate::kernel::call;

/// `RLIMIT_CPU` to `RLIMIT_RTTIME`, which are all that Linux has.
const RESOURCES: usize = 16;

/// The kernel's `rlimit64`, in which no limit is the largest number.
#[derive(Clone, Copy)]
#[repr(C)]
struct Limit {
    soft: u64,
    hard: u64,
}

pub(super) struct Limits([Limit; RESOURCES]);

impl Limits {
    pub(super) fn note() -> Self {
        Self(std::array::from_fn(|resource| {
            let mut limit = Limit { soft: u64::MAX, hard: u64::MAX };
            // SAFETY: the kernel fills in one limit. It cannot fail for the process itself.
            let _ = unsafe { call(libc::SYS_prlimit64, [0, resource, 0, &raw mut limit as usize]) };
            limit
        }))
    }

    /// Goes as far as this machine's hard limits allow.
    pub(super) fn put_back(&self) -> rustix::io::Result<()> {
        for (resource, (old, here)) in self.0.into_iter().zip(Self::note().0).enumerate() {
            let limit = Limit { soft: old.soft.min(here.hard), hard: old.hard.min(here.hard) };
            if (limit.soft, limit.hard) != (here.soft, here.hard) {
                // SAFETY: the kernel reads one limit.
                unsafe { call(libc::SYS_prlimit64, [0, resource, &raw const limit as usize, 0]) }?;
            }
        }
        Ok(())
    }
}
