//! Where everything lies under `--dir`.

use crate::Config;
use cutline_protocol::Rank;
use serde::{Deserialize, Serialize};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Holds an absolute path.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout(pub PathBuf);

impl Layout {
    /// Every name that cutline uses at the top. The job's listings leave these out, so a new one belongs here too.
    pub(crate) const NAMES: &[&str] = &[
        "config.json",
        crate::runtime::storage::DIRECTORY,
        crate::seal::NAME,
        "ended.json",
        "exit-code-pending",
        "exit-code-returned",
        "given-up",
        "holders",
        "hosts.home",
        "hosts.key",
        "hosts.name",
        "journal",
        crate::kept_files::NAME,
        "last-hosts.json",
        "ledger",
        "local.key",
        "lock",
        "logs",
        "nodes",
        "printed",
        "set-aside-",
        "sockets",
        "stdin",
        "stdin.end",
        "step.command",
        "step.key",
        "unprinted.out",
    ];

    /// Names the job of which this folder was last emptied.
    pub(crate) fn given_up(&self) -> PathBuf {
        self.0.join("given-up")
    }

    /// See [`crate::ended`]. It outlives `--fresh`.
    pub fn ended_jobs(&self) -> PathBuf {
        self.0.join("ended.json")
    }

    /// See [`crate::ended::last_hosts`].
    pub(crate) fn last_hosts(&self) -> PathBuf {
        self.0.join("last-hosts.json")
    }

    /// What could not be written to the command's standard output. No later job removes it.
    pub fn unprinted(&self) -> PathBuf {
        self.0.join("unprinted.out")
    }

    /// Where a node's `set-aside` goes when its job is removed. No later job removes it.
    pub fn set_aside(&self, number: u64) -> PathBuf {
        self.0.join(format!("set-aside-{number}"))
    }

    /// An empty file that is there from the start of a job until its command returns 0, or 75. A finished job that
    /// still has it was killed at the very end, or away, and its caller has not had the exit code.
    pub fn exit_code_pending(&self) -> PathBuf {
        self.0.join("exit-code-pending")
    }

    /// That file's new name, if the command has returned 0 and no record could be written to say so. A rename takes no room.
    pub fn exit_code_returned(&self) -> PathBuf {
        self.0.join("exit-code-returned")
    }

    /// Held by the one `cutline run` that is using the folder. Each makes it a byte longer before it opens any socket.
    pub fn lock(&self) -> PathBuf {
        self.0.join("lock")
    }

    /// A directory with a file for each command that has the lock, where that may not reach other machines.
    pub fn lock_holders(&self) -> PathBuf {
        self.0.join("holders")
    }

    /// A directory that is not in use may be removed, so one whose disk does not answer counts as used.
    pub fn is_in_use(&self) -> bool {
        use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
        match cutline_private::file(&self.lock(), cutline_private::OFlags::RDONLY) {
            Ok(lock) => crate::file_lock::is_locked(&lock),
            Err(error) => {
                error.raw_os_error().is_some()
                    && !matches!(error.kind(), NotFound | NotADirectory | PermissionDenied)
            }
        }
    }

    /// The `cutline run` that is using the folder, or that used it last.
    pub fn lock_holder(&self) -> io::Result<LockHolder> {
        let lock = cutline_private::file(&self.lock(), cutline_private::OFlags::RDONLY)?;
        Ok(LockHolder { length: lock.metadata()?.len(), lock })
    }

    /// All that belongs to one job, and that `--fresh` removes.
    pub fn job_files(&self) -> [PathBuf; 11] {
        [
            self.embedded_ledger(),
            self.nodes(),
            self.runtime(),
            self.local_journals(),
            self.config(),
            self.local_key(),
            self.sockets(),
            self.logs(),
            self.printed_marks(),
            self.input_spool(),
            self.input_spool().with_extension("end"),
        ]
    }

    /// The build that an unfinished job runs with. See [`crate::runtime`].
    pub fn runtime(&self) -> PathBuf {
        self.0.join(crate::runtime::storage::DIRECTORY)
    }

    pub fn config(&self) -> PathBuf {
        self.0.join("config.json")
    }

    /// That of the latest run.
    pub fn read_config(&self) -> io::Result<Config> {
        Ok(serde_json::from_slice(&cutline_private::read_file(&self.config())?)?)
    }

    /// `None` if no run has got as far as writing it whole.
    pub fn find_config(&self) -> io::Result<Option<Config>> {
        match cutline_private::read_file(&self.config()) {
            Err(absent) if absent.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(serde_json::from_slice(&bytes?).ok()),
        }
    }

