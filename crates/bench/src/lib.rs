//! `cutline bench`: what protection costs, measured from outside and beside stock Open MPI.
//!
//! The load is `examples/traffic`, and every figure comes from that program's own clock and the job's
//! public events. The terms are those of `loss = o + C/T + (T/2 + L + R)/M`.

mod costs;
mod history;
mod meter;
mod protected;
mod spread;
mod stock;
mod traffic;

use anyhow::{Context, ensure};
use serde::Serialize;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use traffic::Traffic;

#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Options {
    /// Give each a core, and leave some for the agents
    #[arg(short = 'n', long, default_value_t = 4)]
    ranks: usize,
    /// Working nodes on this machine; messages between them go over TCP
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(2..))]
    nodes: u16,
    /// Memory per rank, all rewritten about once a second. The disk needs room for four times the total
    #[arg(long, default_value = "256M", value_name = "SIZE")]
    state: String,
    /// Message sizes: tiny (17 bytes), halo (1-15 KB), bulk (1-4 MB), SIZE or SIZE-SIZE
    #[arg(long, default_value = "tiny")]
    sizes: String,
    /// Messages a second per rank under stock MPI [default: 30000, or 300 for bulk]
    #[arg(long)]
    rate: Option<u64>,
    /// Pairs of runs, one protected and one stock
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    repeats: u16,
    /// Snapshots measured in each protected run
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    snapshots: u16,
    /// Instead, time the writing of 1 GB of history files with and without the file journal
    #[arg(long)]
    history: bool,
    /// A folder on the disk that would hold the snapshots
    #[arg(long, default_value = ".")]
    #[serde(skip)]
    dir: PathBuf,
    /// Print the report as JSON, with every sample
    #[arg(long)]
    #[serde(skip)]
    json: bool,
}

/// Prints progress on standard error and the report on standard output. A wrong answer is an error.
pub fn run(options: &Options, cutline: &Path) -> anyhow::Result<()> {
    ensure!(options.ranks >= options.nodes.into(), "every node needs a rank; raise --ranks or lower --nodes");
    let scratch = std::fs::create_dir_all(&options.dir)
        .and_then(|()| tempfile::TempDir::with_prefix_in("cutline-bench-", options.dir.canonicalize()?))
        .with_context(|| format!("cannot write in {}; choose another --dir", options.dir.display()))?;
    eprintln!("working in {}", scratch.path().display());
    let traffic = Traffic::build(options, scratch.path())?;
    if options.history {
        print(options, &history::measure(options, traffic, cutline)?)
    } else {
        print(options, &costs::measure(options, traffic, cutline)?)
    }
}

fn print(options: &Options, report: &(impl Display + Serialize)) -> anyhow::Result<()> {
    let Options { ranks, nodes, state, sizes, repeats, .. } = options;
    let cores = std::thread::available_parallelism()?;
    if options.json {
        println!("{:#}", serde_json::json!({ "options": options, "cores": cores, "results": report }));
    } else {
        println!(
            "{ranks} ranks of {state} on {nodes} nodes, {sizes} messages, {cores} cores, {repeats} repeats"
        );
        println!("every answer equals stock Open MPI's\n\n{report}");
    }
    Ok(())
}
