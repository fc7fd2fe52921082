//! On one machine, the command starts each node as a process group, and stays to print and to tell.
//!
//! It takes no part in the protocol: local nodes elect, watch and restore exactly as on a cluster.

mod launcher;

pub(super) use launcher::run;

use crate::answer::answer;
use crate::arguments::About;
use crate::runtime::{block_on, keep_log};
use anyhow::{Context, anyhow};
use cutline_agent::control_socket::ControlClient;
use cutline_agent::{Console, Departure, Identity, Layout};
use cutline_protocol::{Ending, Event};
use serde::{Deserialize, Serialize};
use std::io::Write;
use std::net::TcpListener;
use std::os::fd::AsFd;
use std::path::PathBuf;

const DOMAIN_VARIABLE: &str = "CUTLINE_DOMAIN";
pub(crate) const DIR_DEVICE_VARIABLE: &str = "CUTLINE_DIR_DEVICE";
pub(crate) const DIR_INODE_VARIABLE: &str = "CUTLINE_DIR_INODE";

/// What a local node writes on its standard output, a line of JSON each.
#[derive(Serialize, Deserialize)]
enum Word {
    Event(Event),
    ClearingUp,
    Departure(Departure),
    /// The node has met an error, which it prints itself.
    Failure(Ending),
}

/// The body of a local node. Its listening socket comes as standard input.
pub(crate) fn be_node(dir: PathBuf, name: String, dir_identity: (u64, u64)) -> anyhow::Result<i32> {
    run_node(dir, name, dir_identity).inspect_err(|error| say(Word::Failure(crate::exit::ending_of(error))))
}

fn run_node(dir: PathBuf, name: String, dir_identity: (u64, u64)) -> anyhow::Result<i32> {
    let layout = Layout(dir);
    let _pin = layout.inherit_pin(dir_identity);
    let config = layout.read_config()?;
    keep_log(&config.layout, &name);
    let listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let domain = std::env::var(DOMAIN_VARIABLE).unwrap_or_else(|_| name.clone());
    let identity = Identity {
        name,
        domain,
        is_domain_inferred: false,
        address: listener.local_addr()?.to_string(),
        listener,
    };
    let console = Console {
        announce: &mut |event| say(Word::Event(event)),
        printer: None,
        on_clearing_up: || say(Word::ClearingUp),
    };
    say(Word::Departure(block_on(cutline_agent::run(config, identity, console))??));
    Ok(0)
}

fn say(word: Word) {
    _ = writeln!(std::io::stdout(), "{}", serde_json::to_string(&word).expect("words are plain data"))
}

/// `cutline node start`.
pub(crate) fn start_node(about: &About, node: Option<String>) -> anyhow::Result<()> {
    let socket = crate::job::trusted_layout(about)?.launcher_socket();
    let mut launcher = ControlClient::enter(&socket).with_context(|| {
        format!("no job with local nodes is running in {}; on a cluster, a machine joins by running the job's command", about.dir.display())
    })?;
    let (node, pid) =
        launcher.ask::<Result<(String, u32), String>>(&node)?.map_err(|reason| anyhow!(reason))?;
    if about.json {
        answer!("{}", serde_json::json!({ "node": node, "pid": pid }));
    } else {
        answer!("started {node}");
    }
    Ok(())
}
