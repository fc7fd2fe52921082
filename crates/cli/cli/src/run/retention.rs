//! `--archive-keep`: which older snapshots the archive keeps.

use crate::arguments::Run;
use cutline_agent::Config;
use cutline_protocol::Retention;

const COUNT_MAX: u32 = 100;
/// Reaches back one to two hours with at most four snapshots. Undo records are kept as long, so more is the user's choice.
const DEFAULT_LAST: u32 = 2;
const DEFAULT_HOURLY: u32 = 3;

pub(crate) fn parse(text: &str) -> Result<Retention, String> {
    let advice = || format!("write counts up to {COUNT_MAX}, such as last=2,hourly=6,daily=7,weekly=4");
    let mut retention = Retention::default();
    for rule in text.split(',') {
        let (name, count) = rule.split_once('=').unwrap_or(("last", rule));
        *match name.trim() {
            "last" => &mut retention.last,
            "hourly" => &mut retention.hourly,
            "daily" => &mut retention.daily,
            "weekly" => &mut retention.weekly,
            _ => return Err(advice()),
        } = count.trim().parse().ok().filter(|&count| count <= COUNT_MAX).ok_or_else(advice)?;
    }
    Ok(retention)
}

/// The default shrinks until the ledger can take it. What the user has asked for is refused instead, later on.
pub(super) fn choose(mut config: Config, run: &Run) -> Config {
    let defaults = [
        (run.keep.max(DEFAULT_LAST), DEFAULT_HOURLY),
        (DEFAULT_LAST, DEFAULT_HOURLY),
        (DEFAULT_LAST, 0),
        (1, 0),
    ];
    for (last, hourly) in defaults.into_iter().filter(|_| run.archive.is_some()) {
        let rules = run.archive_keep.unwrap_or(Retention { last, hourly, ..Retention::default() });
        config.settings.retention = Retention { settle_after: run.settle_after.unwrap_or_default(), ..rules };
        if super::limits::excess_of_record(&config).is_none() {
            break;
        }
    }
    config
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rules_are_read_or_refused() {
        assert_eq!(parse("3, daily=7"), Ok(Retention { last: 3, daily: 7, ..Retention::default() }));
        for bad in ["", "monthly=2", "last=-1", "hourly=101", "daily"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
