//! What a process has asked the kernel to make of it: a leader, a reaper of orphans, a user of `membarrier`.

use crate::kernel::call;
use libc::{
    PR_GET_CHILD_SUBREAPER, PR_SET_CHILD_SUBREAPER, SYS_getpgid, SYS_getsid, SYS_membarrier, SYS_prctl,
};
use rustix::process::{getpid, setpgid, setsid};

/// The barriers that are refused until a process has registered for them, which the next command does.
const BARRIERS: [usize; 3] = [1 << 3, 1 << 5, 1 << 7];
/// Linux 6.3 and later also tell of the one registration that no barrier depends on.
const GET_REGISTRATIONS: usize = 1 << 9;
const REGISTER_GLOBAL_EXPEDITED: usize = 1 << 2;

pub(super) struct Standing {
    leads_session: bool,
    leads_group: bool,
    reaps_orphans: bool,
    barriers: [bool; BARRIERS.len()],
    receives_global_barriers: bool,
}

impl Standing {
    pub(super) fn note() -> Self {
        let (own, mut reaps) = (Ok(getpid().as_raw_pid() as usize), 0_i32);
        // SAFETY: the kernel writes one integer. A barrier changes nothing.
        unsafe {
            let _ = call(SYS_prctl, [PR_GET_CHILD_SUBREAPER as usize, &raw mut reaps as usize]);
            Self {
                leads_session: call(SYS_getsid, [0]) == own,
                leads_group: call(SYS_getpgid, [0]) == own,
                reaps_orphans: reaps != 0,
                barriers: BARRIERS.map(|barrier| call(SYS_membarrier, [barrier]).is_ok()),
                receives_global_barriers: call(SYS_membarrier, [GET_REGISTRATIONS])
                    .is_ok_and(|it| it & REGISTER_GLOBAL_EXPEDITED != 0),
            }
        }
    }

    pub(super) fn put_back(&self) {
        if self.leads_session {
            let _ = setsid();
        } else if self.leads_group {
            let _ = setpgid(None, None);
        }
        // SAFETY: none of these touches memory.
        unsafe {
            let _ = call(SYS_prctl, [PR_SET_CHILD_SUBREAPER as usize, self.reaps_orphans.into()]);
            if self.receives_global_barriers {
                let _ = call(SYS_membarrier, [REGISTER_GLOBAL_EXPEDITED]);
            }
            for (barrier, _) in BARRIERS.into_iter().zip(self.barriers).filter(|(_, is_used)| *is_used) {
                let _ = call(SYS_membarrier, [barrier << 1]);
            }
        }
    }
}
