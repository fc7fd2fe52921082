//! What the command says: the job's output, events as JSON lines in `--events`, and the few events that people
//! care about on standard error.

use super::background_writer::BackgroundWriter;
use super::events_file::EventsFile;
use crate::nfs::Nfs4Mount;
use crate::progress::Progress;
use crate::units;
use anyhow::Context;
use cutline_agent::output::{self, InitialSizes, LogPlaces, Printer};
use cutline_agent::{Archive, Config, archive_io};
use cutline_protocol::{Ending, Epoch, Event, Rank};
use serde::Serialize;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, ErrorKind, IsTerminal, Write};
use std::os::fd::AsFd;
use std::path::Path;

pub(super) struct Reporter {
    events: Option<BackgroundWriter<EventsFile>>,
    /// A new coordinator repeats a commit if it cannot be sure that its predecessor announced it.
    announced: Epoch,
    /// Standard error, and the progress of a restore that is being shown there.
    terminal: BackgroundWriter<Option<Progress>>,
}

#[derive(Serialize)]
struct Line<'a> {
    time: f64,
    #[serde(flatten)]
    event: &'a Event,
}

impl Reporter {
    pub(super) fn new(events: Option<&Path>) -> anyhow::Result<Self> {
        let open = |path: &Path| {
            let file = EventsFile::open(path);
            file.with_context(|| format!("cannot write to {}; choose another --events file", path.display()))
        };
        let events = events.map(open).transpose()?.map(BackgroundWriter::start).transpose()?;
        Ok(Self { events, announced: Epoch(0), terminal: BackgroundWriter::start(None)? })
    }

    pub(super) fn announce(&mut self, event: &Event) {
        if let Event::SnapshotCommitted { snapshot, .. } = event
            && std::mem::replace(&mut self.announced, *snapshot) == *snapshot
        {
            return;
        }
        if let Some(file) = &mut self.events {
            let line = Line { time: units::since_unix_epoch().as_secs_f64(), event };
            let line = serde_json::to_string(&line).expect("events are plain data");
            file.write(move |file| file.append(&line));
        }
        match event {
            &Event::RestoreStarted { snapshot } => self.terminal.write(move |restoring| {
                let why =
                    Nfs4Mount::of_working_directory().map(|mount| format!("; {}", mount.restore_delay()));
                let doing = format!("still restoring from {}{}", origin(&snapshot), why.unwrap_or_default());
                *restoring = Some(Progress::start(doing));
            }),
            Event::RestoreFinished { .. } | Event::RestoreRefused { .. } | Event::JobFinished { .. } => {
                self.terminal.write(|restoring| *restoring = None)
            }
            _ => {}
        }
        if let Some(sentence) = self.sentence(event) {
            self.terminal.write(move |_| cutline_agent::say!("cutline: {sentence}"));
        }
    }

    fn sentence(&mut self, event: &Event) -> Option<String> {
        Some(match event {
            Event::NodeLost { node } => format!("lost {node}"),
            Event::SnapshotCommitted { snapshot, pause_ms_max, state_bytes, .. }
                if std::io::stderr().is_terminal() =>
            {
                format!(
                    "snapshot {snapshot} committed: {}, longest pause {pause_ms_max:.1} ms",
                    units::bytes(*state_bytes)
                )
            }
            Event::SnapshotAborted { reason, .. } if reason.starts_with("the job ") => return None,
            Event::SnapshotAborted { snapshot, reason } => format!("snapshot {snapshot} aborted: {reason}"),
            Event::SnapshotWaiting { snapshot, node, rank, reason } => {
                let whom = rank.map_or(node.clone(), |rank| format!("rank {rank} on {node}"));
                format!("snapshot {snapshot} is waiting for {whom}: {reason}")
            }
            Event::RestoreRefused { reason } => format!("cannot restore yet: {reason}"),
            Event::RestoreStarted { snapshot } => format!("restoring from {}", origin(snapshot)),
            Event::RestoreFinished { snapshot } => format!("running again from {}", origin(snapshot)),
            Event::RedundancyRestored { snapshot } => format!("snapshot {snapshot} has all its copies again"),
            Event::SnapshotArchived { snapshot } if std::io::stderr().is_terminal() => {
                format!("snapshot {snapshot} archived")
            }
            Event::NodeSlow { node, reason } => format!("{node} is slower than its peers: {reason}"),
            Event::JobStalled { seconds } => format!(
                "the job has stalled: every rank has been waiting in MPI for {seconds} s, and nothing has arrived; \
                 the program has probably deadlocked"
            ),
            Event::Warning { message } => format!("warning: {message}"),
            _ => return None,
        })
    }
}

