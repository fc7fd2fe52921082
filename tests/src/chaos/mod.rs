//! Runs `programs/chaos/witness.c` on a [`Cluster`], deals it rounds of blows, and has the record checked.
//!
//! The harness itself asserts only that the job recovers once a round is mended. All else is for the checker.

mod faults;
mod gauges;
mod recorder;
mod strike;

pub use faults::{Blow, Fault, Target};

use crate::disk::{self, Disk};
use crate::{Cluster, Event, Lan, Workload, patiently, program};
use cutline_checker::{Conditions, Report};
use recorder::Recorder;
use std::collections::BTreeSet;
use std::panic::{self, AssertUnwindSafe};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

const RANKS: usize = 6;
const PAUSE_PER_STEP_MS: u64 = 20;
/// More than the ranks can do before they have seen where to stop.
const STEPS_AHEAD: u64 = 200;

/// Where the working folder is.
#[derive(Clone, Copy, PartialEq)]
pub enum Files {
    Shared,
    /// On each machine's own disk, so that the job's files must follow their ranks. This needs root.
    Local,
}

/// The disks come first, so that they are unmounted before the sandbox is removed.
pub struct Chaos {
    /// By machine: the disk of its `--dir`, and that of its working folder if it has its own.
    disks: Vec<Vec<Disk>>,
    shared_disk: Option<Disk>,
    cluster: Cluster,
    recorder: Recorder,
    files: Files,
    has_lan: bool,
    /// The machine whose disk has been put by, to come back as an old one.
    backed_up: Option<usize>,
    /// The machines that have been slowed down in this round, and by what.
    limping: Vec<(usize, Option<crate::cgroup::Group>)>,
    rounds: usize,
    last_step: Option<u64>,
}

impl Chaos {
    /// Starts the job, plays `script` on it, lets it end, and asserts that no promise was broken.
    pub fn check(nodes: usize, spares: usize, files: Files, script: impl FnOnce(&mut Self)) -> Report {
        Self::check_with("", nodes, spares, files, script)
    }

    /// Likewise, with more `options` for `cutline run`.
    pub fn check_with(
        options: &str,
        nodes: usize,
        spares: usize,
        files: Files,
        script: impl FnOnce(&mut Self),
    ) -> Report {
        let mut chaos = Self::new(options, nodes, spares, files);
        let played = panic::catch_unwind(AssertUnwindSafe(|| {
            chaos.round(&[]);
            script(&mut chaos);
            chaos.finish();
        }));
        // A job that got stuck is judged too: the record may say why.
        let report = chaos.judge();
        println!("{report}");
        played.unwrap_or_else(|panic| panic::resume_unwind(panic));
        assert!(report.is_clean(), "these checks failed: {:?}", report.broken());
        report
    }

    fn new(options: &str, nodes: usize, spares: usize, files: Files) -> Self {
        let (has_lan, may_mount) = (Lan::can_fail(), disk::may_mount());
        let files = if may_mount { files } else { Files::Shared };
        let arguments = format!("../record/diaries {} {PAUSE_PER_STEP_MS}", u32::MAX);
        let cluster = Cluster::new(&witness(program("chaos/witness"), &arguments, files), nodes, spares);
        let recorder = Recorder::new(&cluster.sandbox);
        let cluster =
            cluster.options(&format!("--interval 50ms --exclude {} {options}", recorder.folder.display()));
        let disk = |folder: &Path| Disk::at(cluster.sandbox.make_folder(folder), may_mount);
        let disks_of = |machine| {
            let work = (files == Files::Local).then(|| disk(format!("files{machine}/work").as_ref()));
            [disk(&cluster.disk(machine))].into_iter().chain(work).collect()
        };
        let disks = (0..nodes + spares).map(disks_of).collect();
        let shared_disk = (files == Files::Shared).then(|| disk("work".as_ref()));
        Self {
            disks,
            shared_disk,
            cluster,
            recorder,
            files,
            has_lan,
            backed_up: None,
            limping: Vec::new(),
            rounds: 0,
            last_step: None,
        }
    }

    /// Strikes, mends all that was broken, and waits until the job can bear the next loss.
    pub fn round(&mut self, blows: &[Blow]) {
        self.play(blows, Self::settle);
    }

    /// Waits only for a commit, so the next blows may find machines on their way back, and the ledger short of members.
    pub fn hasty_round(&mut self, blows: &[Blow]) {
        self.play(blows, |chaos| drop(chaos.cluster.fresh_commit()));
    }

    /// Mends nothing until each machine that the blows have slowed down has been named for its `part`, and has lost its ranks.
    pub fn round_until_replaced(&mut self, blows: &[Blow], parts: &[&str]) {
        self.deal(blows);
        for (machine, _) in &self.limping {
            let is_named = |event: &Event| {
                event["node"] == self.cluster.name_of(*machine)
                    && parts.iter().any(|part| event["reason"].as_str().unwrap().contains(part))
            };
            patiently("it to be named", || self.cluster.all("node_slow").iter().any(is_named).then_some(()));
        }
        for machine in Vec::from_iter(self.limping.iter().map(|(machine, _)| *machine)) {
            self.cluster.wait_until("its ranks to be moved", |it| {
                (0..RANKS).all(|rank| it.machine_of(rank) != machine)
            });
        }
        self.cluster.fresh_commit();
        self.round(&[]);
    }

