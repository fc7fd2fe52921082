//! One job as a cluster runs it: the same `cutline run --nodes ...` on every machine, and no launcher.
//!
//! Machines are numbered, and 0 and 1 are the seeds. Each has a `--dir` of its own. They share the working
//! folder, as on a parallel file system, and append to one `events` and one `stdout`.

mod etcd;
mod faults;
mod following;

use crate::lan::Lan;
use crate::outcome::{tail, without_repeats};
use crate::{Outcome, Sandbox, Workload, patiently};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::thread;

/// Every machine has an address to itself, so this is never taken.
const PORT: u16 = 7640;

pub struct Cluster {
    pub workload: Workload,
    size: usize,
    options: String,
    pub(crate) commands: BTreeMap<usize, Child>,
    event_files: BTreeSet<PathBuf>,
    /// If set, the working folder of machine N is this folder's subfolder N.
    views: Option<PathBuf>,
    has_separate_homes: bool,
    prelude: Option<&'static str>,
    /// How many events lie before the place where [`Cluster::next`] looks.
    passed: usize,
    pub sandbox: Sandbox,
    pub lan: Lan,
}

impl Cluster {
    /// No machine is started yet.
    pub fn new(workload: &Workload, nodes: usize, spares: usize) -> Self {
        let (sandbox, lan) = (workload.sandbox(), Lan::new());
        sandbox.run(sandbox.cutline().arg("key").arg(sandbox.path("key"))).exits_with(0);
        ["events", "stdout"].iter().for_each(|name| sandbox.write(name, ""));
        let seeds = format!("{}:{PORT},{}:{PORT}", lan.host(0), lan.host(1));
        let options = format!("--nodes {nodes} --spares {spares} --join {seeds}");
        let (workload, size) = (workload.clone(), nodes + spares);
        let (commands, event_files) = Default::default();
        let (views, has_separate_homes, passed) = (None, false, 0);
        Self {
            workload,
            size,
            options,
            commands,
            event_files,
            views,
            has_separate_homes,
            prelude: None,
            passed,
            sandbox,
            lan,
        }
    }

    /// Takes back an option, for the machines that start from now on.
    pub fn without(mut self, words: &str) -> Self {
        self.options = self.options.replace(words, "");
        self
    }

    /// The machines no longer share the user's home folder.
    pub fn with_separate_homes(mut self) -> Self {
        self.has_separate_homes = true;
        self
    }

    /// Each machine's command takes the place of a shell that has just run `script`.
    pub fn after_shell(mut self, script: &'static str) -> Self {
        self.prelude = Some(script);
        self
    }

    /// More options for the machines that start from now on.
    pub fn options(mut self, words: &str) -> Self {
        self.options = format!("{} {words}", self.options);
        self
    }

    /// Machine N sees `views/N` in place of the working folder. This needs [`crate::mounts::go_private`].
    pub fn with_views(mut self, views: PathBuf) -> Self {
        self.views = Some(views);
        self
    }

    /// Starts the machines, each with a copy of the working folder. Returns the folder that holds those.
    #[track_caller]
    pub fn on_own_disks(self) -> (Self, PathBuf) {
        let (views, work) = (self.sandbox.make_folder("views"), self.sandbox.path("work"));
        for machine in 0..self.size {
            crate::build::run(Command::new("cp").arg("-aT").arg(&work).arg(views.join(machine.to_string())));
        }
        (self.with_views(views.clone()).running(), views)
    }

    /// Starts the working nodes and the spares, and waits until they are all in and have committed.
    #[track_caller]
    pub fn running(mut self) -> Self {
        let size = self.size;
        (0..size).for_each(|machine| self.start(machine));
        self.wait_until("every machine to join", |cluster| cluster.all("node_up").len() >= size);
        self.fresh_commit();
        self
    }

    pub fn start(&mut self, machine: usize) {
        let files = ["events", "stdout", &format!("stderr{machine}")].map(|name| self.sandbox.path(name));
        self.start_writing_to(machine, files);
    }

    pub(crate) fn start_writing_to(&mut self, machine: usize, [events, stdout, stderr]: [PathBuf; 3]) {
        let sandbox = &self.sandbox;
        let log = |path| File::options().create(true).append(true).open(path).unwrap();
        let mut command = sandbox.cutline();
        if let Some(script) = self.prelude {
            let cutline = command.get_program().to_owned();
            command = sandbox.command("bash");
            command.args(["-c", &format!("{script}; exec \"$0\" \"$@\"")]).arg(cutline);
        }
        command.env("CUTLINE_TRAPS", sandbox.path("cues"));
        command.env("TEST_CUES", sandbox.path("cues")).arg("run").args(self.options.split_whitespace());
        command.args((!self.options.contains("--interval")).then_some("--interval=500ms"));
        if self.has_separate_homes {
            command.env("HOME", sandbox.make_folder(format!("home{machine}")));
        }
        command.arg("--exclude").arg(sandbox.path("cues"));
        command.arg("--listen").arg(self.name_of(machine));
        command.arg("--key").arg(sandbox.path("key")).arg("--events").arg(&events);
        self.workload.append_to(command.arg("--dir").arg(self.disk(machine)), sandbox);
        command.stdout(log(stdout)).stderr(log(stderr));
        self.event_files.insert(events);
        let mut spawn = || self.lan.on(machine, || sandbox.spawn(&mut command));
        let child = match &self.views {
            Some(views) => {
                crate::mounts::showing(&views.join(machine.to_string()), &sandbox.path("work"), spawn)
            }
            None => spawn(),
        };
        assert!(self.commands.insert(machine, child).is_none(), "machine {machine} was running");
    }

