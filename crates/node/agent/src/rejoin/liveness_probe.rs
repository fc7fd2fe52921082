//! `--fresh` replaces the job in a site's etcd only if nobody is running it.
//!
//! A job writes nothing there between snapshots, and a machine that is cut off from it hears no heartbeat. So that machine knocks
//! in the ledger's margin, and the job's coordinator answers there.

use crate::records::LedgerClient;
use crate::roll_call::{Presence, RollCall};
use cutline_ledger::{Ledger, Swap};
use cutline_protocol::{JobId, Record};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

const MARGIN: &str = "knock";

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Word {
    LivenessProbe(JobId),
    Answer(JobId),
}

#[derive(Default)]
pub(super) struct LivenessProber {
    /// The number of a knock that this command has seen unanswered, and the job that it was for.
    knock: Mutex<Option<(JobId, u64)>>,
    roll_call: RollCall,
    has_warned: AtomicBool,
}

impl LivenessProber {
    /// For a job that has not answered the knock. Silence gives up no commit, and is explained once it `is_long`.
    pub(super) fn ask_machines(&self, found: &Arc<Record>, is_long: bool) -> Presence {
        if !found.may_be_running() || found.commit.is_none() {
            return Presence::Stopped;
        }
        let presence = self.roll_call.poll(found);
        if presence == Some(Presence::Silent) && is_long && !self.has_warned.swap(true, Relaxed) {
            crate::say!(
                "cutline: warning: --fresh waits, because the site's etcd has an unfinished job under this key, and too \
                 few of its machines answer to show that it has stopped; if they are gone for good, use a new --key"
            );
        }
        presence.unwrap_or(Presence::Silent)
    }

    /// Call it again and again. It is true once the job has answered.
    pub(super) async fn is_answered(&self, ledger_client: &LedgerClient, job: JobId) -> bool {
        let Some((margin, sequence, word)) = read(ledger_client).await else { return false };
        // Nothing but its answer follows a knock, though another machine may have knocked again since.
        if self
            .knock
            .lock()
            .unwrap()
            .is_some_and(|liveness_probe| liveness_probe.0 == job && liveness_probe.1 < sequence)
        {
            return matches!(word, Some(Word::LivenessProbe(it) | Word::Answer(it)) if it == job);
        }
        if word == Some(Word::LivenessProbe(job)) {
            *self.knock.lock().unwrap() = Some((job, sequence));
        } else if write(ledger_client, &margin, sequence + 1, Word::LivenessProbe(job)).await {
            *self.knock.lock().unwrap() = Some((job, sequence + 1));
        }
        false
    }
}

pub(super) async fn answer(ledger_client: &LedgerClient, job: JobId) {
    if let Some((margin, sequence, word)) = read(ledger_client).await
        && word == Some(Word::LivenessProbe(job))
    {
        write(ledger_client, &margin, sequence + 1, Word::Answer(job)).await;
    }
}

async fn read(ledger_client: &LedgerClient) -> Option<(Ledger, u64, Option<Word>)> {
    let margin = ledger_client.ledger.margin(MARGIN)?;
    let entry = margin.read().await.ok()?;
    let word =
        entry.as_ref().and_then(|it| postcard::from_bytes(&ledger_client.open_entry(MARGIN, it)?).ok());
    Some((margin, entry.map_or(0, |it| it.sequence.min(u64::MAX - 1)), word))
}

async fn write(ledger_client: &LedgerClient, margin: &Ledger, sequence: u64, word: Word) -> bool {
    let bytes = postcard::to_stdvec(&word).expect("it is plain data");
    margin.swap(ledger_client.close_entry(MARGIN, sequence, bytes)).await == Swap::Applied
}
