//! With `--hostfile` or `-H`, the command starts a node on each host by ssh, and stays to print and to tell.
//!
//! Each ssh runs `cutline tether`, and all that the host needs goes to it on standard input: the command, its
//! environment and the job's key. From there on the hosts are an ordinary cluster, except that their output and
//! events come back here, and that they stop when this command is gone.

mod hosts;
mod launcher;
mod line;
mod tether;

pub(super) use hosts::Hosts;
pub(crate) use launcher::is_private;
pub(super) use launcher::run;
pub(crate) use tether::be_tethered;

use cutline_agent::control_socket::{Request, View};
use cutline_agent::output::Batch;
use cutline_protocol::Record;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

/// The tether's first line. A login script may have printed others before it.
const GREETING: &str = concat!("cutline tether ", env!("CARGO_PKG_VERSION"));
const HEARTBEAT_EVERY: Duration = Duration::from_secs(2);

/// What the hosts know each other by, given the key in the command's own `--dir`.
pub(crate) fn hosts_key(own: &cutline_net::Key) -> [u8; 32] {
    own.derive("hosts")
}

/// The first message to a host.
#[derive(Clone, Serialize, Deserialize)]
struct HostConfig {
    /// Those after `run`.
    words: Vec<OsString>,
    environment: Vec<(OsString, OsString)>,
    working_folder: PathBuf,
    key: [u8; 32],
    /// The name of the host's own `--dir`, which is the same whenever the job is resumed.
    folder_name: String,
    nodes: u32,
    seeds: Vec<String>,
    /// Where the last job's blocks ended. The hosts have removed their own records of it.
    last_hosts: cutline_protocol::LastHosts,
    /// See [`cutline_protocol::Rerun::told`].
    told: Vec<u64>,
    /// The job, allocation and sequence number of the newest record that any host has left, if it has no exit code.
    unfinished: Option<(cutline_protocol::JobId, (u64, u64))>,
    address: String,
    /// The user has said `--fresh`, and no rank has started yet. After that the files are this job's own.
    is_fresh: bool,
}

/// Orders the records of one job.
fn age(record: &Record) -> (u64, u64) {
    (record.allocation.into(), record.sequence)
}

#[derive(Serialize, Deserialize)]
enum ToHost {
    Heartbeat,
    /// Empty at the end of standard input.
    Input(Vec<u8>),
    Suspend,
    Visit(Request),
    /// The oldest batch that was not yet confirmed is on standard output.
    Printed(Option<cutline_agent::output::Receipt>),
    /// The job's last record is on the command's disk.
    Remembered,
}

#[derive(Serialize, Deserialize)]
enum FromHost {
    /// As JSON, the only form that events have.
    Event(String),
    Output(Batch),
    /// Answers the oldest visit.
    View(Option<View>),
    Record(Box<Record>),
    Farewell(Farewell),
}

#[derive(Serialize, Deserialize)]
enum Farewell {
    Departed(cutline_agent::Departure),
    HadFinished(i32, Option<cutline_protocol::Epoch>),
    Refused(String),
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn ssh_line() {
        let event = r#"{"event":"snapshot_started","snapshot":1}"#;
        let seeds = [
            postcard::to_stdvec(&FromHost::Event(event.into())),
            postcard::to_stdvec(&ToHost::Input(vec![1])),
        ];
        cutline_fuzz::check("ssh_line", &seeds.map(Result::unwrap), |bytes| {
            let from_host = postcard::from_bytes(bytes);
            if let Ok(FromHost::Event(json)) = &from_host {
                let _ = serde_json::from_str::<cutline_protocol::Event>(json);
            }
            from_host.is_ok()
                | postcard::from_bytes::<ToHost>(bytes).is_ok()
                | postcard::from_bytes::<HostConfig>(bytes).is_ok()
        });
    }
}
