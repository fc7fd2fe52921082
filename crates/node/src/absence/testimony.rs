//! A node that finds the ledger behind says so in that very ledger, before it stops.
//!
//! A machine that never saw more would otherwise believe it, and wait for the others for ever, or even resume
//! from an old commit. The testimony lies on the old disk, so it goes when the newest is put back.

use super::standpoint::Standpoint;
use crate::records::Clerk;
use cutline_ledger::Unavailable;
use cutline_protocol::{Ending, JobId, Record, ledger_is_behind};
use serde::{Deserialize, Serialize};

const MARGIN: &str = "testimony";

#[derive(Serialize, Deserialize)]
struct Testimony {
    job: JobId,
    allocation: u32,
    ending: Ending,
}

/// `found` must have been read after `me` was taken.
pub(super) async fn give(clerk: &Clerk, me: &Standpoint, found: &Record) {
    let is_ahead =
        |known: &&Record| known.allocation == found.allocation && known.knowledge().is_ahead_of(found);
    let Some((known, margin)) = me.known.as_deref().filter(is_ahead).zip(clerk.ledger.margin(MARGIN)) else {
        return;
    };
    let ending = ledger_is_behind(&me.name, known.knowledge());
    let testimony = Testimony { job: known.job, allocation: known.allocation, ending };
    let bytes = postcard::to_stdvec(&testimony).expect("it is plain data");
    if let Ok(earlier) = margin.read().await {
        // A conflict is another witness's.
        let _ = margin
            .swap(clerk.close_entry(MARGIN, earlier.map_or(1, |it| it.sequence.saturating_add(1)), bytes))
            .await;
    }
}

pub(super) async fn hear(clerk: &Clerk, found: &Record) -> Result<Option<Ending>, Unavailable> {
    let Some(margin) = clerk.ledger.margin(MARGIN) else { return Ok(None) };
    let testimony = margin
        .read()
        .await?
        .and_then(|entry| postcard::from_bytes::<Testimony>(&clerk.open_entry(MARGIN, &entry)?).ok());
    Ok(testimony.filter(|it| (it.job, it.allocation) == (found.job, found.allocation)).map(|it| it.ending))
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn testimony() {
        let seed = Testimony { job: JobId(7), allocation: 1, ending: Ending::InDoubt("behind".into()) };
        cutline_fuzz::check("testimony", &[postcard::to_stdvec(&seed).unwrap()], |bytes| {
            postcard::from_bytes::<Testimony>(bytes).is_ok()
        });
    }
}
