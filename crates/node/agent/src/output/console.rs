//! This process's standard output and error: decides what of each batch to write there, and which notices.

use super::completion::DIVERTED;
use super::kept_logs::LogPlaces;
use super::pipeline::{Copies, Log};
use super::redo_notice::RedoNotice;
use super::sink::{self, InitialSizes, is_file};
use super::srun;
use super::text::{Batch, Receipt, Stream, Text};
use super::transcript::{Comparison, Difference, Transcript};
use super::transcript_files::{LOST_LINES, Request};
use cutline_private::with_retries;
use cutline_protocol::{Incarnation, JobId, Rank};
use rustix::io::Errno;
use rustix::stdio::stderr;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

const FIRST_INCARNATION: Incarnation = Incarnation(1);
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
    /// Another printer has had lines of the job, and its reader may have refused them.
    has_missed_lines: bool,
    /// Takes what cannot be written to standard output, if that is a file.
    unprinted: PathBuf,
    logs: LogPlaces,
    has_lost_lines: Arc<AtomicBool>,
    /// This printer has lost lines, and has yet to note that for the job's later printers.
    owes_note_of_loss: bool,
    /// By stream: its file was found emptied, so it has no more than the transcripts do, whatever a snapshot says.
    is_printed_anew: [bool; 2],
    /// By stream: this printer found that, and distrusts any transcript that it could not remove.
    has_forgotten: [bool; 2],
    is_name_synced: [bool; 2],
    /// By stream. They are looked for at the first batch.
    copies: Option<[Copies; 2]>,
    /// A machine has been lost since the last batch.
    follows_loss: bool,
}

/// A text that is written, and not yet in its transcript.
struct Written<'a> {
    text: &'a Text,
    repeated_bytes: usize,
    unsynced: Vec<u8>,
}

impl Console {
    pub(super) fn new(directory: PathBuf, logs: LogPlaces, is_labelled: bool) -> Self {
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
            has_missed_lines: false,
            unprinted: logs.layout.unprinted(),
            logs,
            has_lost_lines: Arc::default(),
            owes_note_of_loss: false,
            is_printed_anew: [false; 2],
            has_forgotten: [false; 2],
            is_name_synced: [false; 2],
            copies: None,
            follows_loss: false,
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
        self.has_forgotten = [false; 2];
        self.job.into_iter().for_each(|job| self.recall_lost_lines(job));
        (self.follows_another, self.has_given_notice) = (true, false);
        self.has_missed_lines |= self.job.is_some();
    }

    /// Another file that the user has asked for lacks lines.
    pub(super) fn handle_lost_copy(&mut self) {
        self.has_lost_lines.store(true, Relaxed);
        self.owes_note_of_loss = true;
        self.note_lost_lines();
    }

    pub(super) fn handle_loss(&mut self) {
        self.follows_loss = true;
    }

    /// Also returns whether anything was printed. `initial_sizes` come with this command's first batch only.
    pub(super) fn print(&mut self, batch: &Batch, initial_sizes: InitialSizes) -> (Receipt, bool) {
        if self.job != Some(batch.job) {
            self.begin_job(batch.job);
        }
        if batch.incarnation < self.incarnation {
            // The restored ranks send whatever of this has survived.
            return (self.receipt(batch.texts.iter().map(Text::end).collect()), false);
        }
        let is_restored = batch.incarnation > FIRST_INCARNATION;
        if batch.incarnation > self.incarnation {
            // Nothing shows for sure what has become of the lines that an earlier command or coordinator printed.
            if is_restored && self.incarnation == Incarnation(0) {
                say(&self.logs.describe(batch.job));
                self.has_missed_lines = true;
            }
            (self.incarnation, self.has_given_notice) = (batch.incarnation, false);
            self.offsets.clear();
            self.redo = is_restored.then(|| RedoNotice::new(Instant::now()));
            Stream::BOTH.into_iter().for_each(|it| self.meet_sink(batch.job, it, initial_sizes, is_restored));
            if is_restored {
                self.recall_lost_lines(batch.job);
            }
        }
        if std::mem::take(&mut self.follows_loss) {
            self.bypass_lost_srun(batch.job);
        }
        let copies = self.copies.get_or_insert_with(|| Stream::BOTH.map(sink::descriptor).map(Copies::find));
        copies.iter_mut().for_each(Copies::measure);
        let (mut offsets, mut written) = (Vec::new(), Vec::new());
        for text in &batch.texts {
            let known_bytes = self.transcript(batch.job, text).len_bytes();
            if self.is_printed_anew[text.stream as usize] && known_bytes < text.offset {
                self.give_notice(text, Difference::Missing);
                offsets.push(known_bytes);
            } else {
                written.extend(self.print_text(batch.job, text, is_restored || batch.is_resent));
                offsets.push(text.end());
            }
        }
        Stream::BOTH.into_iter().for_each(|stream| self.sync(stream, &written));
        self.note_lost_lines();
        // Only now, so that a death or a power cut in between repeats these lines instead of dropping them.
        for Written { text, repeated_bytes, .. } in &written {
            let transcript = self.transcript(batch.job, text);
            transcript
                .record(text.offset.saturating_add(*repeated_bytes as u64), &text.bytes[*repeated_bytes..]);
            transcript.trim(text.settled_bytes);
        }
        self.limit_memory();
        (self.receipt(offsets), !written.is_empty())
    }

