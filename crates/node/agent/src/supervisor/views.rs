//! A block's views of the command's own output: see [`cutline_files::OutputViews`].
//!
//! A view begins when a process first reads such a file, and is brought up to date whenever one is about to see its end. It is
//! part of the block's piece. No rank cuts before this block is prepared, and from then until its own cut the views stand
//! still. So no snapshot has a view with a line that the rank has printed after its cut.

use super::line_service::{Source, Wanted};
use super::{Inbox, News};
use crate::Layout;
use crate::inputs::Input;
use crate::output::{Log, OutputFile, OutputMode, Stream, Stretch};
use crate::worker::JobContext;
use cutline_files::{OutputViews, PrintedFile, rank_of_view};
use cutline_protocol::{Block, Launch, Rank};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};

pub(super) const PART: &str = "views";
const EMPTY: &str = "empty";
/// While the views stand still, or the disk is full.
const POLL_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Default)]
pub(super) struct Views(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    directory: PathBuf,
    /// Those of earlier commands too, whose names a restored script still uses. Files with the same streams share a view.
    files: Vec<OutputFile>,
    views: BTreeMap<String, (Arc<Log>, Wanted)>,
    standstills: u32,
}

/// What a piece has of the views, apart from their bytes.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct SavedViews {
    files: Vec<OutputFile>,
    views: Vec<(String, Wanted)>,
}

/// The views do not change until this is dropped.
pub(super) struct Standstill(Views);

impl Drop for Standstill {
    fn drop(&mut self) {
        self.0.lock().standstills -= 1;
    }
}

/// For a piece: the name of each view's part, the view, and its length.
pub(super) type Parts = Vec<(String, Arc<Log>, u64)>;

/// A rank wants this view brought up to date, and waits for its ticket.
pub(super) type Request = (Rank, String, u64);

fn part_name(view: &str) -> String {
    format!("view-{view}")
}

fn view_of(file: &OutputFile) -> String {
    String::from_iter(Stream::BOTH.into_iter().filter(|it| file.streams[*it as usize]).map(Stream::name))
}

impl Views {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// Comes before the block's processes are started. It blocks.
    pub(super) fn load<R: Read>(
        &self,
        (job_context, block): (&JobContext, Block),
        SavedViews { mut files, views }: SavedViews,
        part: impl Fn(&str) -> io::Result<R>,
    ) -> io::Result<OutputViews> {
        let config = &job_context.site.config;
        for new in &config.output_files {
            let old = files.iter().position(|it| it.path == new.path).map(|it| files.remove(it));
            // What an earlier command has printed to a file that has not been emptied is no heading.
            let mut new = new.clone();
            new.heading_bytes = old.map_or(u64::MAX, |it| it.heading_bytes).min(new.heading_bytes);
            files.push(new);
        }
        if files.is_empty() && config.rank_files.is_none() {
            return Ok(OutputViews::default());
        }
        let directory = Layout(config.layout.0.canonicalize()?).logs().join(format!("views-{block}"));
        // One that stays is made anew before any process gets it.
        let _ = cutline_private::remove_all(&directory);
        let mut state = State { directory, files, ..State::default() };
        for (view, wanted) in views {
            let log = state.create(&view);
            log.load(part(&part_name(&view))?, 0)?;
            log.flush()?;
            state.views.insert(view, (log, wanted));
        }
        // As in a run that has never stopped, the first of several commands' files has all the lines.
        let mut shown = BTreeSet::new();
        let here = |file: &OutputFile| {
            let inode = file.find_here(config.output_files.iter().any(|it| it.path == file.path))?;
            let view = if shown.insert(file.streams) { view_of(file) } else { EMPTY.into() };
            Some(PrintedFile { path: (&file.path).into(), inode, view })
        };
        let rank_files = config.rank_files.as_ref().and_then(|it| {
            cutline_private::create_output_directory(&it.directory)
                .and_then(|_| it.directory.canonicalize())
                .ok()
        });
        let told = OutputViews {
            has_any: !state.views.is_empty(),
            directory: (&state.directory).into(),
            files: state.files.iter().filter_map(here).collect(),
            rank_files: rank_files.as_ref().map(Into::into),
        };
        *self.lock() = state;
        Ok(told)
    }

    /// Comes before the news that the block is prepared for a snapshot.
    pub(super) fn stand_still(&self) -> (Standstill, SavedViews, Parts) {
        let mut state = self.lock();
        state.standstills += 1;
        let views = state.views.iter().map(|(view, (_, wanted))| (view.clone(), wanted.clone())).collect();
        let parts =
            state.views.iter().map(|(view, (log, _))| (part_name(view), log.clone(), log.len_bytes()));
        (Standstill(self.clone()), SavedViews { files: state.files.clone(), views }, parts.collect())
    }

