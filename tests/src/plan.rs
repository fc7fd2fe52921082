//! The options of one `cutline run`.

use crate::{Job, Outcome, Sandbox, Workload};
use std::process::Command;

/// By default: two working nodes, one spare, and a snapshot every 300 ms.
#[derive(Clone)]
pub struct Plan {
    pub(crate) workload: Workload,
    nodes: usize,
    is_local: bool,
    spares: usize,
    interval: String,
    options: Vec<String>,
    environment: Vec<(String, String)>,
    wrapper: Option<String>,
}

impl Plan {
    pub(crate) fn new(workload: Workload) -> Self {
        let nodes = workload.ranks().clamp(1, 2);
        Self {
            workload,
            nodes,
            is_local: true,
            spares: 1,
            interval: "300ms".into(),
            options: vec![],
            environment: vec![],
            wrapper: None,
        }
    }

    pub fn nodes(self, nodes: usize) -> Self {
        Self { nodes, ..self }
    }

    /// On the hosts of a [`crate::Sshd`], instead of local nodes.
    pub fn by_ssh(self) -> Self {
        let options = "--hostfile ../sshd/hosts --shared .";
        Self { is_local: false, ..self }.options(options).env("CUTLINE_SSH", "ssh -F ../sshd/ssh_config")
    }

    /// This plan's workload, run in the way of `other`.
    pub fn with_options_of(self, other: &Self) -> Self {
        Self { workload: self.workload, ..other.clone() }
    }

    pub fn spares(self, spares: usize) -> Self {
        Self { spares, ..self }
    }

    pub fn interval(self, interval: &str) -> Self {
        Self { interval: interval.into(), ..self }
    }

    /// Any other options, split at spaces: `"--ledger etcd"`.
    pub fn options(mut self, words: &str) -> Self {
        self.options.extend(words.split_whitespace().map(String::from));
        self
    }

    /// `--beside`, with a line that may have spaces.
    pub fn beside(mut self, line: &str) -> Self {
        self.options.push(format!("--beside={line}"));
        self
    }

    /// Set for cutline, and not for the plain run.
    pub fn env(mut self, name: &str, value: &str) -> Self {
        self.environment.push((name.into(), value.into()));
        self
    }

    /// Under `strace`, with these options.
    pub fn traced(self, options: &str) -> Self {
        self.launched_by(&format!("strace {options}"))
    }

    /// Under a command that runs the rest of its arguments.
    pub fn launched_by(self, words: &str) -> Self {
        Self { wrapper: Some(words.into()), ..self }
    }

    /// The command is given in `folder` of the sandbox, which so gets the undo journal. The ranks work where they always do.
    pub fn journal_in(self, folder: &str) -> Self {
        self.launched_by(&format!("env -C ../{folder}")).options("--wdir ../work")
    }

    /// Makes an agent fail at an exact point; `crates/node/agent/src/fault.rs` lists them.
    pub fn fault(self, fault: &str) -> Self {
        self.env("CUTLINE_FAULT", fault)
    }

    pub fn start(&self) -> Job {
        self.start_in(self.workload.sandbox())
    }

    /// For a test that prepares the sandbox first.
    pub fn start_in(&self, sandbox: Sandbox) -> Job {
        Job::start(self.clone(), sandbox)
    }

    /// Runs to the end, at full speed and undisturbed.
    pub fn run(&self) -> Outcome {
        self.start().finish()
    }

    /// Destroys one working node after another, each after a fresh commit, and then compares the job's
    /// output and files with a plain run's. Fails if the job ends before the last loss.
    #[track_caller]
    pub fn survives_node_losses(&self, losses: usize) -> Job {
        let mut job = self.start_and_lose_nodes(losses);
        job.ends_as_a_plain_run();
        job
    }

    /// The same without the ending.
    #[track_caller]
    pub fn start_and_lose_nodes(&self, losses: usize) -> Job {
        let mut job = self.clone().spares(losses.max(self.spares)).start();
        let ranks = self.workload.ranks();
        for loss in 0..losses {
            let saved = job.fresh_commit();
            job.destroy_node(&job.node_of(loss * ranks.div_ceil(self.nodes) % ranks));
            let restored = job.next("restore_finished");
            assert!(restored.snapshot() >= saved.snapshot(), "{restored:?} went back beyond {saved:?}");
        }
        job
    }

    pub(crate) fn command(&self, sandbox: &Sandbox) -> Command {
        let mut command = sandbox.cutline();
        if let Some(mut words) = self.wrapper.as_deref().map(str::split_whitespace) {
            let cutline = std::mem::replace(&mut command, sandbox.command(words.next().unwrap()));
            command.args(words).arg(cutline.get_program());
        }
        command.env("TEST_CUES", sandbox.path("cues")).envs(self.environment.iter().cloned());
        // A cue is meant for whichever work is running, and must not be replayed as an input is.
        command.arg("run").arg("--exclude").arg(sandbox.path("cues"));
        if !self.options.iter().any(|word| word == "--dir") {
            command.arg("--dir").arg(sandbox.path("state"));
        }
        command.arg("--events").arg(sandbox.path("events"));
        command.args(self.is_local.then(|| format!("--local-nodes={}", self.nodes)));
        command.args(["--spares", &self.spares.to_string()]);
        command.args(["--interval", &self.interval]).args(&self.options);
        self.workload.append_to(&mut command, sandbox);
        command
    }
}
