//! Where this node's ranks are, for `cutline stack`.
//!
//! A process of its own reads the stacks. The agent would take a rank's stop for its end, and should not die of a
//! program's odd debug information.

use cutline_protocol::Rank;
use cutline_stack::{Frame, StackReader};
use serde::{Deserialize, Serialize};
use std::io;
use std::process::Stdio;

#[derive(Debug, Serialize, Deserialize)]
pub struct RankStack {
    pub rank: Rank,
    pub pid: u32,
    /// Innermost first.
    pub frames: Result<Vec<Frame>, String>,
}

type Stacks = Vec<Result<Vec<Frame>, String>>;

/// Blocks. A thread other than the main one must call it, since that one reaps the children that it does not know.
pub(crate) fn read_all() -> Vec<RankStack> {
    // A thread has one tracer at a time.
    static TURN: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let _turn = TURN.lock().expect("a panic ends the process");
    let ranks = crate::watchdog::ranks();
    let ask = || -> io::Result<Stacks> {
        let mut command = crate::runtime::own()?.command();
        let output = command
            .arg("read-stacks")
            .args(ranks.keys().map(u32::to_string))
            .stdin(Stdio::null())
            .output()?;
        serde_json::from_slice(&output.stdout)
            .map_err(|_| io::Error::other(format!("the reader has ended with {}", output.status)))
    };
    let stacks = ask().unwrap_or_else(|error| vec![Err(error.to_string()); ranks.len()]);
    ranks.into_iter().zip(stacks).map(|((pid, rank), frames)| RankStack { rank, pid, frames }).collect()
}

/// What `cutline read-stacks` prints.
pub fn read_as_json(pids: &[u32]) -> String {
    let mut reader = StackReader::default();
    let stacks: Stacks =
        pids.iter().map(|&pid| reader.read(pid).map_err(|error| error.to_string())).collect();
    serde_json::to_string(&stacks).expect("frames are plain data")
}
