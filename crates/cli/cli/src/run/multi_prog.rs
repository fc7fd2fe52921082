//! `--multi-prog`: Slurm's file of programs, with lines such as `0-3,7 ./ocean input.%t` and `* ./atmosphere`.

use crate::arguments::Segment;
use anyhow::{Context, bail, ensure};
use std::ffi::OsString;
use std::ops::RangeInclusive;
use std::os::unix::ffi::{OsStrExt, OsStringExt};

/// `whole` has the job's ranks, the file as its program, and arguments for every program in it.
pub(super) fn read(whole: &Segment, ranks: u32) -> anyhow::Result<Vec<Segment>> {
    let file = whole.words[0].display();
    let text = crate::user_text::read(&whole.words[0]).with_context(|| format!("cannot read {file}"))?;
    let runs = parse(&text, ranks).with_context(|| format!("cannot use {file} for --multi-prog"))?;
    let segment = |run: Run| Segment {
        ranks: Some(run.ranks),
        words: run
            .words
            .into_iter()
            .map(OsString::from)
            .chain(whole.words[1..].iter().map(literal))
            .collect(),
        range_start: Some(run.range_start),
        ..whole.clone()
    };
    Ok(runs.into_iter().map(segment).collect())
}

/// See [`cutline_agent::Program::range_start`].
fn literal(word: &OsString) -> OsString {
    OsString::from_vec(Vec::from_iter(word.as_bytes().split(|&byte| byte == b'%')).join(&b"%%"[..]))
}

/// Consecutive ranks that run the same thing.
#[derive(Debug, PartialEq)]
struct Run {
    ranks: u32,
    words: Vec<String>,
    /// A rank less its `%o`, which counts through all the ranges of its line.
    range_start: i64,
}

fn parse(text: &str, ranks: u32) -> anyhow::Result<Vec<Run>> {
    let mut ranges: Vec<(RangeInclusive<u32>, i64, Vec<String>)> = Vec::new();
    let text = text.replace("\\\n", "");
    for line in text.lines().map(str::trim_ascii_start).filter(|line| !line.starts_with('#')) {
        let words = split(line).with_context(|| format!("in `{line}`"))?;
        words.iter().try_for_each(|word| crate::user_text::check_encoding(word))?;
        let Some((list, words)) = words.split_first() else { continue };
        let (program, arguments) =
            words.split_first().with_context(|| format!("`{line}` names no program"))?;
        ensure!(
            !program.replace("%%", "").contains('%'),
            "in `{line}`, cutline cannot number the program's own name; give each such program a line"
        );
        let (words, mut passed) = ([&[program.replace("%%", "%")], arguments].concat(), 0);
        for range in list.split(',') {
            let range = parse_range(range, ranks).with_context(|| {
                format!("`{range}` is not a rank, a range such as 0-3, or *, in a job of {ranks} ranks")
            })?;
            let start = i64::from(*range.start()) - passed;
            passed += i64::from(range.end() - range.start()) + 1;
            ranges.push((range, start, words.clone()));
        }
    }
    // The first line that names a rank has it.
    let owner = |rank| {
        let index = ranges.iter().position(|(range, ..)| range.contains(&rank));
        index.with_context(|| format!("no line is for rank {rank}"))
    };
    let owners = (0..ranks).map(owner).collect::<anyhow::Result<Vec<_>>>()?;
    let run = |alike: &[usize]| {
        let (_, range_start, words) = &ranges[alike[0]];
        Run { ranks: alike.len() as u32, words: words.clone(), range_start: *range_start }
    };
    Ok(owners.chunk_by(|a, b| a == b).map(run).collect())
}

/// As Slurm does, to which only single quotes and backslashes are special. A `%` that they protect comes out as `%%`.
fn split(line: &str) -> anyhow::Result<Vec<String>> {
    let (mut words, mut word, mut rest) = (Vec::new(), None::<String>, line.chars());
    while let Some(next) = rest.next() {
        let part = match next {
            _ if next.is_ascii_whitespace() => {
                words.extend(word.take());
                continue;
            }
            '\'' => {
                let (quoted, after) = rest.as_str().split_once('\'').context("a quote is not closed")?;
                rest = after.chars();
                quoted.replace('%', "%%")
            }
            '\\' => rest.next().context("nothing follows the backslash")?.to_string().replace('%', "%%"),
            '%' => match rest.next() {
                Some(letter @ ('t' | 'o')) => format!("%{letter}"),
                _ => bail!("versions of srun differ on a % that is not %t or %o; put it in single quotes"),
            },
            _ => next.into(),
        };
        word.get_or_insert_default().push_str(&part);
    }
    words.extend(word);
    Ok(words)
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
        let reason = |text| format!("{:#}", parse(text, 4).unwrap_err());
        assert_eq!(reason("0-2 a"), "no line is for rank 3");
        assert!(reason("0-4 a").contains("in a job of 4 ranks"));
        assert!(reason("0-3").contains("names no program"));
        assert!(reason("* a 'b").contains("not closed"));
        assert!(reason("* a 100%").contains("single quotes"));
        assert!(reason("* a.%t").contains("own name"));
    }

    #[test]
    fn a_file_reads_like_a_clean_one_however_its_lines_end() {
        let clean = "0 ./ocean \\\n 200\n* ./atmosphere\n";
        let file = tempfile::NamedTempFile::new().unwrap();
        for end in ["\r\n", "\r"] {
            std::fs::write(&file, format!("\u{feff}{}", clean.replace('\n', end))).unwrap();
            let saved = crate::user_text::read(&file).unwrap();
            assert_eq!(parse(&saved, 4).unwrap(), parse(clean, 4).unwrap());
        }
    }
}
