//! The yardstick: stock Open MPI with its own transports, on the same media as cutline's.
//!
//! On one machine it would use shared memory throughout. So it is told that the nodes are separate hosts,
//! and given an "ssh" that stays here; it then uses shared memory within a node and TCP between nodes.

use super::{Finished, Job, Load, Process};
use anyhow::Result;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use tempfile::TempDir;

/// Open MPI names its session folders and shared segments after the real host, so each node needs its own.
const LOCAL_SSH: &str = r#"#!/bin/sh
export TMPDIR="$SESSIONS/$1" OMPI_MCA_btl_vader_backing_directory="$SESSIONS/$1"
mkdir "$TMPDIR" && shift && exec sh -c "$*"
"#;

pub(crate) fn run(load: &Load) -> Result<Finished> {
    start(load)?.finish()
}

pub(crate) fn start(load: &Load) -> Result<Job> {
    let (ssh, sessions) = (load.private.join("local-ssh"), TempDir::new_in(&load.sessions)?);
    if !ssh.exists() {
        fs::write(&ssh, LOCAL_SSH)?;
        fs::set_permissions(&ssh, Permissions::from_mode(0o755))?;
    }
    let mut mpirun = Command::new("mpirun");
    mpirun.env("SESSIONS", sessions.path());
    mpirun.args(["--allow-run-as-root", "--bind-to", "none", "--host", &hosts(load)]);
    // The kernel may share processors between sessions first, and the protected run has only one.
    mpirun.arg("--leave-session-attached");
    mpirun.args(["--mca", "plm_rsh_agent"]).arg(ssh);
    for (name, value) in [
        ("plm", "rsh"),
        ("plm_rsh_no_tree_spawn", "1"),
        ("pml", "ob1"),
        ("btl", "self,vader,tcp"),
        ("btl_tcp_if_include", "lo"),
        ("oob_tcp_if_include", "lo"),
        ("ess_base_forward_signals", "none"),
    ] {
        mpirun.args(["--mca", name, value]);
    }
    Job::start(mpirun, load, sessions)
}

/// In order of rank.
pub(super) fn ranks(job: &Job) -> Vec<Process> {
    let number = |process: &Process| process.variable("OMPI_COMM_WORLD_RANK")?.parse::<usize>().ok();
    let family = job.launcher().family();
    (0..job.load.ranks)
        .filter_map(|rank| family.iter().copied().find(|it| number(it) == Some(rank)))
        .collect()
}

/// Ranks in even blocks, as cutline deals them.
fn hosts(&Load { ranks, nodes, .. }: &Load) -> String {
    let host = |node| format!("bench-node{node}:{}", ranks / nodes + usize::from(node < ranks % nodes));
    (0..nodes).map(host).collect::<Vec<_>>().join(",")
}
