//! What kind of group and job to simulate.

use crate::{Group, Machine, millis, secs};
use cutline_protocol::{Epoch, Interval, Record, Settings, Shape};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    /// Prints what happens, a line for each event.
    pub is_traced: bool,
    pub nodes: u32,
    pub spares: u32,
    pub ranks: u32,
    /// Empty for even blocks. Otherwise it must agree with `nodes` and `ranks`.
    pub layout: cutline_protocol::RankLayout,
    pub replicas: u32,
    pub interval: Interval,
    pub wait: Option<Duration>,
    pub rank_timeout: Duration,
    /// With `None` the ranks do not report their waits.
    pub stall_timeout: Option<Duration>,
    pub pack: bool,
    pub retry: bool,
    pub keep: u32,
    pub from: Option<Epoch>,
    pub has_archive: bool,
    /// `--store archive`, which needs one.
    pub stores_in_archive: bool,
    /// As in a Slurm step, which has an archive too.
    pub awaits_marks: bool,
    /// See [`cutline_protocol::Rerun::told`].
    pub told: Vec<u64>,
    pub retention: cutline_protocol::Retention,
    pub steps_back: bool,
    /// Names, addresses and paths as long as on a real cluster, for counting bytes.
    pub has_long_names: bool,
    pub machines_per_rack: usize,
    /// The racks are known from the batch system.
    pub infers_racks: bool,
    pub memory_bytes: u64,
    /// All nodes share one computer, where the death of a process can be seen.
    pub sees_deaths: bool,
    /// A power cut tears the node's note of the ledger, which then fails its checksum.
    pub tears_writes: bool,
    pub steps: u32,
    /// About how long a rank computes for each step.
    pub pace: Duration,
    /// The longest that a rank takes to act on an order to cut.
    pub skew: Duration,
    /// A machine answers one call at a time, and takes this long over each, whether or not the caller still waits.
    pub call_cost: Duration,
    /// A first call between two machines takes up to this much longer.
    pub first_call_lag: Duration,
    pub slack: Duration,
}

impl Setup {
    /// A job of two ranks a node that lasts for minutes, and is saved every two seconds.
    pub fn of(nodes: u32, spares: u32) -> Self {
        Self {
            seed: 1,
            is_traced: true,
            nodes,
            spares,
            ranks: nodes * 2,
            layout: Default::default(),
            replicas: 2,
            interval: Interval::Every(secs(2)),
            wait: None,
            rank_timeout: secs(60),
            stall_timeout: None,
            pack: false,
            retry: false,
            keep: 1,
            from: None,
            has_archive: false,
            stores_in_archive: false,
            awaits_marks: false,
            told: Vec::new(),
            retention: cutline_protocol::Retention { last: 2, hourly: 3, ..Default::default() },
            steps_back: false,
            has_long_names: false,
            machines_per_rack: 1,
            infers_racks: false,
            memory_bytes: 1 << 40,
            sees_deaths: false,
            tears_writes: false,
            steps: 1500,
            pace: millis(200),
            skew: millis(50),
            call_cost: Duration::ZERO,
            first_call_lag: Duration::ZERO,
            slack: Duration::ZERO,
        }
    }

    /// Runs the command on every machine.
    pub fn start(self) -> Group {
        let machines = self.nodes + self.spares;
        let mut group = Group::new(self);
        for _ in 0..machines {
            group.add_machine();
        }
        group
    }

    /// Starts the job, and lets it run up to its second commit.
    pub fn running(self) -> Group {
        let mut group = self.start();
        group.next_commit();
        group.next_commit();
        group
    }

    /// Like [`Self::running`], with this machine as the coordinator. The first `nodes` machines are the hosts.
    pub fn running_under(self, coordinator: Machine) -> Group {
        let machines = self.nodes + self.spares;
        let mut group = Group::new(self);
        group.hardware.resize_with(machines as usize, Default::default);
        group.start(coordinator);
        group.pass(millis(100));
        group.start_all();
        group.next_commit();
        group
    }

    pub fn running_under_a_spare(self) -> Group {
        let spare = Machine(self.nodes as usize);
        let group = self.running_under(spare);
        assert!(!group.hosts().contains(&spare));
        group
    }

    pub(crate) fn shape(&self) -> Shape {
        Shape {
            command: "model".into(),
            ranks: self.ranks,
            blocks: self.nodes,
            shares_all_files: false,
            layout: self.layout.clone(),
        }
    }

    pub(crate) fn settings(&self, unix_origin: Duration, note: Option<&Record>) -> Settings {
        let Self { spares, replicas, interval, wait, pack, retry, keep, from, has_archive, .. } = *self;
        Settings {
            keep,
            from,
            has_archive,
            stores_in_archive: self.stores_in_archive,
            rerun: cutline_protocol::Rerun { told: self.told.clone(), ..Default::default() },
            last_claim: note.map(|note| note.claim).unwrap_or_default(),
            heritage: note.cloned().map(Ok),
            resumes_from_disks: false,
            awaits_marks: self.awaits_marks,
            falls_back_on_archive: false,
            newest_known: note.map_or(Epoch(0), Record::restore_point),
            shape: self.shape(),
            spares,
            surplus: 0,
            replicas,
            interval,
            daily_write_bytes: None,
            working_directory: None,
            moves: None,
            ranks_by_program: Vec::new(),
            directories: Default::default(),
            wait,
            rank_timeout: self.rank_timeout,
            stall_timeout: self.stall_timeout.unwrap_or(secs(60)),
            pack,
            retry,
            replace: false,
            unix_origin,
            timeouts: cutline_protocol::Timeouts::default().stretched(self.slack),
            new_secret: Default::default(),
            operator_key: Default::default(),
            vouched: Default::default(),
            steps_back: self.steps_back,
            retention: self.retention,
        }
    }
}