    pub fn write_config(&self, config: &Config) -> io::Result<()> {
        let text = serde_json::to_vec_pretty(config)?;
        // The last command's tells where the job has run, so a full disk must not leave it empty. Spaces change nothing.
        cutline_private::with_retries(|| {
            let mut file = cutline_private::append_to_file(&self.config())?;
            let missing_bytes = text.len().saturating_sub(file.metadata()?.len() as usize);
            file.write_all(&vec![b' '; missing_bytes])?;
            let mut file = cutline_private::file(&self.config(), cutline_private::OFlags::WRONLY)?;
            file.write_all(&text).and_then(|()| file.set_len(text.len() as u64))
        })
    }

    pub fn local_key(&self) -> PathBuf {
        self.0.join("local.key")
    }

    /// What the job's folders on its ssh hosts are named after. It outlives `--fresh`, so that they are used again.
    pub fn hosts_name(&self) -> PathBuf {
        self.0.join("hosts.name")
    }

    /// Says in which directory that name was drawn, since a copy must draw its own.
    pub fn hosts_home(&self) -> PathBuf {
        self.0.join("hosts.home")
    }

    pub fn embedded_ledger(&self) -> PathBuf {
        self.0.join("ledger")
    }

    /// Local nodes' undo records of files that have no name. All others lie beside the job's files.
    pub fn local_journals(&self) -> PathBuf {
        self.0.join("journal")
    }

    pub fn sockets(&self) -> PathBuf {
        self.0.join("sockets")
    }

    pub fn launcher_socket(&self) -> PathBuf {
        self.sockets().join("launcher")
    }

    pub fn logs(&self) -> PathBuf {
        self.0.join("logs")
    }

    /// Why the latest run ended with exit code 65, if it did.
    pub fn doubt(&self) -> PathBuf {
        self.logs().join("doubt")
    }

    /// `stream` is `out` or `err`.
    pub fn rank_log(&self, rank: Rank, stream: &str) -> PathBuf {
        self.logs().join(format!("rank-{rank}.{stream}"))
    }

    pub fn node_log(&self, node: &str) -> PathBuf {
        self.logs().join(format!("node-{node}.log"))
    }

    /// A directory with a copy of what has been printed, by which repeats are recognised.
    pub fn printed_marks(&self) -> PathBuf {
        self.0.join("printed")
    }

    /// The command's standard input so far. A file of this name plus `.end` says that there is no more.
    pub fn input_spool(&self) -> PathBuf {
        self.0.join("stdin")
    }

    pub fn nodes(&self) -> PathBuf {
        self.0.join("nodes")
    }

    /// All that a node would lose with its disk.
    pub fn node(&self, node: &str) -> PathBuf {
        self.nodes().join(node)
    }

    pub fn pieces(&self, node: &str) -> PathBuf {
        self.node(node).join("pieces")
    }

    pub fn etcd(&self, node: &str) -> PathBuf {
        self.node(node).join("etcd")
    }

    pub fn has_etcd_member(&self, node: &str) -> bool {
        cutline_ledger::holds_member(&self.etcd(node))
    }

    /// The newest record of the ledger that the node has seen.
    pub fn memory(&self, node: &str) -> PathBuf {
        self.node(node).join("record")
    }

    pub fn control_socket_socket(&self, node: &str) -> PathBuf {
        self.sockets().join(format!("{node}.node"))
    }

    pub fn control_socket_sockets(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.sockets()).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).filter(|path| *path != self.launcher_socket()).collect()
    }

    /// The nodes that have a folder here, dead or alive.
    pub fn node_names(&self) -> io::Result<Vec<String>> {
        let list = || std::fs::read_dir(self.nodes())?.collect::<io::Result<Vec<_>>>();
        let entries = match cutline_private::with_retries(list) {
            Err(absent) if absent.kind() == io::ErrorKind::NotFound => Vec::new().into_iter(),
            listed => listed?.into_iter(),
        };
        // A stray file is no node, and the errors of looking into it would pass for a failing disk.
        let entries = entries.filter(|entry| !entry.file_type().is_ok_and(|it| it.is_file()));
        let mut names: Vec<_> = entries.filter_map(|entry| entry.file_name().into_string().ok()).collect();
        names.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        Ok(names)
    }

    /// Images run as code and hold the program's secrets, so folders are their owner's alone.
    pub fn create_private(folder: &Path) -> io::Result<()> {
        cutline_private::directory(folder, cutline_private::Missing::Create).map(drop)
    }
}

/// One `cutline run`. A script may start the next before anybody has seen the lock free.
pub struct LockHolder {
    lock: std::fs::File,
    length: u64,
}

impl LockHolder {
    pub fn has_ended(&self) -> bool {
        !crate::file_lock::is_locked(&self.lock)
            || self.lock.metadata().is_ok_and(|now| now.len() != self.length)
    }
}
