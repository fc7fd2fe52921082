//! Keeps each block's inventory current, and holds it against those of others and against what the journal can know.

use super::inventory::Inventory;
use super::strangers::strangers_to;
use super::tenancy::first_lodger;
use super::{Custodian, blind_spot};
use crate::RewindError;
use crate::places::Domain;
use crate::vantage::Vantage;
use cutline_protocol::{Block, Epoch, Incarnation};
use std::io::{self};
use std::path::PathBuf;

impl Custodian {
    /// What the block has touched before `epoch`.
    pub(super) fn take_stock(&self, block: Block, epoch: Epoch) -> io::Result<(Incarnation, Inventory)> {
        let roster = self.roster();
        let (incarnation, mut inventory) =
            (roster.incarnation, roster.inventories.get(&block).cloned().unwrap_or_default());
        drop(roster);
        inventory.catch_up(&self.layout, incarnation, block, epoch)?;
        if inventory.vantage.is_none() {
            inventory.vantage = Some(Vantage::here(first_lodger(&self.layout, incarnation))?);
        }
        Ok((incarnation, inventory))
    }

    /// As [`take_stock`](Self::take_stock), unless the block has done what no snapshot may hold.
    pub(super) fn take_sound_stock(
        &self,
        block: Block,
        epoch: Epoch,
    ) -> io::Result<(Incarnation, Inventory)> {
        let (incarnation, inventory) = self.take_stock(block, epoch)?;
        self.check_apart(block, &inventory, epoch)?;
        self.check_accounted_for(incarnation, &inventory)?;
        Ok((incarnation, inventory))
    }

    pub(super) fn keep_stock(&self, incarnation: Incarnation, block: Block, inventory: Inventory) {
        let mut roster = self.roster();
        if roster.incarnation == incarnation {
            roster.inventories.insert(block, inventory);
        }
    }

    /// Fails if `block` and another that has been packed with it have used one path before `epoch`.
    pub(super) fn check_apart(&self, block: Block, inventory: &Inventory, epoch: Epoch) -> io::Result<()> {
        let others: Vec<_> = self.roster().inventories.keys().copied().filter(|it| *it != block).collect();
        for other in others {
            let (incarnation, theirs) = self.take_stock(other, epoch)?;
            let Some(path) = inventory.collision(&theirs) else { continue };
            return self
                .object(incarnation, RewindError::Collision { blocks: [other, block], path: path.into() });
        }
        Ok(())
    }

    /// Fails if the block has built on a file that was written in a journal's [`blind_spot`].
    fn check_accounted_for(&self, incarnation: Incarnation, inventory: &Inventory) -> io::Result<()> {
        // A folder that can bear a memento would have told of lost work at the rewinding.
        let vouched_for = self.layout.own_working_folder().filter(|_| self.memento.is_on_folder());
        for (domain, journal) in self.layout.journals().filter(|(it, _)| it.travels()) {
            let Some(span) = blind_spot::of(&journal)? else { continue };
            let is_doubtful = |(it, path, written_ns): &&(Domain, PathBuf, u64)| {
                *it == domain
                    && span.contains(written_ns)
                    && !vouched_for.is_some_and(|it| path.starts_with(it))
            };
            if let Some((_, path, _)) = inventory.taken_up.iter().find(is_doubtful) {
                let waiver = journal.folder.join("as-is.0");
                return self.object(incarnation, RewindError::Unaccounted { path: path.clone(), waiver });
            }
        }
        Ok(())
    }

    fn object(&self, incarnation: Incarnation, error: RewindError) -> io::Result<()> {
        if let Some(mut roster) = Some(self.roster()).filter(|it| it.incarnation == incarnation) {
            roster.objection = Some(error.to_string());
        }
        Err(io::Error::other(error))
    }

    pub(super) fn warn_of_strangers(&self, block: Block) -> io::Result<()> {
        let roster = self.roster();
        let company = roster.inventories.iter().filter_map(|(block, it)| Some((*block, it.vantage.clone()?)));
        let (incarnation, company) = (roster.incarnation, company.collect());
        let Some(inventory) = roster.inventories.get(&block).cloned() else { return Ok(()) };
        drop(roster);
        let strangers = strangers_to(&self.layout, incarnation, (block, &inventory), company)?;
        let mut roster = self.roster();
        if roster.incarnation == incarnation { roster.warn_of(strangers, block) } else { Ok(()) }
    }
}
