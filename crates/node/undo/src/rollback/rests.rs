//! The times for which one process has let one file [rest](crate::seals::resting) on a file server.

use crate::notes::Stamp;

#[derive(Default)]
pub(super) struct Rests {
    /// How the file was at the start of each, oldest first.
    left: Vec<Stamp>,
    /// The last has not ended, and has begun with this.
    standing: Option<Option<Stamp>>,
    was_disturbed: bool,
}

impl Rests {
    pub(super) fn add(&mut self, left: Option<Stamp>) {
        self.left.extend(left);
        self.standing = Some(left);
    }

    /// The process has `found` the file so, and may have changed it since.
    pub(super) fn wake(&mut self, found: Option<Stamp>) {
        let both = self.standing.take().flatten().zip(found);
        self.was_disturbed |= both.is_some_and(|(left, found)| !left.matches(found));
    }

    pub(super) fn is_at_rest(&self) -> bool {
        self.standing.is_some()
    }

    /// Whether somebody has written to the file during one of them. That may have been another process of the job.
    pub(super) fn was_disturbed(&self) -> bool {
        self.was_disturbed
    }

    pub(super) fn stamps(&self) -> impl Iterator<Item = Stamp> + Clone {
        self.left.iter().copied()
    }
}