    fn receipt(&self, offsets: Vec<u64>) -> Receipt {
        Receipt { offsets, may_lack_lines: self.has_complained || self.has_missed_lines }
    }

    /// Reviews what a stream is printed to, and notes beside the transcripts what a later command needs for the same.
    fn meet_sink(&mut self, job: JobId, stream: Stream, initial_sizes: InitialSizes, is_restored: bool) {
        let (logs, directory) = (Log::all_behind(sink::descriptor(stream)), self.directory_of(job));
        let marker = |name: u64| directory.join(format!("{}-log-{name:016x}", stream.name()));
        let (heading_bytes, path) =
            (initial_sizes.heading_bytes(stream), directory.join(format!("{}-heading", stream.name())));
        if is_restored {
            let is_noted = |name| Request::Length(marker(name)).ask::<u64>().is_some();
            let opened_since = logs.iter().filter(|log| !log.has_stayed_open(is_noted));
            let size = initial_sizes.of(stream, || opened_since.map(|log| log.size).min());
            // A script that has emptied its log prints its heading again, which must not pass for the job's lines.
            let noted = heading_bytes
                .and_then(|_| Request::Read { path: path.clone(), start: 0, len: 8 }.ask::<Vec<u8>>());
            let old_heading_bytes = noted.and_then(|it| it.try_into().ok()).map_or(0, u64::from_le_bytes);
            self.review_sink(job, stream, size.map(|size| size.saturating_sub(old_heading_bytes)));
        }
        // Only now, so that a death in between repeats lines instead of dropping them.
        for name in logs.iter().flat_map(Log::names) {
            Request::Truncate(marker(name), 0).ask::<()>();
        }
        let begins_here = !is_restored || self.has_forgotten[stream as usize];
        if let Some(bytes) = heading_bytes.filter(|_| begins_here) {
            Request::Append { path, start: 0, bytes: bytes.to_le_bytes().into(), reserve_bytes: 0 }
                .ask::<()>();
        }
    }

    /// Nobody knows which lines a lost `srun` had passed on, so all are printed again, where they can be found.
    fn bypass_lost_srun(&mut self, job: JobId) {
        let relayed =
            Vec::from_iter(Stream::BOTH.into_iter().filter(|it| srun::is_behind(sink::descriptor(*it))));
        if relayed.is_empty() || !srun::is_gone() {
            return;
        }
        // The command may have lived on, and then completes its own file. Without this note it does that only after a `>`.
        (self.logs.archive.as_ref()).map(|it| Request::Note(it.logs_of(job).join(DIVERTED)).ask::<()>());
        for stream in relayed {
            let is_replaced_by =
                |file: Option<File>| file.is_some_and(|it| sink::replace(stream, &it).is_ok());
            let is_replaced = is_replaced_by(srun::open_jobs_file(stream))
                || stream == Stream::Out && {
                    self.has_lost_lines.store(true, Relaxed);
                    self.owes_note_of_loss = true;
                    is_replaced_by(cutline_private::append_to_file(&self.unprinted).ok())
                };
            if is_replaced {
                self.review_sink(job, stream, Some(0));
                self.transcripts.retain(|(_, of), _| *of != stream);
            }
        }
        (self.copies, self.has_given_notice) = (None, true);
        say(
            "srun has been lost, so the job's lines go straight to a file from now on, and the earlier ones are repeated",
        );
    }

