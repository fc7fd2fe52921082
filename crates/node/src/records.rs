//! The ledger's record as bytes: in the ledger, and in a node's own memory of it.

use crate::inputs::Inputs;
use crate::{Archive, Config, Layout};
use cutline_ledger::{Entry, Ledger, Swap};
use cutline_protocol::envelope::{Format, OpenError};
use cutline_protocol::{Archived, LedgerAnswer, LedgerRequest, Record, Report};
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};

const FORMAT: Format = Format { magic: *b"cutlrcrd", version: 1 };
const RETRY_AFTER: std::time::Duration = std::time::Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("the ledger's record cannot be read: {0}")]
pub struct Unreadable(#[from] pub OpenError);

pub(crate) fn encode(record: &Record) -> Vec<u8> {
    FORMAT.seal(&postcard::to_stdvec(record).expect("a record is plain data"))
}

pub(crate) fn decode(bytes: &[u8]) -> Result<Record, Unreadable> {
    let record = postcard::from_bytes(FORMAT.open(bytes)?.0);
    record.ok().filter(Record::is_sound).ok_or(Unreadable(OpenError::Damaged))
}

pub(crate) async fn ask(ledger: &Ledger, request: LedgerRequest) -> Result<LedgerAnswer, Unreadable> {
    Ok(match request {
        LedgerRequest::Read => match ledger.read().await {
            Ok(entry) => {
                LedgerAnswer::Read(entry.map(|entry| decode(&entry.bytes)).transpose()?.map(Arc::new))
            }
            Err(unavailable) => {
                tracing::debug!("{unavailable}");
                LedgerAnswer::Unsure
            }
        },
        LedgerRequest::Swap(record) => {
            match ledger.swap(Entry { sequence: record.sequence, bytes: encode(&record) }).await {
                Swap::Applied => LedgerAnswer::Applied,
                Swap::Conflict | Swap::Unknown => LedgerAnswer::Unsure,
            }
        }
    })
}

/// Keeps the newest record that it is given on a disk, skipping those that it had no time for.
pub(crate) struct Memory {
    newest: watch::Sender<Option<Arc<Record>>>,
    writer: JoinHandle<()>,
}

impl Memory {
    pub(crate) fn of_node(path: PathBuf) -> Self {
        Self::keep(false, move |record| {
            write_durably(&path, record)
                .inspect_err(|error| tracing::warn!("cannot keep the ledger's record on this node: {error}"))
        })
    }

    pub(crate) fn of_archive(archive: Archive, inputs: Inputs) -> Self {
        Self::keep(true, move |record| {
            let noted = archive.note(record);
            let archived = record.archive.as_ref().map(Archived::snapshot).unwrap_or_default();
            let failure = |error: &io::Error| format!("cannot write in {}: {error}", archive.0.display());
            inputs.report(Report::Noted(noted.as_ref().map(|()| archived).map_err(failure)));
            noted
        })
    }

    /// With `renews`, the record is written again and again as a sign of life.
    fn keep(renews: bool, write: impl Fn(&Record) -> io::Result<()> + Send + Sync + 'static) -> Self {
        let (write, (newest, mut news)) = (Arc::new(write), watch::channel(None::<Arc<Record>>));
        let writer = tokio::spawn(async move {
            let mut is_written = true;
            loop {
                match tokio::time::timeout(RETRY_AFTER, news.changed()).await {
                    Ok(Err(_closed)) => return,
                    Err(_elapsed) if is_written && !renews => continue,
                    _ => {}
                }
                let (write, record) = (write.clone(), news.borrow_and_update().clone());
                is_written = spawn_blocking(move || record.is_none_or(|record| write(&record).is_ok()))
                    .await
                    .unwrap_or(false);
            }
        });
        Self { newest, writer }
    }

    pub(crate) fn update(&self, record: Arc<Record>) {
        self.newest.send_replace(Some(record));
    }

    pub(crate) async fn finish(self) {
        drop(self.newest);
        let _ = self.writer.await;
    }
}

pub fn write_durably(path: &Path, record: &Record) -> io::Result<()> {
    let (folder, draft) = (path.parent().expect("it lies in a folder"), path.with_extension("new"));
    Layout::create_private(folder)?;
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(&encode(record))?;
    file.sync_all()?;
    std::fs::rename(draft, path)?;
    File::open(folder)?.sync_all()
}

/// A node whose memory is missing or damaged merely knows less.
pub fn recall(path: &Path) -> Option<Record> {
    decode(&std::fs::read(path).ok()?).ok()
}

/// The newest record that can be had on this machine without asking any process.
pub fn newest_on_disk(layout: &Layout) -> Result<Option<Record>, Unreadable> {
    let embedded = cutline_ledger::peek_embedded(layout.embedded_ledger()).ok().flatten();
    match embedded {
        Some(entry) => decode(&entry.bytes).map(Some),
        None => Ok(newest_memory(layout)),
    }
}

/// What a starting node knows. A machine is named by its address, and must not forget its job because that
/// has changed: machines that all did so would start the job again, on top of its own output.
pub(crate) fn recall_as(config: &Config, node: &str) -> Option<Record> {
    if config.is_local() { recall(&config.layout.memory(node)) } else { newest_memory(&config.layout) }
}

fn newest_memory(layout: &Layout) -> Option<Record> {
    let memories = layout.node_names().into_iter().filter_map(|node| recall(&layout.memory(&node)));
    memories.max_by_key(|record| (record.allocation, record.sequence))
}
