//! Runs one of cutline's own commands once on every node of the allocation, outside any job.

use super::allocation::{self, Allocation, BatchSystem};
use super::ssh::Hosts;
use crate::arguments::Run;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

pub(crate) struct EveryNode(Allocation);

impl EveryNode {
    /// `None` on one node, and in a task of `srun`, which is there for its own node.
    pub(crate) fn find() -> anyhow::Result<Option<Self>> {
        let step = allocation::variable("SLURM_STEP_ID").and_then(|id| id.parse::<u32>().ok());
        if step.is_some_and(|id| id < super::slurm::FIRST_SPECIAL_STEP) {
            return Ok(None);
        }
        Ok(Allocation::find(allocation::variable)?.filter(|it| it.nodes > 1).map(Self))
    }

    pub(crate) fn count(&self) -> u32 {
        self.0.nodes
    }

    pub(crate) fn batch_system(&self) -> String {
        format!("{:?}", self.0.system)
    }

    /// What they have printed within that time. `folder` is the command's last argument.
    pub(crate) fn ask(&self, words: &str, folder: &Path, patience: Duration) -> anyhow::Result<String> {
        let commands = if self.0.system == BatchSystem::Slurm {
            let mut srun = super::own_step::srun(&super::step_nodes::Usable::all(self.0.nodes));
            srun.arg(crate::handover::installed_command()).args(words.split(' ')).arg(folder);
            vec![srun]
        } else {
            let run = Run::from_words(&["true".into()]).with_options(self.0.ssh_option());
            let hosts = Hosts::read(self.0.hostfile.as_deref().expect("every other batch system has one"))?;
            hosts.commands(&run, &format!("{words} '{}'", folder.to_string_lossy().replace('\'', r"'\''")))?
        };
        Ok(ask_all(commands, patience)?)
    }
}

/// Runs them at the same time, and returns what those have printed that end in time.
pub(super) fn ask_all(commands: Vec<Command>, patience: Duration) -> std::io::Result<String> {
    let ask = |command: Command| async move {
        let mut command = tokio::process::Command::from(command);
        let output = tokio::time::timeout(patience, command.stdin(Stdio::null()).kill_on_drop(true).output());
        output.await.ok()?.ok().map(|it| String::from_utf8_lossy(&it.stdout).into_owned())
    };
    let all = async { tokio::task::JoinSet::from_iter(commands.into_iter().map(ask)).join_all().await };
    Ok(Vec::from_iter(crate::runtime::block_on(all).map_err(std::io::Error::other)?.into_iter().flatten())
        .join("\n"))
}
