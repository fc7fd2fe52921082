//! The label that follows every stored record: all that one build knows of another's job.
//!
//! It is written in the same step as the record, so it never names the wrong runtime. It is JSON in an
//! [envelope](cutline_protocol::envelope), and is frozen: keys may be added, and none may change.

use super::released;
use crate::Layout;
use cutline_protocol::envelope::{Format, HEADER_BYTES};
use cutline_protocol::{Block, Claim, EndedJob, History, Host, JobId, LeftFiles, Record, Shape, Term};
use serde::{Deserialize, Serialize};

const FORMAT: Format = Format { magic: *b"cutllabl", version: 1 };

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    /// The digest of the job's runtime.
    pub runtime: String,
    /// As that runtime's `cutline --version` prints it.
    pub version: String,
    #[serde(flatten)]
    pub job: Summary,
}

/// What the next job in the same place has to know of this one. See [`Record`] for the fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    #[serde(rename = "job")]
    id: u64,
    command: String,
    ranks: u32,
    blocks: u32,
    shares_all_files: bool,
    /// As `--layout` takes it. Earlier builds have written none, and pass it over.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    layout: String,
    working_directory: Option<String>,
    allocation: u32,
    term: u64,
    sequence: u64,
    claim: (u32, u64),
    /// Each with its exit code and the hash of its command.
    earlier_jobs: Vec<(u64, i32, u64)>,
    /// `None` for as long as there is something to resume.
    pub exit_code: Option<i32>,
    /// Empty until then, since the ledger has no room to name 5,000 machines twice beside their commits.
    hosts: Vec<String>,
    left_files: (u64, Vec<u32>),
}

impl Label {
    /// What this build appends to `record`. A process without a runtime, such as a unit test, appends nothing.
    pub(crate) fn encode(record: &Record) -> Vec<u8> {
        let label = |own: &super::Runtime| Self {
            runtime: own.manifest.digest(),
            version: own.manifest.contents.version.clone(),
            job: Summary::of(record),
        };
        super::own().map(|own| label(own).seal()).unwrap_or_default()
    }

    fn seal(&self) -> Vec<u8> {
        FORMAT.seal(&serde_json::to_vec(self).expect("it is plain data"))
    }

    /// Of a stored record of any version.
    pub(crate) fn find(stored: &[u8]) -> Option<Self> {
        let length = u64::from_le_bytes(*stored.get(12..)?.first_chunk()?);
        let rest = stored.get(HEADER_BYTES..)?.get(usize::try_from(length).ok()?..)?;
        match FORMAT.open(rest) {
            Ok((json, _)) => serde_json::from_slice(json).ok(),
            Err(_) => released::label(stored),
        }
    }

    pub fn is_own(&self) -> bool {
        super::own().is_ok_and(|own| own.manifest.digest() == self.runtime)
    }

    /// Of the newest record in `--dir`. What cannot be read is left to [`crate::records`], which never opens another
    /// build's unfinished job.
    pub fn in_directory(layout: &Layout) -> Option<Self> {
        let of_ledger = cutline_ledger::peek_embedded(layout.embedded_ledger()).ok().flatten();
        of_ledger.and_then(|entry| Self::find(&entry.bytes)).or_else(|| {
            let of_node = |node: String| Self::find(&cutline_private::read_file(&layout.memory(&node)).ok()?);
            let labels = layout.node_names().ok()?.into_iter().filter_map(of_node);
            labels.max_by_key(|it| (it.job.allocation, it.job.sequence, it.job.exit_code.is_some()))
        })
    }
}

impl Summary {
    pub(crate) fn of(record: &Record) -> Self {
        let Shape { command, ranks, blocks, shares_all_files, layout } = record.shape.clone();
        let earlier_jobs = record.history.earlier_jobs.iter();
        Self {
            id: record.job.0,
            command,
            ranks,
            blocks,
            shares_all_files,
            layout: layout.to_string(),
            working_directory: record.working_directory.clone(),
            allocation: record.allocation,
            term: record.term.0,
            sequence: record.sequence,
            claim: (record.claim.number, record.claim.owner),
            earlier_jobs: earlier_jobs.map(|it| (it.job.0, it.exit_code, it.command_hash)).collect(),
            exit_code: record.exit_code.filter(|_| record.is_over()),
            hosts: if record.is_over() { record.last_hosts().hosts } else { Vec::new() },
            left_files: (record.left_files.run, record.left_files.blocks.iter().map(|it| it.0).collect()),
        }
    }

    pub(crate) fn describes(&self, record: &Record) -> bool {
        *self == Self::of(record)
    }

