//! The check before the job goes back, and the damage that it is to find.

use crate::Group;
use crate::group::Pid;
use cutline_protocol::{CopyPlace, PieceName, Rehearsal, RehearsalFault, Report};

impl Group {
    pub fn purge_from_archive(&mut self, name: PieceName) {
        note!(self, "FAULT   {name} is purged from the archive");
        self.archive.pieces.remove(&name);
    }

    pub(crate) fn is_intact_anywhere(&self, name: PieceName) -> bool {
        self.archive.pieces.contains_key(&name) || self.machines().any(|machine| self.stores(machine, name))
    }

    pub(super) fn rehearse(&mut self, pid: Pid, rehearsal: &Rehearsal) {
        let outcome = rehearsal.pieces.iter().try_for_each(|&((name, digest), place)| {
            let content = match place {
                CopyPlace::OwnStore => self.read_piece(pid, name),
                CopyPlace::Archive => self.archive.pieces.get(&name).cloned(),
            };
            let fault =
                || RehearsalFault { block: Some(name.block), reason: format!("{name} cannot be read") };
            content.filter(|it| it.digest == digest).map(drop).ok_or_else(fault)
        });
        self.report(pid, Report::Rehearsed(rehearsal.id, outcome));
    }
}
