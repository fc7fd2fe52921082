//! This process's standard output and error: decides what of each batch to write there, and which notices.

use super::redo_notice::RedoNotice;
use super::text::{Batch, Stream, Text};
use super::transcript::{Comparison, Difference, Transcript};
use cutline_private::{Missing, with_retries};
use cutline_protocol::{Incarnation, JobId, Rank};
use rustix::fs::FileType;
use rustix::io::Errno;
use rustix::stdio::{stderr, stdout};
use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::fd::BorrowedFd;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

const FIRST_INCARNATION: Incarnation = Incarnation(1);
const OPEN_FILES_MAX: usize = 64;
/// How much of the transcripts a full disk may leave in memory.
const MEMORY_BYTES_MAX: usize = 64 << 20;

pub(super) struct Console {
    /// Has a subdirectory for the job, with a transcript for each stream.
    directory: PathBuf,
    is_labelled: bool,
    job: Option<JobId>,
    incarnation: Incarnation,
    transcripts: BTreeMap<(Rank, Stream), Transcript>,
    /// How far this incarnation's streams have come.
    offsets: BTreeMap<(Rank, Stream), u64>,
    /// Another process may have printed lines that the transcripts lack, and no notice has said so yet.
    follows_another: bool,
    /// One notice that lines may repeat covers all ranks until the next restore.
    has_given_notice: bool,
    /// There from a restore until there are new lines on standard output.
    redo: Option<RedoNotice>,
    has_complained: bool,
    /// Takes what cannot be written to standard output, if that is a file.
    unprinted: PathBuf,
    has_lost_lines: Arc<AtomicBool>,
}

impl Console {
    pub(super) fn new(directory: PathBuf, unprinted: PathBuf, is_labelled: bool) -> Self {
        Self {
            directory,
            is_labelled,
            job: None,
            incarnation: Incarnation(0),
            transcripts: BTreeMap::new(),
            offsets: BTreeMap::new(),
            follows_another: false,
            has_given_notice: false,
            redo: None,
            has_complained: false,
            unprinted,
            has_lost_lines: Arc::default(),
        }
    }

    /// A flag that can be read while the console is waiting for its reader.
    pub(super) fn has_lost_lines(&self) -> Arc<AtomicBool> {
        self.has_lost_lines.clone()
    }

    /// Another coordinator has printed meanwhile. In an archive it has also added to the transcripts.
    pub(super) fn take_over(&mut self) {
        self.transcripts.clear();
        self.offsets.clear();
        (self.follows_another, self.has_given_notice) = (true, false);
    }

    /// Returns whether anything was printed.
    pub(super) fn print(&mut self, batch: &Batch) -> bool {
        if self.job != Some(batch.job) {
            self.begin_job(batch.job);
        }
        if batch.incarnation < self.incarnation {
            // The restored ranks send whatever of this has survived.
            return false;
        }
        let is_restored = batch.incarnation > FIRST_INCARNATION;
        if batch.incarnation > self.incarnation {
            (self.incarnation, self.has_given_notice) = (batch.incarnation, false);
            self.offsets.clear();
            self.redo = is_restored.then(|| RedoNotice::new(Instant::now()));
        }
        let mut has_printed = false;
        for (index, text) in batch.texts.iter().enumerate() {
            has_printed |= self.print_text(batch.job, text, is_restored || batch.is_resent);
            if index % OPEN_FILES_MAX == 0 {
                self.limit_resources();
            }
        }
        has_printed
    }

    /// This process was held up, and the lines that it has just written may have been printed by a successor.
    pub(super) fn handle_late_print(&self) {
        say("this machine was out of touch while it printed, so its last lines may repeat or be out of date");
    }

    pub(super) fn handle_tick(&mut self) {
        let Self { redo: Some(redo), transcripts, offsets, .. } = self else { return };
        let count_lines = |(key, transcript): (_, &mut Transcript)| {
            let lines = offsets.get(key).map_or(0, |&offset| transcript.lines_after(offset));
            transcript.close_file();
            lines
        };
        if let Some(lines) = redo.poll(Instant::now(), || transcripts.iter_mut().map(count_lines).sum()) {
            let unit = if lines == 1 { "line" } else { "lines" };
            say(&format!("redoing lost work, whose output has been printed before: {lines} {unit} left"));
        }
    }

    /// What an earlier job has printed must not hide the same lines of this one.
    fn begin_job(&mut self, job: JobId) {
        (self.job, self.incarnation) = (Some(job), Incarnation(0));
        self.transcripts.clear();
        let own = self.directory_of(job);
        self.follows_another |= own.exists();
        // Errors only waste space here, or leave the transcripts in memory.
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        entries
            .map(|entry| entry.path())
            .filter(|path| *path != own)
            .for_each(|it| _ = fs::remove_dir_all(it));
        let _ = cutline_private::directory(&own, Missing::Create);
    }

    fn directory_of(&self, job: JobId) -> PathBuf {
        self.directory.join(format!("{:016x}", job.0))
    }

