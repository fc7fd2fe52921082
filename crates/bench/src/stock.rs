//! The yardstick: stock Open MPI with its own transports, on the same media as cutline's.
//!
//! On one machine it would use shared memory throughout. So it is told that the nodes are separate hosts,
//! and given an "ssh" that stays here; it then uses shared memory within a node and TCP between nodes.

use crate::meter::Meter;
use crate::traffic::Traffic;
use anyhow::{Context, Result, ensure};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use tempfile::TempDir;

/// Open MPI names its session folders and shared segments after the real host, so each node needs its own.
const LOCAL_SSH: &str = r#"#!/bin/sh
export TMPDIR="$SESSIONS/$1" OMPI_MCA_btl_vader_backing_directory="$SESSIONS/$1"
mkdir "$TMPDIR" && shift && exec sh -c "$*"
"#;

pub(crate) struct Finished {
    pub(crate) stdout: String,
    pub(crate) meter: Meter,
    pub(crate) folder: TempDir,
}

pub(crate) fn run(traffic: &Traffic) -> Result<Finished> {
    let (folder, sessions) = (traffic.new_folder()?, TempDir::new_in("/dev/shm")?);
    let ssh = folder.path().join("local-ssh");
    fs::write(&ssh, LOCAL_SSH)?;
    fs::set_permissions(&ssh, Permissions::from_mode(0o755))?;

    let mut mpirun = Command::new("mpirun");
    mpirun.env("SESSIONS", sessions.path()).stdin(Stdio::null());
    mpirun.args(["--allow-run-as-root", "--bind-to", "none", "--host", &hosts(traffic)]);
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
    ] {
        mpirun.args(["--mca", name, value]);
    }
    traffic.append_to(&mut mpirun, folder.path());

    let output =
        mpirun.output().context("cannot run mpirun; install openmpi-bin, or load your MPI module")?;
    ensure!(output.status.success(), "the stock run failed:\n{}", String::from_utf8_lossy(&output.stderr));
    let meter = Meter::read(folder.path(), traffic.ranks)?;
    Ok(Finished { stdout: String::from_utf8(output.stdout)?, meter, folder })
}

/// Ranks in even blocks, as cutline deals them.
fn hosts(&Traffic { ranks, nodes, .. }: &Traffic) -> String {
    let host = |node| format!("bench-node{node}:{}", (node + 1) * ranks / nodes - node * ranks / nodes);
    (0..nodes).map(host).collect::<Vec<_>>().join(",")
}
