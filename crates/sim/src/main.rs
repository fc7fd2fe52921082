//! The simulator's command line: `cargo run --release -p cutline-sim -- --help`.

use clap::Parser;
use cutline_sim::{campaign, explore, scale};
use std::process::ExitCode;

/// Runs cutline's protocol on a simulated cluster.
#[derive(Parser)]
enum Command {
    /// Run many seeds of random faults, and list those that break a promise.
    Seeds {
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 8)]
        threads: usize,
    },
    /// Run one seed again, and print all that happens.
    Replay { seed: u64 },
    /// Try every order of events for three ranks and their nodes, through a snapshot, faults and the restore.
    Explore(explore::group::Bounds),
    /// Likewise for the ranks alone, with more messages and snapshots.
    ExploreCuts { traffic: u64, steps: u32, snapshots: u64, crashes: u32 },
    /// Print what the protocol costs groups of these sizes, as CSV.
    Scale { nodes: Vec<u32> },
}

fn main() -> ExitCode {
    let has_passed = match Command::parse() {
        Command::Seeds { count, first, threads } => {
            let (tale, failures) = campaign::run_many(first..first + count, threads);
            failures.iter().for_each(|(seed, violation)| println!("{seed} {violation}"));
            eprintln!("{} of {count} seeds failed; the others went through {tale:?}", failures.len());
            failures.is_empty()
        }
        Command::Replay { seed } => {
            campaign::run(seed, true).inspect_err(|violation| println!("{violation}")).is_ok()
        }
        Command::Explore(bounds) => {
            let outcome = explore::group::run(bounds);
            println!("{outcome:?}");
            outcome.is_ok()
        }
        Command::ExploreCuts { traffic, steps, snapshots, crashes } => {
            let outcome = explore::cuts::run(explore::cuts::Bounds { traffic, steps, snapshots, crashes });
            println!("{outcome:?}");
            outcome.is_ok()
        }
        Command::Scale { nodes } => {
            println!(
                "nodes,stretch,virtual_ms,messages_max,bytes_max,bytes_total,ledger_writes,busy_us_max,record_bytes"
            );
            nodes.into_iter().for_each(print_costs);
            true
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print_costs(nodes: u32) {
    let costs = scale::measure(nodes);
    for (stretch, cost) in [
        ("start", costs.start),
        ("idle second", costs.idle_second),
        ("snapshot", costs.snapshot),
        ("host loss", costs.host_loss),
        ("coordinator loss", costs.coordinator_loss),
    ] {
        let scale::Cost { virtual_time, messages_max, bytes_max, bytes_total, ledger_writes, busy_max } =
            cost;
        let (virtual_ms, busy_us, record_bytes) =
            (virtual_time.as_millis(), busy_max.as_micros(), costs.record_bytes);
        println!(
            "{nodes},{stretch},{virtual_ms},{messages_max},{bytes_max},{bytes_total},{ledger_writes},{busy_us},{record_bytes}"
        );
    }
}
