//! Draws up a block's [`Strangers`] from the stays that a machine's disks have seen.

use super::inventory::{Inventory, Tenure};
use super::stay::{Stay, block_in};
use crate::identity::{Status, is_folder};
use crate::journal::numbered;
use crate::places::{Domain, Layout, medium_at};
use crate::strangers::{Deed, Strangers};
use crate::vantage::Vantage;
use cutline_protocol::{Block, Incarnation};
use std::collections::BTreeMap;
use std::io::{self};
use std::path::{Path, PathBuf};

/// What the blocks that are or were on this machine's disks have done there, and `block` would not have seen in a
/// plain run. `company` are the blocks of this node, with their vantages.
pub(super) fn strangers_to(
    layout: &Layout,
    incarnation: Incarnation,
    (block, inventory): (Block, &Inventory),
    mut company: BTreeMap<Block, Vantage>,
) -> io::Result<Strangers> {
    let Some(vantage) = inventory.vantage.clone() else { return Ok(Strangers::default()) };
    company.retain(|other, theirs| *other != block && (*theirs != vantage || layout.declares_any_local()));
    let mut strangers =
        Strangers { vantage, neighbours: company, next_epoch: inventory.next_epoch, ..Strangers::default() };
    let homes = layout.journal(Domain::Working).map(|it| numbered(&it.folder, "home")).transpose()?;
    let is_foreign = |(home, _): &(u64, PathBuf)| Some(*home) != inventory.home().map(|it| it.0.into());
    let foreign: Vec<_> =
        homes.into_iter().flatten().filter(is_foreign).filter_map(|it| block_in(&it.1)).collect();
    for domain in [Domain::Working, Domain::Local] {
        let may_be_one = |other| other != block && (domain == Domain::Local || foreign.contains(&other));
        for stay in Stay::of(layout, domain, may_be_one)? {
            let Some(theirs) = stay.vantage else { continue };
            for (path, tenure) in stay.paths {
                if !inventory.carries(&path) && !strangers.vantage.shares(&theirs, layout, domain, &path) {
                    add_deed(&mut strangers, &path, tenure);
                }
            }
            if stay.incarnation == incarnation && domain == Domain::Working {
                strangers.neighbours.insert(stay.block, theirs);
            }
        }
    }
    Ok(strangers)
}

fn add_deed(strangers: &mut Strangers, path: &Path, tenure: Tenure) {
    let status = Status::at(path).ok();
    let deed = match tenure {
        Tenure::Own if status.is_none() => return,
        Tenure::Own => Deed::Made,
        Tenure::Original => Deed::Changed,
        Tenure::Replaced | Tenure::Forsaken => Deed::Moved,
    };
    if let (Deed::Changed, Some(status), Ok(medium), false) = (deed, status, medium_at(path), is_folder(path))
    {
        strangers.files.insert(status.id(medium, path));
    }
    let known = strangers.deeds.entry(path.into()).or_insert(deed);
    // One stranger may have overwritten what another had made.
    if *known != deed {
        *known = Deed::Moved;
    }
}
