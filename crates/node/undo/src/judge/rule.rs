//! The rule: a change stops the run if the job could see it too early, or could destroy it.

use serde::{Deserialize, Serialize};

/// What another program has done to a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Changes {
    /// It has removed, moved or replaced it.
    pub name: bool,
    /// It has written to it, shortened it or set its time.
    pub bytes: bool,
    /// It has made it longer. Receipts find out whether it has changed a log's earlier lines too.
    pub end: bool,
    /// It has set its mode or an extended attribute.
    pub attributes: bool,
}

impl Changes {
    pub(crate) fn number(self) -> u8 {
        [self.name, self.bytes, self.end, self.attributes]
            .into_iter()
            .fold(0, |all, it| all << 1 | u8::from(it))
    }

    pub(crate) fn has_any(self) -> bool {
        self != Self::default()
    }
}

impl std::ops::BitOrAssign for Changes {
    fn bitor_assign(&mut self, other: Self) {
        self.name |= other.name;
        self.bytes |= other.bytes;
        self.end |= other.end;
        self.attributes |= other.attributes;
    }
}

/// What is known of one file.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Evidence {
    pub changes: Changes,
    /// The job has changed more than its name. Otherwise it is an input, and redone work is shown what the lost work saw.
    pub is_output: bool,
    /// The job only appends to it, and a rollback leaves others' lines there.
    pub is_log: bool,
    /// The work has read it, mapped it or looked at it.
    pub is_used: bool,
    /// The work has listed its directory.
    pub is_listed: bool,
    /// The rollback, or redone work, changes the file after the other program.
    pub is_written_over: bool,
    /// A rollback is about to restore it.
    pub is_undone: bool,
    /// A power cut may have taken the notes and receipts that would tell the two programs' changes apart.
    pub lacks_notes: bool,
}

impl Evidence {
    pub(super) fn stops_the_run(self) -> bool {
        let Changes { name, bytes, end, attributes } = self.changes;
        let is_seen_missing = name && (self.is_used || self.is_listed);
        let is_seen_or_undone =
            (bytes || end || attributes) && (self.is_used || (self.is_undone && self.lacks_notes));
        // Another job's rollback takes its own lines out of a log, so there the receipts decide.
        let is_spoilt =
            self.is_written_over && if self.is_log { bytes && self.lacks_notes } else { bytes || end };
        is_seen_missing || (self.is_output && (is_seen_or_undone || is_spoilt))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_stops_the_run_only_if_the_job_could_see_it_or_destroy_it() {
        // What the job does with the file, and the changes that then stop the run.
        for (job, stopping) in [
            ("", ""),
            ("lists", "name"),
            ("uses", "name"),
            ("uses writes undone lacks-notes", "name"),
            ("output", ""),
            ("output log", ""),
            ("output lists", "name"),
            ("output uses", "name bytes end attributes"),
            ("output log uses", "name bytes end attributes"),
            ("output writes", "bytes end"),
            ("output log writes", ""),
            ("output log writes undone", ""),
            ("output log writes lists", "name"),
            ("output lacks-notes", ""),
            ("output log writes lacks-notes", "bytes"),
            ("output undone lacks-notes", "bytes end attributes"),
            ("output log undone lacks-notes", "bytes end attributes"),
        ] {
            for change in ["nothing", "name", "bytes", "end", "attributes"] {
                let [name, bytes, end, attributes] =
                    ["name", "bytes", "end", "attributes"].map(|it| it == change);
                let evidence = Evidence {
                    changes: Changes { name, bytes, end, attributes },
                    is_output: job.contains("output"),
                    is_log: job.contains("log"),
                    is_used: job.contains("uses"),
                    is_listed: job.contains("lists"),
                    is_written_over: job.contains("writes"),
                    is_undone: job.contains("undone"),
                    lacks_notes: job.contains("lacks-notes"),
                };
                assert_eq!(evidence.stops_the_run(), stopping.contains(change), "{job}: {change}");
            }
        }
    }
}