    fn print_text(&mut self, job: JobId, text: &Text, may_be_old: bool) -> bool {
        let (key, directory) = ((text.rank, text.stream), self.directory_of(job));
        let open = || Transcript::open(directory.join(format!("rank-{}.{}", text.rank, text.stream.name())));
        let transcript = self.transcripts.entry(key).or_insert_with(open);
        self.offsets.insert(key, text.end());
        let Comparison { repeated_bytes, difference } = transcript.compare(text);
        let (repeated, news) = text.bytes.split_at(repeated_bytes);
        let starts_line = repeated.last().map_or(text.starts_line, |&byte| byte == b'\n');
        let mut output = Vec::new();
        if difference.is_some() && !news.is_empty() && starts_line && transcript.ends_inside_a_line() {
            // The lost work's last line will never be completed.
            output.push(b'\n');
        }
        let label = if self.is_labelled { format!("{}: ", text.rank) } else { String::new() };
        for (index, line) in news.split_inclusive(|&byte| byte == b'\n').enumerate() {
            output.extend(label.bytes().filter(|_| starts_line || index > 0));
            output.extend_from_slice(line);
        }
        let is_unsure = self.follows_another && may_be_old && !news.is_empty();
        if let Some(difference) = difference.or(is_unsure.then_some(Difference::Unknown)) {
            self.give_notice(text, difference);
        }
        if news.is_empty() {
            return false;
        }
        self.write(text.stream, &output);
        // Only now, so that a death in between repeats these lines instead of dropping them.
        let transcript = self.transcripts.get_mut(&key).expect("it was opened above");
        transcript.record(text.offset.saturating_add(repeated_bytes as u64), news);
        transcript.trim(text.settled_bytes);
        self.redo.take_if(|_| text.stream == Stream::Out);
        self.redo.iter_mut().for_each(|redo| redo.handle_output(Instant::now()));
        true
    }

    fn give_notice(&mut self, text: &Text, difference: Difference) {
        if self.has_given_notice {
            return;
        }
        let place = format!("rank {}'s {}", text.rank, text.stream.description());
        say(&match difference {
            Difference::Unknown => "lines that were printed elsewhere or earlier may repeat".into(),
            Difference::Changed => format!(
                "the redone work prints something else than the lost work did, first on {place}; from a stream's \
                 first difference on everything is printed, so lines may repeat, and the later ones count"
            ),
            Difference::Shorter => format!(
                "the lost work had printed more on {place} than the redone work did, and those lines do not \
                 count; other lines may repeat"
            ),
        });
        self.has_given_notice = true;
        self.follows_another = false;
    }

    fn write(&mut self, stream: Stream, bytes: &[u8]) {
        let sink = if stream == Stream::Out { stdout() } else { stderr() };
        let Err(error) = write_patiently(sink, bytes) else { return };
        if stream == Stream::Out && is_file(sink) {
            let kept =
                cutline_private::append_to_file(&self.unprinted).and_then(|mut it| it.write_all(bytes));
            if !self.has_lost_lines.swap(true, Relaxed) {
                let place = self.unprinted.display();
                say(&match kept {
                    Ok(()) => {
                        format!("warning: the job's output cannot be printed ({error}), and goes to {place}")
                    }
                    Err(other) => {
                        format!("warning: the job's output cannot be printed ({error}), nor kept ({other})")
                    }
                });
            }
        } else if !std::mem::replace(&mut self.has_complained, true) {
            // A reader that has gone away is no reason to end a three-week run.
            say(&format!(
                "warning: the job's output cannot be printed ({error}); each rank's log under --dir has it all"
            ));
        }
    }

    fn limit_resources(&mut self) {
        if self.transcripts.values().filter(|it| it.is_file_open()).count() > OPEN_FILES_MAX {
            self.transcripts.values_mut().for_each(Transcript::close_file);
        }
        if self.transcripts.values().map(Transcript::memory_bytes).sum::<usize>() > MEMORY_BYTES_MAX {
            self.transcripts.values_mut().for_each(Transcript::free_memory);
        }
    }
}

/// Waits for a full disk or a slow reader, since either may recover. The ranks run on meanwhile.
fn write_patiently(sink: BorrowedFd, mut bytes: &[u8]) -> Result<(), Errno> {
    let mut has_waited = false;
    while !bytes.is_empty() {
        // A terminal that has hung up answers `EIO` for good, and must not slow the printing down.
        let write = || Ok(rustix::io::write(sink, bytes)?);
        let written = write().or_else(|error| if is_file(sink) { with_retries(write) } else { Err(error) });
        match written.map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO)) {
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::INTR | Errno::AGAIN) => sleep(Duration::from_millis(1)),
            Err(Errno::NOSPC | Errno::DQUOT) if is_file(sink) => {
                if !std::mem::replace(&mut has_waited, true) {
                    say("warning: the disk that the job's output goes to is full; printing waits for room");
                }
                sleep(Duration::from_millis(500));
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// A file whose server fails may not even say what it is.
fn is_file(sink: BorrowedFd) -> bool {
    match rustix::fs::fstat(sink) {
        Ok(stat) => FileType::from_raw_mode(stat.st_mode).is_file(),
        Err(error) => matches!(error, Errno::IO | Errno::STALE),
    }
}

fn say(message: &str) {
    // There is nowhere else to report that standard error does not work.
    let _ = rustix::io::write(stderr(), format!("cutline: {message}\n").as_bytes());
}