    /// Another command, on one machine's `--dir`.
    pub fn cutline(&self, machine: usize, words: &str) -> Outcome {
        let mut command = self.sandbox.cutline();
        command.args(words.split_whitespace()).arg("--dir").arg(self.disk(machine));
        let mut run = || self.lan.on(machine, || self.sandbox.run(&mut command));
        match &self.views {
            Some(views) => {
                crate::mounts::showing(&views.join(machine.to_string()), &self.sandbox.path("work"), run)
            }
            None => run(),
        }
    }

    /// Runs a command on a machine that is not the job's, and has only its shared files.
    pub fn on_login_node(&self, words: &str) -> Outcome {
        let mut command = self.sandbox.cutline();
        command.args(words.split_whitespace());
        self.lan.on(crate::lan::MACHINES_MAX - 1, || self.sandbox.run(&mut command))
    }

    /// Its address, by which events know it.
    pub fn name_of(&self, machine: usize) -> String {
        format!("{}:{PORT}", self.lan.host(machine))
    }

    pub fn disk(&self, machine: usize) -> PathBuf {
        self.sandbox.path(format!("machine{machine}"))
    }

    pub fn stderr(&self, machine: usize) -> String {
        self.sandbox.read(format!("stderr{machine}"))
    }

    /// Those that have been started, and not killed.
    pub fn machines(&self) -> Vec<usize> {
        self.commands.keys().copied().collect()
    }

    /// As a batch script would: each machine goes on to its next command the moment that this one has ended.
    #[track_caller]
    pub fn each_starts_again(&mut self, code: i32) {
        let mut running = self.machines();
        patiently("every machine to end", || {
            running.retain(|&machine| {
                let Some(status) = self.commands.get_mut(&machine).unwrap().try_wait().unwrap() else {
                    return true;
                };
                let last_words = crate::outcome::tail(&self.stderr(machine), 5);
                assert_eq!(
                    status.code(),
                    Some(code),
                    "on machine {machine}, whose last words were:\n{last_words}"
                );
                self.commands.remove(&machine);
                self.start(machine);
                false
            });
            running.is_empty().then_some(())
        });
    }

    pub fn others(&self, than: usize) -> Vec<usize> {
        self.commands.keys().copied().filter(|&machine| machine != than).collect()
    }

    /// Waits for every machine's command to end, and asserts that each returned `code`.
    #[track_caller]
    pub fn all_exit_with(&mut self, code: i32) {
        self.exit_with(&self.machines(), code);
    }

    #[track_caller]
    pub fn exit_with(&mut self, machines: &[usize], code: i32) {
        for &machine in machines {
            let mut command = self.commands.remove(&machine).unwrap();
            let status = patiently(&format!("machine {machine} to end"), || command.try_wait().unwrap());
            assert_eq!(status.code(), Some(code), "on machine {machine}");
        }
        self.skip_to_now();
    }

    /// Lets the program run at full speed to its end.
    pub fn hurry(&self) {
        self.sandbox.write("cues/hurry", "");
    }

    /// Finishes, and asserts a plain `mpirun`'s output and files. Lines may repeat if a coordinator was lost.
    #[track_caller]
    pub fn ends_as_a_plain_run(&mut self) {
        self.hurry();
        self.all_exit_with(0);
        let (stdout, is_exact) = (self.sandbox.read("stdout"), self.all("coordinator_elected").len() == 1);
        let stdout = if is_exact { stdout } else { without_repeats(&stdout) };
        self.workload.assert_as_plain(&stdout, &self.sandbox);
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if thread::panicking() {
            let events: String = self.events().iter().map(|event| format!("{event:?}\n")).collect();
            eprintln!("--- the end of the events\n{}", tail(&events, 25));
            for machine in (0..crate::lan::MACHINES_MAX).filter(|&machine| !self.stderr(machine).is_empty()) {
                eprintln!("--- the last words of machine {machine}\n{}", tail(&self.stderr(machine), 10));
            }
        }
        self.sandbox.kill_all();
        self.commands.values_mut().for_each(|command| _ = command.wait());
    }
}
