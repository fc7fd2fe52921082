//! `--multi-prog`: Slurm's file of programs, with lines such as `0-3,7 ./ocean input.%t` and `* ./atmosphere`.

use crate::arguments::Segment;
use anyhow::{Context, ensure};
use std::ffi::OsString;
use std::ops::RangeInclusive;

/// `whole` has the job's ranks, the file as its program, and arguments for every program in it.
pub(super) fn read(whole: &Segment, ranks: u32) -> anyhow::Result<Vec<Segment>> {
    let file = whole.words[0].display();
    let text = std::fs::read_to_string(&whole.words[0]).with_context(|| format!("cannot read {file}"))?;
    let runs = parse(&text, ranks).with_context(|| format!("cannot use {file} for --multi-prog"))?;
    let segment = |run: Run| Segment {
        ranks: Some(run.ranks),
        words: run.words.into_iter().map(OsString::from).chain(whole.words[1..].iter().cloned()).collect(),
        range_start: Some(run.range_start),
        ..whole.clone()
    };
    Ok(runs.into_iter().map(segment).collect())
}

/// Consecutive ranks that run the same thing.
#[derive(Debug, PartialEq)]
struct Run {
    ranks: u32,
    words: Vec<String>,
    /// The rank whose `%o` is 0.
    range_start: u32,
}

fn parse(text: &str, ranks: u32) -> anyhow::Result<Vec<Run>> {
    let mut ranges: Vec<(RangeInclusive<u32>, Vec<String>)> = Vec::new();
    for line in text.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace("\\\n", " ").lines() {
        let words = shlex::split(line).with_context(|| format!("a quote is not closed in `{line}`"))?;
        let Some((list, words)) = words.split_first() else { continue };
        ensure!(!words.is_empty(), "`{line}` names no program");
        for range in list.split(',') {
            let range = parse_range(range, ranks).with_context(|| {
                format!("`{range}` is not a rank, a range such as 0-3, or *, in a job of {ranks} ranks")
            })?;
            ranges.push((range, words.to_vec()));
        }
    }
    // The first line that names a rank has it.
    let owner = |rank| {
        let index = ranges.iter().position(|(range, _)| range.contains(&rank));
        index.with_context(|| format!("no line is for rank {rank}"))
    };
    let owners = (0..ranks).map(owner).collect::<anyhow::Result<Vec<_>>>()?;
    let run = |alike: &[usize]| {
        let (range, words) = &ranges[alike[0]];
        Run { ranks: alike.len() as u32, words: words.clone(), range_start: *range.start() }
    };
    Ok(owners.chunk_by(|a, b| a == b).map(run).collect())
}

fn parse_range(text: &str, ranks: u32) -> Option<RangeInclusive<u32>> {
    if text == "*" {
        return Some(0..=ranks - 1);
    }
    let (low, high) = text.split_once('-').unwrap_or((text, text));
    Some(low.parse().ok()?..=high.parse().ok()?).filter(|range| !range.is_empty() && *range.end() < ranks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_does_not_fit_the_job_is_refused_with_the_reason() {
        let reason = |text| parse(text, 4).unwrap_err().to_string();
        assert_eq!(reason("0-2 a"), "no line is for rank 3");
        assert!(reason("0-4 a").contains("in a job of 4 ranks"));
        assert!(reason("0-3").contains("names no program"));
        assert!(reason("* a 'b").contains("not closed"));
    }

    #[test]
    fn a_file_that_was_saved_on_windows_reads_like_a_clean_one() {
        let clean = "0 ./ocean \\\n 200\n* ./atmosphere\n";
        let saved = format!("\u{feff}{}", clean.replace('\n', "\r\n"));
        assert_eq!(parse(&saved, 4).unwrap(), parse(clean, 4).unwrap());
    }
}
