//! The agent's part in [receipts](cutline_undo::receipts): it checks the files that are made again, and looks after the
//! copies of bytes that a rollback could not prove to be the job's.

use super::disk::Disk;
use super::file_manager::FileManager;
use super::outputs;
use crate::places::Domain;
use cutline_private::Missing;
use cutline_protocol::{Block, Epoch, Incarnation};
use cutline_undo::{Notice, disk, receipts, unproved};
use std::path::{Path, PathBuf};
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
            // That snapshot cannot commit, and the next is checked in its place.
            if cut.map_or(Ok(false), |cut| journal.records(incarnation, cut).is_spoiled())? {
                continue;
            }
            let journal = journal.stopping_if_taken(self.places.stops_if_taken);
            let all = || Disk::of(&journal).running(incarnation);
            let is_left_to_first = cut.is_some() && domain == Domain::Shared && block != Block(0);
            // A running client of a file server may not have sent its receipts, so each looks at its own.
            if !is_left_to_first || journal.is_remote()? {
                let is_excluded = |it: &Path| self.layout.excludes(it);
                let appended = receipts::find_appended(
                    &journal,
                    (incarnation, cut),
                    (block, &all),
                    (&is_excluded, &lease),
                )?;
                for path in &appended {
                    // Without a lease, it may have seen the work of the next rollback.
                    lease().and_then(|()| journal.note_taken(path))?;
                }
                if !appended.is_empty() {
                    super::taken::check(&journal, true, (&Default::default(), &Default::default()))?;
                }
            }
            match cut {
                None => receipts::check_at_end(&journal, incarnation, (block, &all), &lease)?,
                Some(_) if is_left_to_first => continue,
                Some(cut) => receipts::check_at_cut(&journal, incarnation, cut, &lease)?,
            }
            // If this fails, needless copies stay.
            let _ = unproved::remove_redone(&journal);
        }
        for link in disk::entries(&self.links_to_copies()).unwrap_or_default() {
            if fs::read_link(&link.path)
                .is_ok_and(|it| it.starts_with(&self.places.kept_files) && !it.exists())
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