    pub fn id(&self) -> JobId {
        JobId(self.id)
    }

    pub fn shape(&self) -> Shape {
        let Self { ranks, blocks, shares_all_files, .. } = *self;
        Shape {
            command: self.command.clone(),
            ranks,
            blocks,
            shares_all_files,
            layout: self.layout.parse().unwrap_or_default(),
        }
    }

    pub fn working_directory(&self) -> Option<&std::path::Path> {
        self.working_directory.as_deref().map(AsRef::as_ref)
    }

    /// How `other` has ended, if it is this job or an earlier one.
    pub fn exit_code_of(&self, other: &Self) -> Option<i32> {
        let earlier = self.earlier_jobs.iter().find(|(id, ..)| *id == other.id).map(|(_, code, _)| *code);
        earlier.or(self.exit_code.filter(|_| self.id == other.id))
    }

    /// A record in this build's format, for a job that is over. It has no history of snapshots.
    pub(crate) fn finished_record(&self) -> Option<Record> {
        let Self { id, claim: (number, owner), .. } = *self;
        let earlier_jobs = (self.earlier_jobs.iter()).map(|&(job, exit_code, command_hash)| EndedJob {
            job: JobId(job),
            exit_code,
            command_hash,
        });
        let record = Record {
            exit_code: Some(self.exit_code?),
            job: JobId(id),
            shape: self.shape(),
            working_directory: self.working_directory.clone(),
            allocation: self.allocation,
            term: Term(self.term),
            sequence: self.sequence,
            claim: Claim { number, owner },
            history: History { earlier_jobs: earlier_jobs.collect(), ..History::default() },
            hosts: self.hosts.iter().map(|name| Host { name: name.clone(), ..Host::default() }).collect(),
            halted: true,
            left_files: LeftFiles {
                run: self.left_files.0,
                blocks: self.left_files.1.iter().copied().map(Block).collect(),
            },
            ..Record::default()
        };
        Some(record).filter(Record::is_sound)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{self, Unreadable};
    use cutline_protocol::envelope::OpenError;
    use cutline_protocol::{Classified, ErrorClass};

    const GOLDEN: &str = include_str!("golden/label.json");

    /// A record of a version that this build does not know.
    fn stored(label: &str) -> Vec<u8> {
        let record = Format { magic: *b"cutlrcrd", version: 99 }.seal(b"anything");
        [record, Format { magic: *b"cutllabl", version: 1 }.seal(label.trim_end().as_bytes())].concat()
    }

    /// Jobs on users' disks have this format. If this fails, mend the code and not the file.
    #[test]
    fn the_format_is_frozen() {
        let stored = stored(GOLDEN);
        assert_eq!(xxhash_rust::xxh3::xxh3_64(&stored), 182_921_746_454_846_043, "the envelope has changed");
        assert!(stored.ends_with(&Label::find(&stored).unwrap().seal()));
    }

    #[test]
    fn a_finished_job_of_any_version_is_known_by_its_label() {
        let stored = stored(&GOLDEN.replacen('{', r#"{"key_of_a_later_build":1,"#, 1));
        let record = records::decode(&stored).unwrap();
        assert_eq!((record.job, record.exit_code), (JobId(u64::MAX), Some(0)));
        assert_eq!(Summary::of(&record), Label::find(&stored).unwrap().job);
    }

    #[test]
    fn another_builds_unfinished_job_is_neither_opened_nor_forgotten_nor_called_damaged() {
        let unfinished = GOLDEN.replace(r#""exit_code":0"#, r#""exit_code":null"#);
        let in_our_format = records::encode(&crate::fuzz::some_records()[0]);
        let in_our_format = [in_our_format, FORMAT.seal(unfinished.as_bytes())].concat();
        assert!(matches!(records::decode(&in_our_format), Err(Unreadable(OpenError::OtherBuild))));

        let directory = cutline_fuzz::scratch_folder();
        for stored in [in_our_format, stored(&unfinished), stored("not a label")] {
            assert_eq!(records::decode(&stored).unwrap_err().class(), ErrorClass::Unsupported);
            std::fs::write(directory.path().join("record"), stored).unwrap();
            assert!(records::recall(&directory.path().join("record")).is_err());
        }
    }

    #[test]
    fn a_record_whose_label_is_damaged_is_not_taken_for_this_builds() {
        let mut stored = records::encode(&crate::fuzz::some_records()[0]);
        stored.extend(FORMAT.seal(GOLDEN.as_bytes()));
        *stored.last_mut().unwrap() ^= 1;
        assert!(matches!(records::decode(&stored), Err(Unreadable(OpenError::Damaged))));
    }
}
