//! Every kind of call about files, at random, among faults at random, against a plain run.
//!
//! `SEEDS=100..200` runs others than those that once found a wrong answer. On machines' own disks an even seed may
//! rightly stop, for an input that has lost one of its names.
#![allow(clippy::print_stdout, clippy::print_stderr, reason = "no job depends on this process")]

use cutline_tests::*;
use std::fs;
use std::time::Duration;

const FAULTS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disks {
    Shared,
    /// Nodes take it for their own, and meet in its journal.
    SharedUnawares,
    /// No link can be made from the files to their journal.
    ApartFromTheJournal,
    /// Each block has a folder that is lost with its machine.
    Own,
    /// A shared folder, on a disk that loses what was not synced.
    Forgetful,
}

/// Each `group` of ranks has a disk, with a folder for each and one in common. Under an even seed two inputs have twins.
fn workload(seed: u64, group: usize) -> Workload {
    let mut workload = Workload::new(4, program("files/shuffle")).arg("140");
    let own = (0..4).map(|rank| format!("disk/{}/{rank}/in", rank / group));
    for area in own.chain((0..4 / group).map(|disk| format!("disk/{disk}/common/in"))) {
        for (name, len) in [("x/a", 100), ("x/b", 80_000), ("y/a", 1_200_000), ("y/c/a", 9)] {
            workload = workload
                .input(&format!("{area}/{name}"), Vec::from_iter((0..len).map(|at| (at % 251) as u8)));
        }
        for (input, name) in [("x/a", "y/b"), ("x/b", "x/c")].into_iter().filter(|_| seed.is_multiple_of(2)) {
            workload = workload.link(&format!("{area}/{input}"), &format!("{area}/{name}"));
        }
    }
    workload.env("SEED", &seed.to_string()).env("GROUP", &group.to_string())
}

/// Each with its result, in the order of the steps.
fn calls(sandbox: &Sandbox) -> String {
    grouped_by_rank(&String::from_iter((0..4).map(|rank| sandbox.read(format!("work/calls.{rank}")))))
}

struct Trial {
    workload: Workload,
    job: Job,
    disks: Disks,
    dice: fastrand::Rng,
    /// The machines that each block has left, and that may come back with their disks.
    away: [Vec<String>; 2],
    forgetful: Option<Disk>,
}

impl Trial {
    fn strike(&mut self) {
        match self.dice.u8(0..6) {
            0 => self.job.kill_rank(self.dice.usize(0..4)),
            1 if self.disks != Disks::Own => self.cut_the_power(),
            _ if self.forgetful.is_some() => self.cut_the_power(),
            _ => self.replace_a_machine(),
        }
        // Some restores are themselves cut short.
        match self.dice.u8(0..6) {
            0 => {
                self.job.next("rank_started");
                self.job.kill_any_rank();
            }
            1 if self.disks != Disks::Own => {
                self.job.next("restore_started");
                std::thread::sleep(Duration::from_millis(self.dice.u64(0..60)));
                self.cut_the_power();
            }
            _ => {}
        }
        self.job.next("restore_finished");
    }

    fn cut_the_power(&mut self) {
        self.job.kill_everything();
        self.forgetful.iter().for_each(Disk::lose_power);
        self.job.run_again();
        self.away = Default::default();
    }

    /// There are no spares, so the block goes to the machine that is started here.
    fn replace_a_machine(&mut self) {
        let block = self.dice.usize(0..2);
        let (node, successor) =
            (self.job.node_of(block * 2), self.away[block].pop().filter(|_| self.dice.bool()));
        let folder = self.job.sandbox.path(format!("work/disk/{block}"));
        let shelf = |node: &str| self.job.sandbox.path(format!("tmp/disk.{node}"));
        let (stale, returning) = (shelf(&node), successor.as_deref().map(shelf));
        self.job.kill_node(&node);
        self.job.next("node_lost");
        if self.disks == Disks::Own {
            fs::rename(&folder, stale).unwrap();
            match returning {
                Some(disk) => fs::rename(disk, folder).unwrap(),
                None => self.workload.lay_inputs(&self.job.sandbox, format!("disk/{block}").as_ref()),
            }
        }
        let successor = successor.unwrap_or_else(|| format!("n{}", self.job.all("node_up").len()));
        self.job.cutline(&format!("node start {successor}")).exits_with(0);
        self.away[block].push(node);
    }
}