    /// Serves the block's processes until it is dropped.
    pub(super) async fn attend(
        self,
        (job_context, launch): (Arc<JobContext>, Launch),
        inbox: Inbox,
        mut requests: mpsc::UnboundedReceiver<Request>,
    ) {
        let (site, mut batch) = (&job_context.site, Vec::new());
        let hosts = site.hosts.lock().unwrap().clone();
        let mut sources = Vec::from_iter(hosts.into_iter().map(|it| Source::new(site.network.clone(), it)));
        while requests.recv_many(&mut batch, usize::MAX).await > 0 {
            let mut updating = std::pin::pin!(self.update(&job_context, launch, &batch, &mut sources));
            let outcome = match tokio::time::timeout(site.config.settings.rank_timeout, &mut updating).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    site.inputs.send(Input::Warning(format!(
                        "on {}, a process waits to read the job's own output, because another node does not answer, a \
                         snapshot cannot be cut, or the disk of --dir is full",
                        site.name
                    )));
                    updating.await
                }
            };
            if let Err(error) = outcome {
                let what = format!("{} cannot show the job its own output", site.name);
                return inbox.send(News::RunFailure(crate::failure::run_failure(what, &error)));
            }
            batch
                .iter()
                .for_each(|(rank, _, ticket)| job_context.file_manager.serve_view_ticket(*rank, *ticket));
        }
    }

    /// Brings all views up to date, since a ticket stands for the earlier ones too.
    async fn update(
        &self,
        job_context: &JobContext,
        launch: Launch,
        requests: &[Request],
        sources: &mut Vec<Source>,
    ) -> io::Result<()> {
        for view in requests.iter().map(|it| it.1.clone()) {
            self.change(move |state| state.begin(&view)).await?;
        }
        let views = Vec::from_iter(self.lock().views.keys().cloned());
        for view in views {
            let is_labelled = job_context.site.config.is_labelled && rank_of_view(&view).is_none();
            let mut has_more = true;
            while std::mem::take(&mut has_more) {
                let (wanted, mut stretches) = (Arc::new(self.lock().views[&view].1.clone()), Vec::new());
                let asking = sources.drain(..).map(|it| it.ask(launch.incarnation, wanted.clone()));
                for (source, answer) in JoinSet::from_iter(asking).join_all().await {
                    sources.push(source);
                    stretches.extend(answer.stretches);
                    has_more |= answer.has_more;
                }
                stretches.sort_by_key(|(key, it)| (it.unix_us, *key));
                let view = view.clone();
                self.change(move |state| state.append(&view, std::mem::take(&mut stretches), is_labelled))
                    .await?;
            }
        }
        Ok(())
    }

    /// Runs `work` on another thread while the views need not stand still, and again if the disk is full.
    async fn change(
        &self,
        mut work: impl FnMut(&mut State) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        loop {
            let this = self.clone();
            let outcome;
            (work, outcome) = spawn_blocking(move || {
                let mut state = this.lock();
                let outcome = (state.standstills == 0).then(|| work(&mut state));
                (work, outcome)
            })
            .await?;
            match outcome {
                Some(Err(error))
                    if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {}
                Some(outcome) => return outcome,
                None => {}
            }
            tokio::time::sleep(POLL_DELAY).await;
        }
    }
}

impl State {
    fn create(&self, view: &str) -> Arc<Log> {
        Arc::new(Log::create(&self.directory.join(view), Rank(0), Stream::Out, OutputMode::Live))
    }

    fn begin(&mut self, view: &str) -> io::Result<()> {
        if self.views.contains_key(view) {
            return Ok(());
        }
        let file = self.files.iter().find(|it| view_of(it) == view);
        let wanted = match (file, rank_of_view(view)) {
            (Some(file), _) => Wanted { streams: file.streams, ..Wanted::default() },
            (None, Some((rank, is_error))) => {
                Wanted { streams: [!is_error, is_error], only_rank: Some(Rank(rank)), ..Wanted::default() }
            }
            (None, None) if view == EMPTY => Wanted::default(),
            (None, None) => return Err(io::ErrorKind::InvalidInput.into()),
        };
        let log = self.create(view);
        // The user may have removed an earlier command's file.
        if let Some(heading) = file.and_then(|it| Some(File::open(&it.path).ok()?.take(it.heading_bytes))) {
            log.load(heading, 0)?;
        }
        log.flush()?;
        self.views.insert(view.into(), (log, wanted));
        Ok(())
    }

    fn append(
        &mut self,
        view: &str,
        stretches: Vec<((Rank, Stream), Stretch)>,
        is_labelled: bool,
    ) -> io::Result<()> {
        let (log, wanted) = self.views.get_mut(view).expect("no view ends");
        let mut text = Vec::new();
        for (key, Stretch { bytes, .. }) in stretches {
            *wanted.offsets.entry(key).or_default() += bytes.len() as u64;
            let label = if is_labelled { format!("{}: ", key.0) } else { String::new() };
            bytes
                .split_inclusive(|it| *it == b'\n')
                .for_each(|line| text.extend([label.as_bytes(), line].concat()));
        }
        log.append(&text);
        log.flush()
    }
}