fn origin(snapshot: &Option<Epoch>) -> String {
    snapshot.map_or("the beginning".into(), |snapshot| format!("snapshot {snapshot}"))
}

/// Call it before any node starts, so that it is not taken for something that a rank has left behind.
pub(super) fn engage_archive_io(config: &Config, is_own_process: bool) -> anyhow::Result<()> {
    let Some(archive) = &config.archive else { return Ok(()) };
    let mut command = cutline_agent::runtime::own()?.command();
    command.arg("aide");
    Ok(archive_io::engage(archive, config.settings.rank_timeout, is_own_process.then_some(command))?)
}

/// Keeps standard input for rank 0, and returns what prints the job's output.
pub(super) fn open_streams(
    config: &Config,
    is_labelled: bool,
    sizes: InitialSizes,
    logs: LogPlaces,
) -> anyhow::Result<Printer> {
    output::spool_input(&config.layout.input_spool()).context("cannot keep standard input")?;
    let marks = config.archive.as_ref().map_or(config.layout.printed_marks(), Archive::printed_marks);
    Ok(Printer::new(&marks, logs, is_labelled, sizes, config.rank_files.clone()))
}

/// For a command that finds its job finished. Its reader may have emptied the log that the job was printed to.
pub(super) fn name_logs(config: &Config) {
    let here = cutline_agent::records::newest_on_disk(&config.layout).ok().flatten();
    let noted = config.archive.as_ref().and_then(|archive| archive.newest_note().ok()?);
    if let Some(record) = noted.or(here) {
        cutline_agent::say!("cutline: {}", LogPlaces::of(config).describe(record.job));
    }
}

/// For a command that finds its job finished, and whose `> run.log` has emptied the file that the job had printed to.
/// Only on one machine are all the ranks' logs at hand.
pub(super) fn refill_emptied_file(
    config: &Config,
    is_labelled: bool,
    sizes: InitialSizes,
) -> anyhow::Result<()> {
    let (Some(file), Some(earlier)) = (&config.output_file, config.layout.find_config()?) else {
        return Ok(());
    };
    // With another archive, the logs are those of a later segment.
    let is_same_job = earlier.is_local() && earlier.archive == config.archive;
    if !(sizes.was_output_emptied() && is_same_job && earlier.output_file.as_ref() == Some(file)) {
        return Ok(());
    }
    let mut output = BufWriter::new(File::from(std::io::stdout().as_fd().try_clone_to_owned()?));
    let mut print = || {
        for rank in 0..config.settings.shape.ranks + config.beside.len() as u32 {
            let mut log = match cutline_private::file(
                &config.layout.rank_log(Rank(rank), "out"),
                cutline_private::OFlags::RDONLY,
            ) {
                Err(silent) if silent.kind() == ErrorKind::NotFound => continue,
                log => BufReader::new(log?),
            };
            let (label, mut line) =
                (if is_labelled { format!("{rank}: ") } else { String::new() }, Vec::new());
            while log.read_until(b'\n', &mut line)? > 0 {
                output.write_all(&[label.as_bytes(), &std::mem::take(&mut line)].concat())?;
            }
        }
        output.flush().and_then(|()| output.get_ref().sync_data())
    };
    print().with_context(|| format!("cannot print the finished job's lines to {} again", file.display()))?;
    cutline_agent::say!(
        "cutline: {} had been emptied, so the job's lines have been printed again",
        file.display()
    );
    Ok(())
}

/// The command's exit code, given the job's. Zero would say that its output is complete.
pub(super) fn unless_lines_are_lost(config: &Config, printer: &Printer, exit_code: i32) -> i32 {
    if exit_code == 0 && printer.has_batch() {
        let reason =
            "the job has ended with 0, but its last lines were not taken; they are in the ranks' logs";
        return crate::exit::conclude(&config.layout, &Ending::InDoubt(reason.into()));
    }
    if exit_code != 0 || !printer.has_lost_lines() {
        return exit_code;
    }
    conclude_without_lines(config)
}

/// Whether `transcripts` say that lines of the job in `--dir` have been lost. Ask before the job is cleared up.
pub(super) fn had_lost_lines(config: &Config, transcripts: &Path) -> bool {
    let record = cutline_agent::records::newest_on_disk(&config.layout).ok().flatten();
    record.is_some_and(|record| output::were_lines_lost(transcripts, record.job))
}

pub(super) fn conclude_without_lines(config: &Config) -> i32 {
    let reason = format!(
        "the job has ended with 0, but the file that is its standard output lacks some lines; look for them in {}, or in \
         the file of that name on a machine that has printed earlier",
        config.layout.unprinted().display()
    );
    crate::exit::conclude(&config.layout, &Ending::InDoubt(reason))
}