    /// Forgets what was printed of a stream, if the file that it now goes to was too small to hold that. A marker beside
    /// the transcripts says so, since the snapshots do not, and this printer may not live to print it all again.
    fn review_sink(&mut self, job: JobId, stream: Stream, initial_size: Option<u64>) {
        let request = Request::ReviewSink {
            directory: self.directory_of(job),
            stream: stream.name().into(),
            initial_size,
        };
        // With no answer, a file that has been emptied must still get all its lines.
        let was_emptied = initial_size == Some(0);
        let (is_printed_anew, has_forgotten) = request.ask().unwrap_or((was_emptied, was_emptied));
        self.is_printed_anew[stream as usize] |= is_printed_anew;
        self.has_forgotten[stream as usize] |= has_forgotten;
    }

    /// This process was held up, and the lines that it has just written may have been printed by a successor.
    pub(super) fn handle_late_print(&self) {
        say("this machine was out of touch while it printed, so its last lines may repeat or be out of date");
    }

    /// The job may end under another command or coordinator, which must not return 0 either.
    fn note_lost_lines(&mut self) {
        if let Some(job) = self.job.filter(|_| self.owes_note_of_loss) {
            self.owes_note_of_loss =
                Request::Note(self.directory_of(job).join(LOST_LINES)).ask::<()>().is_none();
        }
    }

    fn recall_lost_lines(&self, job: JobId) {
        if Request::Length(self.directory_of(job).join(LOST_LINES)).ask::<u64>().is_some() {
            self.has_lost_lines.store(true, Relaxed);
        }
    }