fn comes_out_the_same(seed: u64, disks: Disks) {
    let (mut dice, elsewhere) = (fastrand::Rng::with_seed(seed), tempfile::tempdir_in("/dev/shm").unwrap());
    fs::set_permissions(&elsewhere, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    let (workload, options) = match disks {
        Disks::Shared => (workload(seed, 4), String::new()),
        Disks::SharedUnawares => (workload(seed, 4), "--local .".into()),
        Disks::Forgetful => (workload(seed, 4).env("APART", "1"), String::new()),
        Disks::ApartFromTheJournal => (
            workload(seed, 4).env("APART", "1"),
            format!("--local . --shared {} --shared disk", elsewhere.path().display()),
        ),
        Disks::Own => (workload(seed, 2), "--local disk/0 --local disk/1".into()),
    };
    let sandbox = workload.sandbox();
    let forgetful = (disks == Disks::Forgetful).then(|| Disk::forgetful(sandbox.path("work")));
    match forgetful {
        Some(None) => return,
        Some(Some(_)) => {
            workload.lay_inputs(&sandbox, "".as_ref());
            rustix::fs::syncfs(fs::File::open(sandbox.path("work")).unwrap()).unwrap();
        }
        None => {}
    }
    let interval = ["30ms", "100ms", "400ms"][dice.usize(0..3)];
    let job = workload.protected().options(&options).spares(0).interval(interval).start_in(sandbox);
    let mut trial = Trial {
        workload: workload.clone(),
        job,
        disks,
        dice,
        away: Default::default(),
        forgetful: forgetful.flatten(),
    };
    let steps = |job: &Job| job.stdout().lines().count();
    for _ in 0..FAULTS {
        trial.job.fresh_commit();
        let enough = steps(&trial.job) + trial.dice.usize(0..4);
        trial.job.wait_until("more steps", |job| steps(job) >= enough);
        trial.strike();
    }
    trial.job.finish().exits_with(0);
    // The sums that the program prints would differ too, and say less.
    assert_same_text(&calls(&workload.plain().1), &calls(&trial.job.sandbox));
    trial.job.ends_as_a_plain_run_bar_repeats();
}

fn for_each_seed(kept: &[u64], trial: impl Fn(u64)) {
    let range =
        |text: String| text.split_once("..").map(|(first, end)| first.parse().unwrap()..end.parse().unwrap());
    // `SEEDS` tries other calls than the kept ones; the gain was not measured. Off because twenty seeds take
    // 20 minutes (docs/design/testing.md). Set it after a change to the rollback. See journal/files-at-random.md.
    for seed in std::env::var("SEEDS").ok().and_then(range).map_or(kept.to_vec(), Vec::from_iter) {
        println!("seed {seed}");
        trial(seed);
    }
}

#[test]
fn in_a_shared_folder() {
    for_each_seed(&[19], |seed| comes_out_the_same(seed, Disks::Shared));
}

#[test]
fn with_the_journal_on_another_file_system() {
    for_each_seed(&[1], |seed| comes_out_the_same(seed, Disks::ApartFromTheJournal));
}

#[test]
fn through_power_cuts() {
    for_each_seed(&[3], |seed| comes_out_the_same(seed, Disks::Forgetful));
}

#[test]
fn in_a_folder_that_is_shared_unawares() {
    for_each_seed(&[2], |seed| comes_out_the_same(seed, Disks::SharedUnawares));
}

/// Each machine has a working folder of its own, and a block may come to one that the other has left.
#[test]
fn in_a_cluster() {
    if !in_namespaces() {
        return;
    }
    for_each_seed(&[11], |seed| {
        let (workload, mut dice) = (workload(seed, 2), fastrand::Rng::with_seed(seed));
        let (mut cluster, views) = Cluster::new(&workload, 2, 1).on_own_disks();
        for _ in 0..3 {
            cluster.etcd_members(3);
            cluster.fresh_commit();
            let machine = cluster.machine_of(dice.usize(0..4));
            cluster.kill(machine);
            cluster.is_restored();
            cluster.start(machine);
            cluster.next("node_up");
        }
        cluster.hurry();
        cluster.all_exit_with(0);
        for rank in 0..4 {
            let (view, name) = (views.join(cluster.machine_of(rank).to_string()), format!("calls.{rank}"));
            fs::copy(view.join(&name), cluster.sandbox.path("work").join(name)).unwrap();
        }
        assert_same_text(&calls(&workload.plain().1), &calls(&cluster.sandbox));
    });
}

#[test]
fn on_machines_own_disks() {
    for_each_seed(&[13], |seed| comes_out_the_same(seed, Disks::Own));
}
