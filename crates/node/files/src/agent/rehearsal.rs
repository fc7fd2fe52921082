//! Whether the job's files and inputs would allow it to go back to an older commit. Nothing is changed.

use super::file_manager::FileManager;
use super::outputs;
use crate::places::Domain;
use cutline_protocol::Rehearsal;
use cutline_undo::reads::Read;

impl FileManager {
    /// For every host to do, while no rank runs anywhere. The error is a reason for the user.
    pub fn rehearse(&self, rehearsal: &Rehearsal) -> Result<(), String> {
        for (domain, journal) in outputs::journals(&self.layout).filter(|(_, it)| it.directory.exists()) {
            // A directory of the machine's own that cannot be rolled back is made again from the snapshot.
            if domain == Domain::Shared {
                if !rehearsal.checks_shared_files {
                    continue;
                }
                // The rollback's own advice is for a job that has no other snapshot.
                self.places
                    .check_undo_records(rehearsal.snapshot, rehearsal.incarnation)
                    .map_err(|error| error.to_string().split("; ").next().unwrap_or_default().to_owned())?;
            }
            let is_exempt = |read: &Read| {
                Ok(self.layout.excludes(&read.path)
                    || self.layout.excludes(&read.real)
                    || (domain.travels() && outputs::is_name_of_output(&journal, &read.real)?))
            };
            let is_output = |status| outputs::is_any_output(&journal, status);
            let spent =
                journal.find_spent_input(rehearsal.snapshot..rehearsal.newest, &is_exempt, &is_output);
            if let Some(path) = spent.map_err(|error| format!("its inputs cannot be checked: {error}"))? {
                return Err(format!(
                    "the work since then has read {0}, and that file has been changed or removed; put that version \
                     back (with cp -p), or add --exclude {0} to have it read what is there",
                    path.display()
                ));
            }
        }
        Ok(())
    }
}
