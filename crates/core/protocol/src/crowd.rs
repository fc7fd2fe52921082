//! What a large group does differently: whatever all its nodes would do at once is spread over more time.

use std::time::Duration;

/// So many can all call one node at the same moment and do it no harm.
const SMALL_GROUP: usize = 64;

/// The nodes by which a group exceeds a small one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Crowd(u32);

impl Crowd {
    pub(crate) fn among(nodes: usize) -> Self {
        Self(nodes.saturating_sub(SMALL_GROUP) as u32)
    }

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn times(self, each: Duration) -> Duration {
        each * self.0
    }
}