    pub(super) fn handle_tick(&mut self) {
        // The transcripts may lie on the file server that has failed.
        self.note_lost_lines();
        let Self { redo: Some(redo), transcripts, offsets, .. } = self else { return };
        let count_lines = |(key, transcript): (_, &mut Transcript)| {
            offsets.get(key).map_or(0, |&offset| transcript.lines_after(offset))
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
        (self.is_printed_anew, self.has_forgotten) = Default::default();
        self.follows_another |= Request::BeginJob(self.directory_of(job)).ask().unwrap_or(true);
    }

    fn directory_of(&self, job: JobId) -> PathBuf {
        directory_in(&self.directory, job)
    }

    fn transcript(&mut self, job: JobId, text: &Text) -> &mut Transcript {
        let (directory, is_forgotten) = (self.directory_of(job), self.has_forgotten[text.stream as usize]);
        self.transcripts.entry((text.rank, text.stream)).or_insert_with(|| {
            let path = directory.join(format!("rank-{}.{}", text.rank, text.stream.name()));
            let mut transcript = Transcript::open(path);
            if is_forgotten && transcript.len_bytes() > 0 {
                transcript.record(0, &[]);
            }
            transcript
        })
    }

    fn print_text<'a>(&mut self, job: JobId, text: &'a Text, may_be_old: bool) -> Option<Written<'a>> {
        self.offsets.insert((text.rank, text.stream), text.end());
        let transcript = self.transcript(job, text);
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
        self.has_missed_lines |= self.follows_another && may_be_old;
        if let Some(difference) = difference.or(is_unsure.then_some(Difference::Unknown)) {
            self.give_notice(text, difference);
        }
        if news.is_empty() {
            return None;
        }
        let is_taken = write_patiently(sink::descriptor(text.stream), &output)
            .inspect_err(|&error| self.handle_error(text.stream, &output, error))
            .is_ok();
        self.redo.take_if(|_| text.stream == Stream::Out);
        self.redo.iter_mut().for_each(|redo| redo.handle_output(Instant::now()));
        Some(Written { text, repeated_bytes, unsynced: if is_taken { output } else { Vec::new() } })
    }

    /// Lines count as printed only once a file has synced them, since the next snapshot will say durably that they are.
    fn sync(&mut self, stream: Stream, written: &[Written]) {
        let unsynced = || written.iter().filter(|it| it.text.stream == stream).map(|it| &it.unsynced[..]);
        if unsynced().all(<[u8]>::is_empty) {
            return;
        }
        if let Some(copies) = &self.copies {
            copies[stream as usize].sync(unsynced().map(|bytes| bytes.len() as u64).sum());
        }
        if let Err(error) = sink::sync(sink::descriptor(stream)) {
            self.handle_error(stream, &Vec::from_iter(unsynced()).concat(), error);
        }
        if !std::mem::replace(&mut self.is_name_synced[stream as usize], true) {
            sink::sync_name(sink::descriptor(stream));
        }
    }

    fn give_notice(&mut self, text: &Text, difference: Difference) {
        if self.has_given_notice {
            return;
        }
        let place = format!("rank {}'s {}", text.rank, text.stream.description());
        say(&match difference {
            Difference::Unknown => "lines that were printed elsewhere or earlier may repeat".into(),
            Difference::Missing => format!(
                "{} lacks the job's earlier lines, so they are printed again, and may repeat those that went elsewhere",
                text.stream.description()
            ),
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

    fn handle_error(&mut self, stream: Stream, bytes: &[u8], error: Errno) {
        if stream == Stream::Out && is_file(sink::descriptor(stream)) {
            let kept = cutline_private::append_to_file(&self.unprinted)
                .and_then(|mut it| it.write_all(bytes).and_then(|()| it.sync_data()));
            self.owes_note_of_loss |= !self.has_lost_lines.load(Relaxed);
            if !self.has_lost_lines.swap(true, Relaxed) {
                let (place, logs) = (self.unprinted.display(), self.whereabouts());
                say(&match kept {
                    Ok(()) => {
                        format!(
                            "warning: the job's output cannot be printed ({error}), and goes to {place}; {logs}"
                        )
                    }
                    Err(other) => {
                        format!(
                            "warning: the job's output cannot be printed ({error}), nor kept ({other}); {logs}"
                        )
                    }
                });
            }
        } else if !std::mem::replace(&mut self.has_complained, true) {
            // A reader that has gone away is no reason to end a three-week run.
            say(&format!("warning: the job's output cannot be printed ({error}); {}", self.whereabouts()));
        }
    }

    fn whereabouts(&self) -> String {
        self.logs.describe(self.job.expect("every batch names its job"))
    }

    fn limit_memory(&mut self) {
        if self.transcripts.values().map(Transcript::memory_bytes).sum::<usize>() > MEMORY_BYTES_MAX {
            self.transcripts.values_mut().for_each(Transcript::free_memory);
        }
    }
}

fn directory_in(transcripts: &Path, job: JobId) -> PathBuf {
    transcripts.join(format!("{:016x}", job.0))
}

/// Whether a printer that kept its copy in `transcripts` could not write some lines of the job to standard output's file.
pub fn were_lines_lost(transcripts: &Path, job: JobId) -> bool {
    directory_in(transcripts, job).join(LOST_LINES).exists()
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

fn say(message: &str) {
    // There is nowhere else to report that standard error does not work.
    let _ = rustix::io::write(stderr(), format!("cutline: {message}\n").as_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    /// The links are the user's own, as a colleague may find one in the directory and move it.
    #[test]
    fn only_transcripts_are_removed_if_a_link_has_taken_their_directorys_place() {
        for link in ["printed", "printed/0000000000000007"] {
            let top = cutline_fuzz::scratch_folder();
            let path = |name| top.path().join(name);
            fs::create_dir_all(path("home/thesis")).unwrap();
            let precious = path("home/old").with_extension(Stream::BOTH[0].name());
            fs::write(&precious, "precious").unwrap();
            fs::create_dir_all(path(link).parent().unwrap()).unwrap();
            std::os::unix::fs::symlink(path("home"), path(link)).unwrap();
            let logs =
                LogPlaces { layout: crate::Layout(top.path().into()), archive: None, own: String::new() };
            let mut console = Console::new(path("printed"), logs, false);
            console.begin_job(JobId(7));
            console.review_sink(JobId(7), Stream::BOTH[0], Some(0));
            assert!(path("home/thesis").exists() && precious.exists(), "{link}");
        }
    }
}
