//! At the end of a job whose lines have gone through `srun`: adds those that the command's standard output lacks.
//!
//! No printer can tell what `srun` has passed on. But the command that has started it sees the file, and the kept logs.

use super::destination::Destination;
use super::text::Stream;
use super::{pipeline, sink, srun};
use crate::Archive;
use cutline_protocol::{Incarnation, Record};
use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use xxhash_rust::xxh3::xxh3_128;

/// An empty file among the kept logs: a printer has sent lines past `srun`, into the batch job's own file.
pub(super) const DIVERTED: &str = ".diverted";

/// For the job of `record`, which has ended with 0. Returns the file and the number of lines, if it has added any.
pub fn complete_output(
    archive: &Archive,
    record: &Record,
    is_labelled: bool,
) -> io::Result<Option<(PathBuf, usize)>> {
    let (logs, out) = (archive.logs_of(record.job), sink::descriptor(Stream::Out));
    let was_diverted = cutline_private::exists(&logs.join(DIVERTED))?;
    if record.incarnation == Incarnation(1) && !was_diverted {
        return Ok(None);
    }
    let found = Destination::find().files.into_iter().find(|it| it.streams[Stream::Out as usize]);
    let Some(file) = found else { return Ok(None) };
    // A file that is appended to need not have the lines of earlier commands.
    let is_for_all =
        if sink::is_file(out) { !sink::appends(out) } else { !pipeline::Log::all_behind(out).is_empty() };
    let is_slurms = || srun::open_jobs_file(Stream::Out).and_then(|it| it.metadata().ok()).map(|it| it.ino());
    if !is_for_all && (!was_diverted || is_slurms() == Some(file.inode)) {
        return Ok(None);
    }
    pipeline::wait_until_passed_on(out, &file.path);
    let mut ranks = Vec::new();
    for rank in 0.. {
        let path = logs.join(format!("rank-{rank}.out"));
        match path.metadata() {
            // The scripts of `--beside` follow the ranks. Of logs that are not here the user has been told.
            Err(error) if error.kind() == io::ErrorKind::NotFound && rank >= record.shape.ranks => break,
            Err(error) if error.kind() == io::ErrorKind::NotFound && !was_diverted => continue,
            found => found?,
        };
        ranks.push((path, if is_labelled { format!("{rank}: ") } else { String::new() }));
    }
    let mut open_ends = BTreeSet::new();
    for (path, label) in &ranks {
        open_ends.extend(open_end(File::open(path)?, label)?);
    }
    let mut printed = Lines::of(File::open(&file.path)?, &open_ends)?;
    let (mut output, mut count) = (BufWriter::new(File::from(out.try_clone_to_owned()?)), 0);
    for (path, label) in &ranks {
        count += printed.write_missing(File::open(path)?, label, &mut output)?;
    }
    output.flush()?;
    sink::sync(output.get_ref().as_fd())?;
    Ok((count > 0).then_some((file.path, count)))
}

/// How often a file has each line, by its hash.
struct Lines {
    counts: HashMap<u128, u32>,
    ends_inside_a_line: bool,
}

impl Lines {
    /// A line that follows one of the `open_ends` counts by itself too.
    fn of(file: impl io::Read, open_ends: &BTreeSet<Vec<u8>>) -> io::Result<Self> {
        let lengths = BTreeSet::from_iter(open_ends.iter().map(Vec::len));
        let mut this = Self { counts: HashMap::new(), ends_inside_a_line: false };
        for_each_line(file, "", |line| {
            let mut rest = Some(line);
            while let Some(line) = rest {
                *this.counts.entry(xxh3_128(line)).or_default() += 1;
                let mut splits = lengths.iter().rev().filter_map(|it| line.split_at_checked(*it));
                rest = splits.find(|(start, _)| open_ends.contains(*start)).map(|(_, rest)| rest);
            }
            this.ends_inside_a_line = !line.ends_with(b"\n");
            Ok(())
        })?;
        Ok(this)
    }

    /// Returns how many lines of the `log` were missing.
    fn write_missing(
        &mut self,
        log: impl io::Read,
        label: &str,
        output: &mut impl Write,
    ) -> io::Result<usize> {
        let (mut count, mut was_last_missing) = (0, false);
        for_each_line(log, label, |line| {
            let left = self.counts.get_mut(&xxh3_128(line)).filter(|it| **it > 0);
            // A last line without an end has been joined to whatever was printed next.
            was_last_missing =
                left.map(|it| *it -= 1).is_none() && (line.ends_with(b"\n") || was_last_missing);
            if was_last_missing {
                let is_open = std::mem::replace(&mut self.ends_inside_a_line, !line.ends_with(b"\n"));
                output.write_all(if is_open { b"\n" } else { b"" }).and_then(|()| output.write_all(line))?;
                count += 1;
            }
            Ok(())
        })?;
        Ok(count)
    }
}

/// The last line of a `log`, if that has no end.
fn open_end(log: impl io::Read, label: &str) -> io::Result<Option<Vec<u8>>> {
    let mut last = None;
    for_each_line(log, label, |line| {
        last = (!line.ends_with(b"\n")).then(|| line.to_vec());
        Ok(())
    })?;
    Ok(last)
}

fn for_each_line(
    file: impl io::Read,
    label: &str,
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let (mut file, mut line) = (BufReader::new(file), Vec::from(label));
    while file.read_until(b'\n', &mut line)? > 0 {
        take(&line)?;
        line.truncate(label.len());
    }
    Ok(())
}

#[test]
fn each_line_is_added_as_often_as_it_is_missing() {
    for (printed, logs, added) in [
        ("a\nb\na\n", ["a\nb\n", "a\n"], ""),
        ("a\nlost work\n", ["a\nb\n", "a\n"], "b\na\n"),
        ("a\nb", ["a\nbc\nd", ""], "\nbc\nd"),
        ("a\nb\nend of aend of b", ["a\nend of a", "b\nend of b"], ""),
        ("a\ndoneb\n", ["a\nb\n", "done"], ""),
    ] {
        let open_ends = logs.iter().filter_map(|it| open_end(it.as_bytes(), "").unwrap()).collect();
        let (mut lines, mut output) = (Lines::of(printed.as_bytes(), &open_ends).unwrap(), Vec::new());
        logs.iter().for_each(|log| _ = lines.write_missing(log.as_bytes(), "", &mut output).unwrap());
        assert_eq!(output, added.as_bytes(), "{printed:?}");
    }
}
