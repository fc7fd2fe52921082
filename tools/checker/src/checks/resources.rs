//! Whether what a long run uses has levelled off.

use crate::Verdict;
use crate::record::Record;
use std::collections::BTreeMap;

/// Fewer cannot tell a trend from noise.
const SAMPLES_MIN: usize = 20;

/// The usual value in the last fifth of the run may be a quarter above the highest in its first half.
pub(super) fn flat(record: &Record, verdict: &mut Verdict) {
    let mut series = BTreeMap::<_, Vec<_>>::new();
    record.gauges.iter().for_each(|gauge| series.entry(&gauge.name).or_default().push(gauge.value));
    for (name, values) in series.into_iter().filter(|(_, values)| values.len() >= SAMPLES_MIN) {
        let early = values[..values.len() / 2].iter().copied().max().unwrap_or_default();
        let mut late = values[values.len() * 4 / 5..].to_vec();
        late.sort();
        let late = late[late.len() / 2];
        verdict.expect(late <= early + early / 4, || format!("{name} grew from {early} to {late}"));
    }
}
