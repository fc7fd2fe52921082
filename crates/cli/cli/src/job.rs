//! Finds out how a job stands: from one of its nodes if it is running, and otherwise from the disk.

use crate::arguments::About;
use anyhow::{Context, bail};
use cutline_agent::control_socket::{ControlClient, Request, View};
use cutline_agent::{Archive, ArchiveError, Layout, records};
use cutline_protocol::{Archived, DesiredState, Epoch, Record};
use std::sync::Arc;

pub(crate) struct Job {
    pub(crate) layout: Layout,
    pub(crate) record: Arc<Record>,
    /// `None` unless a node here is following a coordinator.
    pub(crate) live: Option<DesiredState>,
    /// The folder is the job's archive, which cannot tell whether it is running somewhere.
    pub(crate) is_from_archive: bool,
    /// Why the latest run here could not go on.
    pub(crate) doubt: Option<String>,
}

impl Job {
    pub(crate) fn find(about: &About) -> anyhow::Result<Self> {
        let layout = trusted_layout(about)?;
        let live = visit(&layout, &Request::Look).map(|(_, desired_state)| desired_state);
        let here = match &live {
            Some(desired_state) => Some(desired_state.record.clone()),
            None => records::newest_on_disk(&layout)?.map(Arc::new),
        };
        let is_from_archive = here.is_none();
        let record = here.map_or_else(|| noted(&layout, about).map(Arc::new), Ok)?;
        let doubt =
            cutline_private::read_file(&layout.doubt()).ok().and_then(|it| String::from_utf8(it).ok());
        Ok(Self { layout, record, live, is_from_archive, doubt })
    }

    /// The job as it would be after going back to a kept snapshot. An archive offers only its own.
    pub(crate) fn gone_back_to(mut self, snapshot: Option<Epoch>) -> anyhow::Result<Self> {
        let archived = self.record.archive.as_ref().filter(|_| self.is_from_archive).map(Archived::snapshot);
        if snapshot.is_none() && archived == Some(Epoch(0)) {
            Arc::make_mut(&mut self.record).commit = None;
        } else if let Some(snapshot) = snapshot.or(archived) {
            let kept = self.record.kept(snapshot).cloned();
            let kept = kept.with_context(|| {
                format!("snapshot {snapshot} is not kept; `cutline snapshots` shows which are")
            })?;
            Arc::make_mut(&mut self.record).commit = Some(kept);
        }
        Ok(self)
    }
}

/// Scripts take what a command says for the job's end, so it must not be said of another user's directory. That can be
/// exchanged after this check, and so each file and socket in it is checked again.
pub(crate) fn trusted_layout(about: &About) -> anyhow::Result<Layout> {
    let layout = Layout(std::path::absolute(&about.dir)?);
    match cutline_private::check_directory(&layout.0) {
        Err(error) if cutline_private::Untrusted::behind(&error).is_some() => {
            bail!("{error}; give the --dir of your own job, or run the command as the job's user")
        }
        _ => Ok(layout),
    }
}

/// The record in a folder where no node has left one: an archive's, if it is that.
fn noted(layout: &Layout, about: &About) -> anyhow::Result<Record> {
    let dir = about.dir.display();
    match Archive(layout.0.clone()).newest_note() {
        Ok(Some(note)) => Ok(note),
        Err(error) if error.is_of_other_version() => Err(error.into()),
        Err(error @ ArchiveError::Note(..)) => {
            Err(error).context(format!("the archive in {dir} cannot be used; put back a good copy of it"))
        }
        _ if layout.is_in_use() => {
            bail!(
                "the `cutline run` in {dir} is waiting for the job's other nodes; its standard error says which"
            )
        }
        _ => bail!("no job has started in {dir}; give the --dir of its `cutline run`"),
    }
}

/// Puts a request to one node after another, until one that is up to date has answered.
pub(crate) fn visit(layout: &Layout, request: &Request) -> Option<(ControlClient, DesiredState)> {
    layout.control_socket_sockets().into_iter().find_map(|socket| {
        let mut visitor = ControlClient::enter(&socket).ok()?;
        ask(&mut visitor, request).map(|desired_state| (visitor, desired_state))
    })
}

pub(crate) fn ask(visitor: &mut ControlClient, request: &Request) -> Option<DesiredState> {
    let view: View = visitor.ask(request).ok()?;
    view.desired_state.filter(|_| view.is_current)
}
