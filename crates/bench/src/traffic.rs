//! The load: `examples/traffic`, compiled here so that it is linked with this machine's MPI.

use crate::Options;
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

macro_rules! embed {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../../../examples/traffic/", $name)))),*] };
}
const SOURCES: [(&str, &str); 5] = embed!("traffic.h", "main.c", "messages.c", "meter.c", "options.c");

#[derive(Clone)]
pub(crate) struct Traffic {
    scratch: PathBuf,
    pub(crate) ranks: usize,
    pub(crate) nodes: usize,
    pub(crate) messages_per_step: u64,
    arguments: Vec<String>,
}

impl Traffic {
    pub(crate) fn build(options: &Options, scratch: &Path) -> Result<Self> {
        for (name, text) in SOURCES {
            fs::write(scratch.join(name), text)?;
        }
        let units = SOURCES.iter().map(|(name, _)| name).filter(|name| name.ends_with(".c"));
        let status =
            Command::new("mpicc").current_dir(scratch).args(["-O3", "-o", "traffic"]).args(units).status();
        let status = status.context("cannot run mpicc; install libopenmpi-dev, or load your MPI module")?;
        ensure!(status.success(), "mpicc could not compile the load");

        let messages_per_step = options.rate.unwrap_or(if options.sizes == "bulk" { 300 } else { 30_000 });
        let (ranks, nodes) = (options.ranks, options.nodes.into());
        let traffic = Self { scratch: scratch.into(), ranks, nodes, messages_per_step, arguments: vec![] };
        // Never paced by sleeping, which would hide every cost that fits in the slack.
        let traffic = traffic.with("--rate", 0).with("--messages", messages_per_step).with("--meter", ".");
        Ok(traffic.with("--state", &options.state).with("--sizes", &options.sizes))
    }

    pub(crate) fn with(&self, option: &str, value: impl ToString) -> Self {
        let mut traffic = self.clone();
        traffic.arguments.extend([option.to_owned(), value.to_string()]);
        traffic
    }

    /// Ends a launcher's command line, and gives it this working folder.
    pub(crate) fn append_to(&self, launcher: &mut Command, folder: &Path) {
        launcher.current_dir(folder).args(["-n", &self.ranks.to_string()]);
        launcher.arg(self.scratch.join("traffic")).args(&self.arguments);
    }

    pub(crate) fn new_folder(&self) -> Result<TempDir> {
        Ok(TempDir::with_prefix_in("run-", &self.scratch)?)
    }
}
