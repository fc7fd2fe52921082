//! A node that finds the ledger behind says so in that very ledger, before it stops.
//!
//! A machine that never saw more would otherwise believe it, and wait for the others for ever, or even resume
//! from an old commit. The report lies on the old disk, so it goes when the newest is put back.

use super::local_view::LocalView;
use crate::records::LedgerClient;
use cutline_ledger::Unavailable;
use cutline_protocol::{Ending, JobId, Record, ledger_is_behind};
use serde::{Deserialize, Serialize};

const MARGIN: &str = "testimony";

#[derive(Serialize, Deserialize)]
struct StaleLedgerReport {
    job: JobId,
    allocation: u32,
    ending: Ending,
}

/// `found` must have been read after `me` was taken.
pub(super) async fn give(ledger_client: &LedgerClient, me: &LocalView, found: &Record) {
    let is_ahead =
        |known: &&Record| known.allocation == found.allocation && known.knowledge().is_ahead_of(found);
    let Some((known, margin)) = me.known.as_deref().filter(is_ahead).zip(ledger_client.ledger.margin(MARGIN))
    else {
        return;
    };
    let ending = ledger_is_behind(&me.name, known.knowledge());
    let stale_ledger_report = StaleLedgerReport { job: known.job, allocation: known.allocation, ending };
    let bytes = postcard::to_stdvec(&stale_ledger_report).expect("it is plain data");
    if let Ok(earlier) = margin.read().await {
        // A conflict is another witness's.
        let _ = margin
            .swap(ledger_client.close_entry(
                MARGIN,
                earlier.map_or(1, |it| it.sequence.saturating_add(1)),
                bytes,
            ))
            .await;
    }
}

pub(super) async fn hear(
    ledger_client: &LedgerClient,
    found: &Record,
) -> Result<Option<Ending>, Unavailable> {
    let Some(margin) = ledger_client.ledger.margin(MARGIN) else { return Ok(None) };
    let stale_ledger_report = margin.read().await?.and_then(|entry| {
        postcard::from_bytes::<StaleLedgerReport>(&ledger_client.open_entry(MARGIN, &entry)?).ok()
    });
    Ok(stale_ledger_report
        .filter(|it| (it.job, it.allocation) == (found.job, found.allocation))
        .map(|it| it.ending))
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn stale_ledger_report() {
        let seed =
            StaleLedgerReport { job: JobId(7), allocation: 1, ending: Ending::InDoubt("behind".into()) };
        cutline_fuzz::check("testimony", &[postcard::to_stdvec(&seed).unwrap()], |bytes| {
            postcard::from_bytes::<StaleLedgerReport>(bytes).is_ok()
        });
    }
}
