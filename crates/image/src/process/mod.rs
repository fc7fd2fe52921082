//! What the kernel knows about the process as a whole, noted in the pause and put back after a restore.

pub(crate) mod actions;
mod bounds;
mod limits;
pub(crate) mod vdso;

use crate::kernel::give_up;
use actions::Actions;
use bounds::Bounds;
use limits::Limits;

pub(crate) struct Process {
    actions: Actions,
    bounds: Bounds,
    limits: Limits,
}

impl Process {
    pub(crate) fn note() -> std::io::Result<Self> {
        Ok(Self { actions: Actions::note()?, bounds: Bounds::note()?, limits: Limits::note() })
    }

    /// Runs before the other threads exist.
    pub(crate) fn put_back(&self, new_vdso: usize) {
        vdso::forward_to(new_vdso).unwrap_or_else(|error| give_up("connect the vDSO", error));
        self.bounds.put_back().unwrap_or_else(|error| give_up("move the program break", error));
        self.actions.put_back().unwrap_or_else(|error| give_up("install signal handlers", error));
        self.limits.put_back();
    }
}
