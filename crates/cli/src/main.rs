//! The `cutline` command.

mod arguments;
mod doctor;
mod job;
mod manual;
mod mpirun;
mod progress;
#[cfg(test)]
mod reference;
mod run;
mod units;
mod verify;
mod view;
mod wishes;

use arguments::{Command, NodeCommand};
use cutline_node::{ArchiveError, Layout};
use cutline_protocol::{Ending, Epoch, Then};
use std::io::Write;
use std::process::ExitCode;
use view::{metrics, report, snapshots, status, top};

const BAD_USAGE: u8 = 2;
const NO_INTACT_SNAPSHOT: u8 = 65;

fn main() -> ExitCode {
    match execute(arguments::parse(std::env::args_os().collect())) {
        Ok(code) => ExitCode::from(code as u8),
        Err(error) => {
            eprintln!("cutline: {error:#}");
            let is_damage = error.downcast_ref().is_some_and(ArchiveError::is_damaged_note);
            ExitCode::from(if is_damage { NO_INTACT_SNAPSHOT } else { BAD_USAGE })
        }
    }
}

fn execute(command: Command) -> anyhow::Result<i32> {
    match command {
        Command::Run(arguments) => return run::run(*arguments),
        Command::Verify { snapshot, about } => return verify::verify(&about, snapshot.map(Epoch)),
        Command::Prune(about) => return wishes::make(&about, Then::Prune),
        Command::Status { exit_code, about } => {
            return status::show(&about).map(|code| if exit_code { code } else { 0 });
        }
        Command::Snapshots(about) => snapshots::list(&about)?,
        Command::Top(about) => top::run(&about)?,
        Command::Report { output, about } => report::write(&about, &output)?,
        Command::Metrics { listen, about } => metrics::run(&about, listen.as_deref())?,
        Command::Doctor(options) => return doctor::run(&options),
        Command::Manual { prefix } => manual::install(&prefix)?,
        Command::Snapshot(about) => return wishes::make(&about, Then::Continue),
        Command::Suspend(about) => return wishes::make(&about, Then::Suspend),
        Command::Drain { node, about } => return wishes::make(&about, Then::Drain(node)),
        Command::Node(NodeCommand::Start { node, about }) => run::local::start_node(&about, node)?,
        Command::Key { file } => _ = cutline_net::Key::create(file)?,
        Command::Bench(options) => cutline_bench::run(&options)?,
        Command::Tether => return run::ssh::be_tethered(),
        Command::Agent { dir, node } => return run::local::be_node(dir, node),
    }
    Ok(0)
}

/// Says why the job has stopped, unless its exit code says it all, and returns that code.
fn conclude(layout: &Layout, ending: &Ending) -> i32 {
    if let Ending::InDoubt(reason) = ending {
        // For `status`, which would otherwise promise a resume.
        let _ = std::fs::write(layout.doubt(), reason);
    }
    if !matches!(ending, Ending::Finished(_)) {
        // The exit code matters more than whether anybody still listens.
        let _ = writeln!(std::io::stderr(), "cutline: {ending}");
    }
    ending.exit_code()
}
