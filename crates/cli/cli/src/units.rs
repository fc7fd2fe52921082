//! Quantities as people read them.

use std::time::{Duration, SystemTime};

const UNITS: [&str; 5] = ["KB", "MB", "GB", "TB", "PB"];

pub(crate) fn parse_bytes(text: &str) -> Result<u64, &'static str> {
    let in_units = |(unit, power): (&str, i32)| {
        let number = text.strip_suffix(unit).or(text.strip_suffix(&unit[..1]))?;
        Some((number.trim().parse::<f64>().ok()? * 1000f64.powi(power)) as u64).filter(|&bytes| bytes > 0)
    };
    UNITS.into_iter().zip(1..).find_map(in_units).ok_or("write a number and a unit, such as 500GB or 1.5TB")
}

pub(crate) fn bytes(count: u64) -> String {
    match count.checked_ilog(1000).unwrap_or(0).min(5) {
        0 => format!("{count} B"),
        power => format!("{:.1} {}", count as f64 / 1000f64.powi(power as i32), UNITS[power as usize - 1]),
    }
}

pub(crate) fn span(duration: Duration) -> String {
    match duration.as_secs() {
        0 => format!("{} ms", duration.as_millis()),
        1..100 => format!("{:.1} s", duration.as_secs_f64()),
        seconds @ 100..3600 => format!("{}m {}s", seconds / 60, seconds % 60),
        seconds @ 3600..86_400 => format!("{}h {}m", seconds / 3600, seconds / 60 % 60),
        seconds => format!("{}d {}h", seconds / 86_400, seconds / 3600 % 24),
    }
}

pub(crate) fn since_unix_epoch() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// In this machine's time zone.
pub(crate) fn date(unix_ms: u64) -> String {
    format_time(unix_ms, "%Y-%m-%d %H:%M:%S %Z")
}

pub(crate) fn format_time(unix_ms: u64, format: &str) -> String {
    let time = i64::try_from(unix_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    time.map_or("?".into(), |time| time.to_zoned(jiff::tz::TimeZone::system()).strftime(format).to_string())
}

/// Such as `0-3` and `7`. `numbers` ascend.
pub(crate) fn ranges(numbers: &[u32]) -> Vec<String> {
    let run = |run: &[u32]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    numbers.chunk_by(|a, b| a + 1 == *b).map(run).collect()
}

/// The first few, and how many there are besides.
pub(crate) fn some_of(items: &[impl AsRef<str>], shown_max: usize) -> String {
    let shown = Vec::from_iter(items.iter().take(shown_max).map(AsRef::as_ref)).join(", ");
    if items.len() > shown_max { format!("{shown} and {} more", items.len() - shown_max) } else { shown }
}

pub(crate) fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}
