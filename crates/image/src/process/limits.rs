//! The resource limits that shape a program's behaviour. The rest are the new machine's to set.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const KEPT: [Resource; 6] =
    [Resource::Stack, Resource::Nofile, Resource::Core, Resource::Fsize, Resource::Data, Resource::As];

/// Soft limits; `None` is no limit.
pub(super) struct Limits([Option<u64>; KEPT.len()]);

impl Limits {
    pub(super) fn note() -> Self {
        Self(KEPT.map(|resource| getrlimit(resource).current))
    }

    /// Goes as far as this machine's hard limits allow.
    pub(super) fn put_back(&self) {
        for (resource, wanted) in KEPT.into_iter().zip(self.0) {
            let maximum = getrlimit(resource).maximum;
            let _ = setrlimit(resource, Rlimit { current: wanted.into_iter().chain(maximum).min(), maximum });
        }
    }
}