    fn deal(&mut self, blows: &[Blow]) {
        for blow in blows {
            println!("{:.3} round {}: {blow:?}", recorder::now(), self.rounds);
            self.strike(blow);
            sleep(blow.pause);
        }
    }

    fn play(&mut self, blows: &[Blow], recover: fn(&mut Self)) {
        self.deal(blows);
        self.mend();
        recover(self);
        self.rounds += 1;
        if self.backed_up.is_none() {
            let machine = self.rounds % self.disks.len();
            self.disks[machine].iter().for_each(Disk::back_up);
            self.backed_up = Some(machine);
        }
    }

    pub fn restores(&self) -> usize {
        self.cluster.all("restore_finished").len()
    }

    /// A commit that was announced twice counts once.
    pub fn commits(&self) -> usize {
        self.cluster.all("snapshot_committed").iter().map(Event::snapshot).collect::<BTreeSet<_>>().len()
    }

    /// Leaves the job alone until it has committed this often in all.
    pub fn rest_until(&mut self, commits: usize) {
        while self.commits() < commits {
            sleep(Duration::from_millis(500));
            self.cluster.fresh_commit();
        }
    }

    /// The readings of each `series` must be flat, and so must all of them in a row.
    pub fn read_gauges(&self, series: &str) {
        for (name, value) in gauges::read(&self.cluster) {
            self.recorder.gauge(&format!("{name} {series}"), value);
            // It keeps its last 5,000 writes in memory, and a storm restarts it long before it has so many.
            if name != "etcd memory KiB" {
                self.recorder.gauge(&format!("{name} throughout"), value);
            }
        }
    }

    fn mend(&mut self) {
        self.recorder.all_come_back();
        self.cluster.lan.heal();
        self.limping.drain(..).filter_map(|(_, group)| group).for_each(crate::cgroup::Group::release);
        let running = self.cluster.machines();
        for machine in 0..self.disks.len() {
            if running.contains(&machine) {
                self.cluster.thaw(machine);
            } else {
                self.start(machine);
            }
        }
    }

    fn start(&mut self, machine: usize) {
        let outputs = self.recorder.machine_starts(&self.cluster.sandbox, machine);
        let [_, work] = &self.disks[machine][..] else {
            return self.cluster.start_writing_to(machine, outputs);
        };
        crate::mounts::aside(|| {
            // A machine that kept the others' disks mounted would keep them from losing power.
            let others = self.disks.iter().enumerate().filter(|&(other, _)| other != machine);
            others.flat_map(|(_, disks)| disks).for_each(Disk::detach);
            rustix::mount::mount_bind(&work.folder, self.cluster.sandbox.path("work")).unwrap();
            self.cluster.start_writing_to(machine, outputs);
        });
    }

    /// Every machine is in, the ledger has all its members, and a snapshot from after the blows has committed.
    fn settle(&mut self) {
        self.cluster.fresh_commit();
        self.cluster.wait_until("every machine to be in", |cluster| {
            let events = cluster.events();
            cluster.commands.iter().all(|(&machine, command)| {
                let mut news = events.iter().filter(|event| event["node"] == cluster.name_of(machine));
                let last = news.rfind(|event| event.is("node_up") || event.is("node_lost"));
                last.is_some_and(|event| event["pid"] == command.id())
            })
        });
        self.cluster.etcd_members(if self.disks.len() >= 8 { 5 } else { self.disks.len().min(3) });
        self.cluster.fresh_commit();
    }

    fn finish(&mut self) {
        let last_step = *self.last_step.insert(self.recorder.step() + STEPS_AHEAD);
        let sandbox = &self.cluster.sandbox;
        sandbox.write("cues/draft", last_step.to_string());
        std::fs::rename(sandbox.path("cues/draft"), sandbox.path("cues/last-step")).unwrap();
        self.await_exits();
    }

    fn await_exits(&mut self) {
        while let Some(mut entry) = self.cluster.commands.first_entry() {
            let status = patiently("every machine to end", || entry.get_mut().try_wait().unwrap());
            self.recorder.machine_exits(entry.remove_entry().0, status.code().unwrap_or(-1));
        }
    }

    fn judge(&mut self) -> Report {
        for (&machine, command) in &mut self.cluster.commands {
            let code = command.try_wait().unwrap().and_then(|status| status.code());
            code.into_iter().for_each(|code| self.recorder.machine_exits(machine, code));
        }
        self.cluster.sandbox.kill_all();
        self.recorder.all_come_back();
        for machine in 0..self.disks.len() {
            let work = self.shared_disk.as_ref().unwrap_or_else(|| &self.disks[machine][1]);
            let folders = [self.cluster.disk(machine).join("logs"), work.folder.clone()];
            self.recorder.machine_leaves(machine, &folders);
        }
        let steps = self.last_step.unwrap_or_else(|| self.recorder.step());
        let (plain, sandbox) =
            witness(self.cluster.sandbox.path("bin/witness"), &format!("- {steps} 0"), self.files).plain();
        self.recorder.plain_run(&plain.exits_with(0).stdout, &sandbox.path("work"));
        cutline_checker::check(&self.recorder.folder, Conditions::default()).unwrap()
    }
}

fn witness(program: PathBuf, arguments: &str, files: Files) -> Workload {
    Workload::new(RANKS, program).args(arguments).args(if files == Files::Shared { "field" } else { "" })
}
