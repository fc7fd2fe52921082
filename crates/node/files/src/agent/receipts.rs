//! The agent's part in [receipts](cutline_undo::receipts): it checks the files that are made again, and looks after the
//! copies of bytes that a rollback could not prove to be the job's.

use super::disk::Disk;
use super::file_manager::FileManager;
use super::outputs;
use crate::places::Domain;
use cutline_private::Missing;
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::{Notice, disk, parallel, receipts, unproved};
use std::path::PathBuf;
use std::{fs, io};

impl FileManager {
    /// Comes before a block is saved for `cut`, or else at its end. It fails if somebody has edited a file that the job is
    /// making again. One node is enough for the shared files.
    pub(super) fn check_receipts(
        &self,
        incarnation: Incarnation,
        block: Block,
        cut: Option<Epoch>,
    ) -> io::Result<()> {
        let lease = || self.permit(incarnation);
        for (domain, journal) in outputs::journals(&self.layout).filter(|(_, it)| it.directory.exists()) {
            let journal = journal.stopping_if_taken(self.places.stops_if_taken);
            let all = || Disk::of(&journal).running(incarnation);
            match cut {
                None => receipts::check_at_end(&journal, incarnation, (block, &all), &lease)?,
                Some(_) if domain == Domain::Shared && block != Block(0) => continue,
                Some(cut) => parallel::allow(|| receipts::check_at_cut(&journal, incarnation, cut, &lease))?,
            }
            // If this fails, needless copies stay.
            let _ = unproved::remove_redone(&journal, |copy| !self.places.is_in_hung_archive(copy));
        }
        for link in disk::entries(&self.links_to_copies()).unwrap_or_default() {
            let is_copy = |it: &PathBuf| {
                it.starts_with(&self.places.kept_files)
                    || self.places.second_kept_files().is_some_and(|second| it.starts_with(second))
            };
            if fs::read_link(&link.path)
                .is_ok_and(|it| is_copy(&it) && !self.places.is_in_hung_archive(&it) && !it.exists())
            {
                let _ = fs::remove_file(link.path);
            }
        }
        Ok(())
    }

    /// Users' scripts look for such copies in the node's own directory too. A warning names the copy itself.
    pub(super) fn link_to_copies(&self, notices: &[Notice]) {
        for notice in notices {
            if let Notice::TailKept(copy) = notice
                && let Ok(directory) = cutline_private::directory(&self.links_to_copies(), Missing::Create)
            {
                let _ = rustix::fs::symlinkat(copy, directory, copy.file_name().unwrap_or_default());
            }
        }
    }

    fn links_to_copies(&self) -> PathBuf {
        self.places.own_folder.join("set-aside")
    }
}
