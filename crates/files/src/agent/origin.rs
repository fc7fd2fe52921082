//! Which journals a snapshot relies on, so that a restore notices when one is no longer there.
//!
//! A missing journal looks like one with nothing to undo, and its disk like one that the job never used.

use super::inventory::{Inventory, Tenure};
use super::tenancy::{holds, knows};
use crate::RewindError;
use crate::identity::RawPath;
use crate::journal::Journal;
use crate::places::{Domain, Layout};
use crate::vantage::Vantage;
use cutline_protocol::{Block, Epoch};
use serde::{Deserialize, Serialize};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

/// One that is still there is enough.
const LANDMARKS_MAX: usize = 64;

/// An inode and when it was made, if its file system says. No copy of a file has the same.
pub(super) type Birth = (u64, Option<SystemTime>);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Origin {
    pub vantage: Option<Vantage>,
    pub has_moved: bool,
    shared_journal: Option<RawPath>,
    /// Files that the block made, by which their disk is known again.
    landmarks: Vec<(Domain, RawPath, Birth)>,
}

impl Origin {
    pub(super) fn here(layout: &Layout, inventory: &Inventory) -> Self {
        let made = inventory.list();
        let landmarks_in = |domain| {
            let own = made.iter().filter(move |(it, _, tenure)| *it == domain && *tenure == Tenure::Own);
            own.filter_map(move |(_, path, _)| Some((domain, path.clone(), birth(path)?))).take(LANDMARKS_MAX)
        };
        Self {
            vantage: inventory.vantage.clone(),
            has_moved: inventory.has_moved,
            shared_journal: layout.journal(Domain::Shared).map(|journal| (&journal.folder).into()),
            landmarks: Domain::ALL.into_iter().flat_map(landmarks_in).collect(),
        }
    }

    /// Whether the journals that everybody may be using have seen all that the job did since `epoch`.
    pub(super) fn check(&self, layout: &Layout, block: Block, epoch: Epoch) -> Result<(), RewindError> {
        if let Some(then) = &self.shared_journal
            && !layout.journal(Domain::Shared).is_some_and(|now| holds(&now, epoch, Some(block)))
        {
            Journal::at(then).excuse_loss(epoch)?;
        }
        let forgetful = layout.journal(Domain::Working).filter(|journal| !knows(journal, Some(block)));
        let forgetful = forgetful.filter(|_| self.is_in_sight(layout, Domain::Working));
        forgetful.map_or(Ok(()), |journal| journal.excuse_loss(epoch))
    }

    /// Whether this machine's `domain` has the very files that the block made.
    pub(super) fn is_in_sight(&self, layout: &Layout, domain: Domain) -> bool {
        let is_here = |(it, path, was): &(Domain, RawPath, Birth)| {
            layout.nearest(*it).0 == domain && birth(path) == Some(*was)
        };
        self.landmarks.iter().any(is_here)
    }
}

pub(super) fn birth(path: &Path) -> Option<Birth> {
    let metadata = path.symlink_metadata().ok()?;
    Some((metadata.ino(), metadata.created().ok()))
}
