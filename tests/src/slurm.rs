//! A real Slurm of four nodes on loopback, run by the test's own unprivileged user.

use crate::{Outcome, Sandbox, patiently};
use rustix::process::Pid;
use std::path::PathBuf;
use std::process::Command;

const NODES: usize = 4;

pub struct Slurm<'a> {
    sandbox: &'a Sandbox,
    pub nodes: Vec<String>,
    /// No other test shares them.
    addresses: Vec<String>,
}

impl<'a> Slurm<'a> {
    /// The nodes are named by their addresses.
    pub fn start(sandbox: &'a Sandbox) -> Self {
        Self::start_with_names(sandbox, str::to_owned)
    }

    pub fn start_with_names(sandbox: &'a Sandbox, name_of: impl Fn(&str) -> String) -> Self {
        let (network, first_port) = sandbox.claim_loopback();
        let addresses = Vec::from_iter((1..=NODES).map(|node| format!("{network}.{node}")));
        let slurm =
            Self { sandbox, nodes: addresses.iter().map(|address| name_of(address)).collect(), addresses };
        sandbox.make_folder("slurm/state");
        sandbox.write("slurm/slurm.conf", slurm.configuration(first_port));
        sandbox.run(slurm.command("mungekey").args(["--create", "--keyfile", "munge.key"])).exits_with(0);
        let files = ["--key-file=munge.key", "--pid-file=munge.pid", "--seed-file=munge.seed"];
        let socket = format!("--socket={}", slurm.path("munge.socket").display());
        slurm.daemon(slurm.command("munged").args(["--foreground", "--force", &socket]).args(files));
        patiently("munge", || slurm.path("munge.socket").exists().then_some(()));
        slurm.daemon(slurm.command("slurmctld").arg("-D"));
        for node in &slurm.nodes {
            slurm.daemon(slurm.command("slurmd").args(["-D", "-N", node]));
        }
        patiently("idle nodes", || {
            (slurm.ask("sinfo --noheader --states=idle --format=%D").trim() == NODES.to_string())
                .then_some(())
        });
        slurm
    }

    /// Runs one of Slurm's commands in the working folder, with cutline on its `PATH`.
    pub fn run(&self, words: &str) -> Outcome {
        let mut words = words.split_whitespace();
        let mut command = self.command(words.next().unwrap());
        self.sandbox.run(command.args(words).current_dir(self.sandbox.path("work")))
    }

    pub fn ask(&self, words: &str) -> String {
        self.run(words).stdout
    }

    /// The processes of the jobs on one node, without Slurm's daemons.
    pub fn processes_on(&self, node: &str) -> Vec<Pid> {
        let marks =
            [format!("SLURM_CONF={}", self.path("slurm.conf").display()), format!("SLURMD_NODENAME={node}")];
        let is_there = |pid: &Pid| {
            let environment = std::fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
            marks.iter().all(|mark| environment.split(|&byte| byte == 0).any(|it| it == mark.as_bytes()))
        };
        let names = std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name());
        names.filter_map(|name| Pid::from_raw(name.to_str()?.parse().ok()?)).filter(is_there).collect()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.sandbox.path("slurm").join(name)
    }

    fn command(&self, program: &str) -> Command {
        let cutline = PathBuf::from(self.sandbox.cutline().get_program());
        let mut command = self.sandbox.command(program);
        command.env("PATH", format!("{}:/usr/bin:/bin:/usr/sbin", cutline.parent().unwrap().display()));
        command.env("SLURM_CONF", self.path("slurm.conf")).env("TEST_CUES", self.sandbox.path("cues"));
        // No name server is asked about the nodes.
        command.env("RES_OPTIONS", "attempts:0");
        command.current_dir(self.path(""));
        command
    }

    fn daemon(&self, command: &mut Command) {
        let log = std::fs::File::options().create(true).append(true).open(self.path("daemons.log")).unwrap();
        #[expect(
            clippy::zombie_processes,
            reason = "the sandbox ends it, and the test's process soon follows"
        )]
        self.sandbox.spawn(command.stdout(log.try_clone().unwrap()).stderr(log));
    }

    fn configuration(&self, first_port: u16) -> String {
        let port = |index: usize| first_port + index as u16;
        let user = self.sandbox.run(self.sandbox.command("id").arg("-un")).stdout;
        let (folder, user) = (self.path("").display().to_string(), user.trim());
        let node = |(index, (name, address))| {
            format!("NodeName={name} NodeHostname=localhost NodeAddr={address} Port={} CPUs=1\n", port(index))
        };
        format!(
            "ClusterName=test\nSlurmctldHost=localhost(127.0.0.1)\nSlurmctldPort={}\nSlurmUser={user}\nSlurmdUser={user}\n\
             AuthInfo=socket={folder}munge.socket,cred_expire=5\nStateSaveLocation={folder}state\n\
             SlurmctldPidFile={folder}slurmctld.pid\nSlurmdPidFile={folder}%n.pid\nSlurmdSpoolDir={folder}%n\n\
             ProctrackType=proctrack/linuxproc\nTaskPlugin=task/none\nMpiDefault=none\nMailProg=/bin/true\n\
             SlurmdParameters=config_overrides\nReturnToService=2\nSchedulerParameters=sched_interval=1,batch_sched_delay=0\n\
             {}PartitionName=all Nodes=ALL Default=YES\n",
            port(NODES),
            String::from_iter(self.nodes.iter().zip(&self.addresses).enumerate().map(node)),
        )
    }
}

/// Slurm starts jobs in sessions of their own, which the sandbox would not find.
impl Drop for Slurm<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for file in ["slurm/daemons.log", "stderr", "events"] {
                eprintln!("--- the end of {file}\n{}", crate::outcome::tail(&self.sandbox.read(file), 25));
            }
        }
        self.run("scancel --signal=KILL --partition=all");
    }
}
