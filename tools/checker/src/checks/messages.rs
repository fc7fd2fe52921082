//! What was received, against what was sent. Lives that were later rolled back are held to it too.

use crate::Verdict;
use crate::record::Record;
use crate::record::diary::{Item, Rank};

pub(super) fn orphans(record: &Record, verdict: &mut Verdict) {
    for (rank, got) in receipts(record) {
        match record.diaries.entry(got.peer, got.sent_at) {
            None if record.has_gaps => {}
            None => verdict.expect(false, || format!("{} was never sent", describe(rank, got))),
            Some(entry) => {
                let Some(sent) = entry.sent_to(rank).find(|sent| sent.count == got.count) else { continue };
                verdict.expect(sent.digest == got.digest, || {
                    format!("{}, or one before it, is not what that life sent", describe(rank, got))
                });
            }
        }
    }
}

pub(super) fn order(record: &Record, verdict: &mut Verdict) {
    for (rank, got) in receipts(record) {
        let Some(entry) = record.diaries.entry(got.peer, got.sent_at) else { continue };
        let counts = || entry.sent_to(rank).map(|sent| sent.count);
        verdict.expect(counts().any(|count| count == got.count), || {
            format!("{} was sent as one of {:?}", describe(rank, got), counts().collect::<Vec<_>>())
        });
    }
}

pub(super) fn totals(record: &Record, verdict: &mut Verdict) {
    for &rank in record.diaries.0.keys() {
        let Some(end) = record.diaries.end(rank) else {
            verdict.expect(record.has_gaps, || format!("rank {rank} never got to its end"));
            continue;
        };
        for got in end.received() {
            let Some(sent) = record.diaries.end(got.peer).and_then(|end| end.sent_to(rank).next()) else {
                continue;
            };
            verdict.expect((sent.count, sent.digest) == (got.count, got.digest), || {
                format!("rank {rank}'s {} messages are not the {} from {}", got.count, sent.count, got.peer)
            });
        }
    }
}

fn receipts(record: &Record) -> impl Iterator<Item = (Rank, &Item)> {
    record.diaries.0.iter().flat_map(|(&rank, diary)| {
        let steps = diary.values().filter(|entry| !entry.is_end);
        steps.flat_map(move |entry| entry.received().map(move |item| (rank, item)))
    })
}

fn describe(rank: Rank, got: &Item) -> String {
    format!("rank {rank}'s message {} from rank {}, stamped {:x},", got.count, got.peer, got.sent_at)
}
